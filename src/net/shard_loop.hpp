#pragma once

#include <semaphore.h>

#include <atomic>

#include "net/mailbox.hpp"
#include "net/moderator.hpp"
#include "os/thread.hpp"

namespace landfall::net {

class ShardLoops;

/// The thread that serves one shard while the node has lent it.
class ShardLoop {
 public:
  ShardLoop(ShardLoops& group, protocol::ShardIndex index);
  ~ShardLoop() { stop(); }

  /// The calling thread's, or null.
  static ShardLoop* of_this_thread() { return this_threads_; }
  [[nodiscard]] bool is_of(const ShardLoops& group) const { return &group == &group_; }
  Mailbox& mailbox() { return mailbox_; }
  [[nodiscard]] const Mailbox& mailbox() const { return mailbox_; }
  /// For its own thread, inside a callback that will never return. The node then has the shard.
  void abandon_turn();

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
  void stop();

 private:
  /// Who has the shard. It is a lock that the node wins whenever it asks.
  enum class Seat : std::uint32_t { recalled, free, in_turn, in_last_turn, ended };

  void run();
  /// Waits until the shard is lent and the node has nothing to do. False if it has ended.
  bool sit_down();
  void get_up();
  /// Returns whether it may sleep until its next event.
  bool take_turn(std::span<const epoll_event> events, protocol::Time idle_since);

  static inline thread_local ShardLoop* this_threads_ = nullptr;

  ShardLoops& group_;
  const protocol::ShardIndex index_;
  Poller& poller_;
  Mailbox mailbox_;
  Moderator moderator_;
  protocol::Duration pause_{};  ///< Before the next turn.
  std::size_t turns_ = 0;
  alignas(64) std::atomic<Seat> seat_{Seat::recalled};
  sem_t has_got_up_{};
  bool is_awaited_ = false;  ///< The node's own.
  std::atomic<bool> is_abandoned_{false};
  os::Thread thread_;
};

}  // namespace landfall::net
