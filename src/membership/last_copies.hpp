#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "membership/job.hpp"

namespace landfall::membership {

/// The network may be out for so long, and a job still goes on with all that it had.
constexpr Clock::duration longest_outage(Clock::duration peer_timeout) {
  return 5 * std::max<Clock::duration>(peer_timeout, std::chrono::seconds(6));
}

/// Knows from the ranks' reports who has the parts of a checkpoint in memory, and keeps a keeper
/// from retiring their last holders while those may yet come back. It reads no clock.
class LastCopies {
 public:
  /// `job` must outlive this object.
  explicit LastCopies(const Job& job) : job_(job) {}

  /// `sender` holds its rank. This takes the report's `copies`. `awake` leaves out the keeper's
  /// pauses, which are no silence of the ranks.
  void take(const wire::Member& sender, wire::ViewReport& report, Clock::time_point now,
            Clock::time_point awake);
  /// Whether some part of the last checkpoint is with no rank that is heard and not `going`.
  [[nodiscard]] bool misses_a_part(Clock::time_point now, const Roster& going = {}) const;
  /// The same, or whether the ranks have yet to say. They list their copies once the view is over.
  [[nodiscard]] bool may_miss_a_part(Clock::time_point now) const;
  /// Whether an entry that could be made now must wait. That is so for a retirement of processes
  /// that may still run and may have a last copy, until it has been due for `longest_outage`. A
  /// time in which the keeper lacks a majority begins that anew.
  bool hold_back(const Entry& entry, Clock::time_point now);

 private:
  struct Holder {
    std::uint64_t life = 0;
    std::optional<Clock::time_point> heard_at{};
    std::optional<Clock::time_point> silent_since{};  ///< The same, as `awake`.
    /// Of partners that a fault has silenced, the first to return is only the quicker. So its
    /// copies count only once the other has had time too.
    Clock::time_point counts_from{};
    wire::KeptCopies copies{};
  };

  [[nodiscard]] bool is_of_the_last(const wire::KeptCopies& copies) const;

  const Job& job_;
  std::vector<Holder> holders_{job_.size()};
  /// With no parts. It shows that a checkpoint is in memory, even once all who said so are silent.
  wire::KeptCopies known_;
  std::uint64_t ended_view_ = 0;  ///< The last that a rank has reported as over.
  Clock::duration longest_timeout_{};
  std::optional<Clock::time_point> first_report_at_;
  Clock::time_point due_since_{};
  std::optional<Clock::time_point> last_due_at_;
};

}  // namespace landfall::membership
