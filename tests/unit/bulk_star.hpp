#pragma once

#include <deque>
#include <functional>
#include <map>
#include <queue>
#include <random>

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol::test {

/// Rates are in bits a second, and 0 is no cap.
struct StarPhysics {
  double link_rate = 10e9;  ///< Of each rank, each way.
  double path_rate = 0;
  double flow_rate = 0;
  Duration round_trip = 20us;
  Duration mean_stall{};  ///< Packets are held, and let go together, about this often.
  double loss = 0;        ///< The part of all packets.
  /// What another program's stream adds to the way into rank 0.
  Duration foreign_queue{};
  /// Each rank's threads get no core for so long, once in 20 ms.
  Duration without_a_core{};
  Duration wake_up_time = 20us;
  bool has_backlog = false;  ///< Of tasks, on every rank.
  bool has_chain = false;
};

/// Several ranks' Bulks on one switch, in virtual time, to measure rate and queueing. Packets and
/// their acknowledgements wait in the same queues, and TCP has a congestion window.
class BulkStar {
 public:
  struct Message {
    Operation send{};
    Operation receive{};
    Time arrived_at = never;
  };

  BulkStar(Rank ranks, StarPhysics physics);
  ~BulkStar();

  const Message& start(Rank from, Rank to, std::uint64_t bytes, std::int32_t priority = 0);
  /// A send that has no receive.
  Message& announce(Rank from, Rank to, std::uint64_t bytes, std::int32_t priority = 0);
  void abort(const Message& message, Rank receiver);
  void pause(Rank rank);
  /// Its threads take only so many bits a second out of their sockets.
  void limit_reading(Rank rank, double rate);
  /// Its link is slower than the others, each way.
  void limit_link(Rank rank, double rate);
  void run_for(Duration length);
  /// Returns how long the messages that have been started took to arrive.
  Duration finish();

  [[nodiscard]] Time now() const { return now_; }
  /// Starts the figures below afresh.
  void reset_figures();
  /// The part of one link's rate that has come from or to this rank.
  [[nodiscard]] double use_by(Rank rank) const;
  /// The writes of chunks and grants that this rank has made.
  [[nodiscard]] std::uint64_t writes_by(Rank rank) const;
  /// Those that have carried over a tenth of its bytes.
  [[nodiscard]] std::ptrdiff_t busy_flows_from(Rank rank) const;
  /// What this part of all packets waited at most in the links' queues, as a record would have.
  [[nodiscard]] Duration queue_delay(double part) const;

  StarPhysics physics;

 private:
  class Host;
  class End;
  struct Pipe;

  /// A token bucket with an endless queue.
  struct Shaper {
    Time free_at{};

    Time pass(Time now, std::uint64_t bytes, double bits_per_second, std::uint64_t burst_bytes);
  };

  struct Event {
    Time at;
    std::uint64_t order;
    std::function<void()> action;

    bool operator<(const Event& other) const {
      return std::tie(other.at, other.order) < std::tie(at, order);
    }
  };

  void at(Time time, std::function<void()> action);
  void step();
  [[nodiscard]] double link_rate_of(Rank rank) const;
  void carry(Rank from, Rank to, std::uint64_t bytes, const std::function<void()>& on_arrival);
  void connect(Rank receiver, Rank sender, int packets_left);
  void transmit(Pipe& pipe);

  Time now_ = Time() + 1h;
  std::priority_queue<Event> events_;
  std::uint64_t events_added_ = 0;
  std::mt19937 random_{1};
  Time stalled_until_{};
  std::map<std::pair<Rank, Rank>, Shaper> paths_;
  std::map<std::pair<Rank, Rank>, Time> entered_at_;  ///< So that no packet passes another.
  std::deque<Message> messages_;
  std::size_t unfinished_ = 0;
  Token last_token_ = 0;
  Time figures_since_ = now_;
  std::vector<Duration> queue_delays_;
  std::vector<std::unique_ptr<Pipe>> pipes_;
  std::vector<std::unique_ptr<Host>> hosts_;
};

}  // namespace landfall::protocol::test
