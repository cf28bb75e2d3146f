#pragma once

#include <cstdint>
#include <vector>

#include "bench/harness/payload.hpp"
#include "bench/harness/session.hpp"

namespace landfall::bench {

/// Timed messages to rank 0, due at even intervals and from the senders in turn. A sender that
/// falls behind catches up, and its lateness counts. Every rank of the team makes each call.
class Records {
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
  void send_all(std::int64_t start_ns);

  Session& session_;
  Rank senders_;
  std::size_t count_;
  Buffers buffers_;
  std::vector<Arrival> arrivals_;
  Countdown pending_;
};

/// Posts `count` receives, from the first `sources` senders in turn, that nothing will match.
void post_unmatched_receives(Session& session, Rank sources, std::size_t count);

/// Makes a `Records`, and on rank 0 adds unmatched receives up to the depth asked for.
Records& records_at_depth(Session& session, Rank senders, double seconds);

/// Sends a few untimed records, to open the connections and warm the caches.
void warm_up(Session& session, Rank senders);

}  // namespace landfall::bench
