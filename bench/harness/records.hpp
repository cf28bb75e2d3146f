#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "bench/harness/payload.hpp"
#include "bench/harness/session.hpp"

namespace landfall::bench {

/// Timed messages to rank 0, at even intervals and from the senders in turn. Every rank of the team
/// makes each call.
///
/// Busy workers post them, as in a task runtime: a record is due when the first task ends after its
/// turn has come. Otherwise a thread posts each at its turn, and any lateness counts.
class Records final : private TaskEpilogue {
 public:
  /// Rank 0 posts a receive for every record at once, if the depth allows that many.
  Records(Session& session, Rank senders, double seconds);

  /// The receives that this has posted.
  [[nodiscard]] std::size_t posted() const { return buffers_.size(); }

  /// Returns once the last record is sent or, on rank 0, has arrived.
  void run(std::int64_t start_ns);

  /// On rank 0, the waits of the records that were due in the given span of time.
  [[nodiscard]] Figures waits(std::int64_t from_ns = 0, std::int64_t until_ns = INT64_MAX) const;

 private:
  struct Arrival {
    Stamp stamp;
    std::int64_t ready_ns;
    std::int64_t callback_ns;
  };

  [[nodiscard]] Rank sender_of(std::size_t record) const { return 1 + record % senders_; }
  [[nodiscard]] Tag tag_of(std::size_t record) const;
  void receive(std::size_t record);
  [[nodiscard]] std::size_t record_in(std::size_t slot) const;
  [[nodiscard]] std::int64_t turn_ns(std::size_t slot) const;
  void send(std::size_t slot, std::int64_t due_ns);
  void send_on_time();
  void after_task() override;

  Session& session_;
  Rank senders_;
  std::size_t count_;
  Buffers buffers_;
  std::vector<Arrival> arrivals_;
  Countdown pending_;
  std::int64_t start_ns_ = 0;
  replay::JobClock clock_{};  ///< A copy, since tasks go on while the session renews its own.
  std::atomic<std::size_t> next_slot_{0};
};

/// Posts `count` receives, from the first `sources` senders in turn, that nothing will match.
void post_unmatched_receives(Session& session, Rank sources, std::size_t count);

/// Makes a `Records`, and on rank 0 adds unmatched receives up to the depth asked for.
Records& records_at_depth(Session& session, Rank senders, double seconds);

/// Sends a few untimed records, to open the connections and warm the caches.
void warm_up(Session& session, Rank senders);

}  // namespace landfall::bench
