#pragma once

#include <semaphore.h>

#include <atomic>
#include <mutex>

#include "net/mailbox.hpp"
#include "net/moderator.hpp"
#include "os/thread.hpp"

namespace landfall::net {

class ShardLoops;

/// Serves one shard while the node has lent it: on a thread of its own, or by `ShardOffers` on
/// workers.
class ShardLoop {
 public:
  ShardLoop(ShardLoops& group, protocol::ShardIndex index);
  ~ShardLoop() { stop(); }

  /// The calling thread's, or null.
  static ShardLoop* of_this_thread() { return this_threads_; }
  [[nodiscard]] bool is_of(const ShardLoops& group) const { return &group == &group_; }
  Mailbox& mailbox() { return mailbox_; }
  [[nodiscard]] const Mailbox& mailbox() const { return mailbox_; }
  /// Inside a callback of its turn that will never return. The node then has the shard.
  void abandon_turn();
  /// For a worker that has taken its offer.
  void serve_on_worker();

  // For the node.
  void start();
  void lend();
  /// The shard begins no more turns.
  void begin_recall();
  /// False if it is still in a turn by then.
  bool await_recall(std::chrono::steady_clock::time_point limit);
  /// The turn that it is in will never end.
  void seize() {
    seat_ = Seat::recalled;
    is_awaited_ = false;
  }
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  /// After a recall: whether it has had no turn for a while.
  bool is_neglected(protocol::Time now);
  std::vector<epoll_event> peek_at_events() { return poller_.peek(); }
  void stop();

 private:
  /// Who has the shard. It is a lock that the node wins whenever it asks.
  enum class Seat : std::uint32_t { recalled, free, in_turn, in_last_turn, ended };

  /// What follows a turn.
  struct Next {
    bool is_under_load = false;  ///< Otherwise the shard may sleep until it has an event.
    protocol::Time at{};
  };

  void run();
  /// Returns when the thread is to take a turn, which workers may have done many times by then.
  void rest_until(protocol::Time next);
  void offer(protocol::Time next, protocol::Time now);
  /// Waits until the shard is lent and the node has nothing to do. False if it has ended.
  bool sit_down();
  bool try_to_sit_down();
  void get_up();
  Next take_turn(std::span<const epoll_event> events, protocol::Time idle_since);
  /// False if posts have come in.
  bool fall_asleep();

  static inline thread_local ShardLoop* this_threads_ = nullptr;

  ShardLoops& group_;
  const protocol::ShardIndex index_;
  Poller& poller_;
  Mailbox mailbox_;
  Moderator moderator_;
  bool has_paused_ = false;  ///< Or will have, by the next turn.
  bool is_under_load_ = false;
  protocol::Time next_at_{};
  protocol::Time strained_until_{};  ///< Only so long are its turns offered.
  bool is_on_worker_ = false;
  std::atomic<protocol::Time> offered_until_{};
  std::mutex calling_;  ///< Keeps the node, for one who has let go of the shard and uses the queue.
  std::size_t turns_ = 0;
  alignas(64) std::atomic<Seat> seat_{Seat::recalled};
  sem_t has_got_up_{};
  // These three are the node's own.
  bool is_awaited_ = false;
  std::size_t turns_seen_ = 0;
  protocol::Time turn_seen_at_{};
  std::atomic<bool> is_abandoned_{false};
  std::atomic<bool> has_lost_its_thread_{false};
  os::Thread thread_;
};

}  // namespace landfall::net
