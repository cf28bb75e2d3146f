#pragma once

#include <string>
#include <vector>

#include "bootstrap/join/earlier_stages.hpp"
#include "bootstrap/join/registry.hpp"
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
  std::vector<wire::Member> roster;    ///< Indexed by rank.
  std::uint64_t revoked_channels = 0;  ///< How many a replacement has yet to hear of.
  wire::Detours detours{};
  std::optional<wire::Endpoint> keeper{};  ///< See `Registry::keeper`.
  std::string rack{};
  std::string entries{};           ///< The job's part of the log so far, from `membership::join`.
  bool owes_a_pledge = false;      ///< To a `landfall keeper`. Likewise from there.
  Clock::time_point join_began{};  ///< On the `os::ElapsedClock`. Likewise.
  EarlierStages earlier{};         ///< Likewise.
};

/// Blocks until the roster is whole and, in a replacement, until the old process is fenced off.
/// Throws `Exception`.
Membership join_with(const Options& options, Registry* registry);
/// The same for a job without a log, whose ranks cannot be replaced.
inline Membership join(const Options& options) { return join_with(options, nullptr); }

}  // namespace landfall::bootstrap
