#pragma once

#include <memory>
#include <vector>

#include "landfall/options.hpp"
#include "os/descriptor.hpp"
#include "wire/detours.hpp"
#include "wire/greeting.hpp"

namespace landfall::bootstrap {

/// All that a node needs to start serving.
struct Membership {
  Rank rank = 0;
  wire::Secret secret{};
  /// Non-blocking. The first is for the address in the roster.
  std::vector<os::Descriptor> listeners;
  std::vector<wire::Member> roster;            ///< Indexed by rank.
  Clock::time_point joined_since;              ///< The roster is no older, by `os::ElapsedClock`.
  std::uint64_t revoked_channels = 0;          ///< How many a replacement has yet to hear of.
  std::vector<wire::Member> former_members{};  ///< Replaced processes that may not know it.
  std::shared_ptr<void> sign_of_life{};        ///< To be kept until the node has closed.
  wire::Detours detours{};
};

/// Blocks until the roster is whole and, in a replacement, until the old process is fenced off.
/// Throws `Exception`.
Membership join(const Options& options);

}  // namespace landfall::bootstrap
