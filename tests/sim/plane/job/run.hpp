#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "tests/sim/plane/job/episodes.hpp"

namespace landfall::sim::plane {

struct Request {
  std::uint64_t seed = 1;
  std::optional<Episode> episode{};  ///< Empty: the seed chooses.
  std::optional<Layout> layout{};    ///< Likewise.
  bool is_traced = false;            ///< On standard output.
  /// The seed chooses among these. One that is kept as a test needs those that it was found with.
  std::span<const Episode> choice = episodes();
};

struct Tally {
  double simulated_s = 0;
  std::uint64_t turns = 0;
  std::uint64_t digest = 0;
  std::uint64_t views = 0;
  std::uint64_t commits = 0;
  bool has_finished = false;  ///< Otherwise a rule was broken, or a storm left no member.
};

struct Outcome {
  std::string violation;  ///< "RULE: what happened", or empty.
  Tally tally;
};

/// Ends the child, and so never returns. It adds the scheduler's figures to the tally.
using Conclude = std::function<void(const Outcome&)>;
/// Gets an empty folder, and must conclude.
using Play = std::function<void(const std::filesystem::path&, const Conclude&)>;
/// Plays in a child process, which has a `Scheduler`. The caller must have no other threads.
Outcome run_in_a_child(std::uint64_t seed, bool is_traced, const Play& play);

/// Plays one schedule in such a child.
Outcome run_schedule(const Request& request);

}  // namespace landfall::sim::plane
