#pragma once

#include <cstdint>
#include <memory>

#include "protocol/base/list.hpp"

namespace landfall::protocol {

struct Operation;

/// The first bytes of an announced message, which its sender pushes without waiting for a grant.
/// Whatever does not land is pulled, so a head may be dropped or cut short at any time.
struct Head {
  std::uint64_t message_id = 0;
  std::uint32_t size = 0;
  std::uint32_t arrived = 0;
  std::uint32_t verified =
      0;  ///< Of those. The rest are taken back if their frame does not end well.
  std::uint32_t landed = 0;             ///< In the receive's buffer.
  std::unique_ptr<std::byte[]> held{};  ///< What has arrived and not landed, at its offset.
  std::uint32_t charge = 0;    ///< To the early budget, for holding it although it has a receive.
  bool awaits_copier = false;  ///< The buffer could not take some of it in place.
  bool went_to_copier = false;
  Operation* receive = nullptr;  ///< Once it has a buffer.
  ListHook open{};               ///< While more may arrive.
};

}  // namespace landfall::protocol
