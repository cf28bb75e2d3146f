#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include <set>

#include "chaos/checker/checker.hpp"
#include "chaos/checker/timeline.hpp"

namespace landfall::chaos {

/// An operation, and the process that posted it.
struct Posted {
  const Life* life = nullptr;
  const Operation* operation = nullptr;

  const Operation* operator->() const { return operation; }
};

inline bool is_collective(const Operation& operation) {
  return operation.kind == Call::collective || operation.kind == Call::receive_multicast ||
         operation.kind == Call::contribute;
}

inline bool blames_peer(const Operation& operation) {
  return operation.code == ErrorCode::peer_lost || operation.code == ErrorCode::peer_left;
}

/// When `life` first readmitted `peer` after `after_us`.
Micros readmitted_us(const Life& life, Rank peer, Micros after_us);

/// What every check works with: the evidence, ways to put it in words, and the verdict so far.
class Inquiry {
 public:
  Inquiry(const History& evidence, Leeway leeway);

  void violation(std::string_view rule, Micros at_us, std::string account);
  void violation(std::string_view rule, Posted posted, std::string_view account);

  /// Whether one of those ranks waited for a core, in the deadline before `at_us`, for as long as
  /// the promises call a pause.
  [[nodiscard]] bool was_starved(Rank one, Rank other, Micros at_us) const;

  /// When it completed, or else the last time at which it is known to have been pending.
  [[nodiscard]] Micros end_us(Posted posted) const {
    return posted->done() ? posted->ready_us : timeline.recorded_us(*posted.life);
  }

  /// As seconds into the run.
  [[nodiscard]] std::string describe(Micros time_us) const;
  [[nodiscard]] static std::string describe(const Life& life);
  [[nodiscard]] std::string describe(Posted posted) const;

  template <typename Visit>
  void for_each_operation(Visit visit) const {
    for (const Life& life : history.lives) {
      for (const Operation& operation : life.operations) visit(Posted{&life, &operation});
    }
  }

  const History& history;
  const Timeline timeline;
  const Micros clock_error_us;
  const std::uint64_t slowest_bytes_per_second;
  absl::flat_hash_map<MessageId, Posted> sends;
  /// Operations that would break a rule but for a late worker.
  std::set<const Operation*> unjudged;
  Verdict verdict;

 private:
  Micros start_us_;
};

/// One completion each, with an outcome that the workload can account for and sound buffers.
void check_completions(Inquiry& inquiry);
/// Each send against the receive that took its message.
void check_delivery(Inquiry& inquiry);
void check_order(Inquiry& inquiry);
/// A collective waits for all of its members, and fails only for a reason.
void check_collectives(Inquiry& inquiry);
/// Each get against the publish of the block that it was given.
void check_gets(Inquiry& inquiry);
/// Errors come in time.
void check_deadlines(Inquiry& inquiry);
void check_hangs(Inquiry& inquiry);
/// Messages move or fail while their link is harmed.
void check_stalls(Inquiry& inquiry);
/// Each loss has a cause, and a pair that can meet again does.
void check_losses(Inquiry& inquiry);
/// Processes join, close and learn of their replacement, and stay within their memory.
void check_lives(Inquiry& inquiry);

/// Undisturbed for this long, anything that the workload does should have finished many times over.
inline constexpr Micros hang_us = 20 * second;

}  // namespace landfall::chaos
