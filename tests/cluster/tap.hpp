#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>

namespace landfall::test {

/// Sits between the library and its sockets, in this process only. The hooks run on the thread
/// that made the call, so one that blocks holds the protocol at exactly that stage.
struct Tap {
  std::size_t most_bytes_per_call = std::numeric_limits<std::size_t>::max();
  /// Caps the listen backlog, as net.core.somaxconn does.
  int most_backlog = std::numeric_limits<int>::max();
  /// Sees, and may change, bytes before the library does.
  std::function<void(std::span<std::byte>)> received{};
  std::function<void(std::span<const std::byte>)> sent{};
  std::function<void(std::uint16_t port)> listening{};
};

/// Replaces the present tap.
void install(Tap tap);

bool contains(std::span<const std::byte> bytes, std::span<const std::byte> part);

}  // namespace landfall::test
