#pragma once

#include <deque>
#include "net/watchdog.hpp"

#include "net/movers.hpp"
#include "net/shard_loop.hpp"
#include "net/shard_offers.hpp"

namespace landfall::protocol {
class Engine;
}

namespace landfall::net {

/// The threads of all shards. The control loop lends them the engine between its own turns.
class ShardLoops {
 public:
  /// What they use of the control loop's.
  struct Node {
    protocol::Engine& engine;
    ReadyQueue& queue;
    Network& network;
    Movers& movers;
    ThreadUsage& usage;
    Crowding& crowding;
    Watchdog& watchdog;
    Mailbox& mailbox;
    int nice;  ///< Of the progress threads.
    Function<void()> wake;
    Function<void(Function<void(protocol::Engine&)>)> post_notice;
  };

  ShardLoops(Node node, SliceBoxes& boxes);
  /// Makes the threads that are missing. False if the system has refused one.
  bool start();
  void stop();

  // Any thread may call these.
  /// The mailbox of whoever serves the peer, or null if the node does.
  [[nodiscard]] Mailbox* mailbox_for(Rank peer) {
    const protocol::ShardIndex owner = shards_.owner_of(peer);
    return owner == protocol::whole_node ? nullptr : &loops_[owner - 1].mailbox();
  }
  /// False if the operation must go to the node instead.
  bool post(protocol::Operation* operation, Rank peer, bool can_wait);
  /// The same for a mover's notice, which wakes nobody until `wake_for_notices`.
  bool add_notice(Job* notice, Rank peer);
  void wake_for_notices();
  /// Whether the caller is a shard's thread, or a worker inside a shard's turn.
  [[nodiscard]] bool is_own_thread() const;
  /// For completions on their way to the ready queue.
  void add_visits(Batch& jobs);

  // For whoever takes the node's turns.
  /// Before each. It waits for the turns that shards are in, or takes those over.
  void recall();
  /// Inside each. A shard that waits for a core may find itself recalled whenever it gets one, so
  /// the node reads and posts for those that have had no turn of late.
  void cover_for_late_shards();
  /// After each. Returns whether the next is due at once, given whether it `is_busy`.
  bool lend(bool is_busy);

 private:
  friend ShardLoop;

  void wake_owner(unsigned slice, bool can_wait);
  [[nodiscard]] bool is_node_wanted() const {
    return shards_.is_node_wanted() || node_.mailbox.has_posts();
  }
  /// Returns the operations in whose copies shards are held up, by shard.
  std::vector<std::pair<protocol::ShardIndex, protocol::Operation*>> await_turns();

  // For the shards.
  /// Unlike its mailbox, its poller remembers a call that comes just before it sleeps.
  void call_node() { node_.network.poller(protocol::control_loop).wake(); }
  void finish_turn();
  [[nodiscard]] bool offers_turns() const;
  /// From the copy in which it was displaced.
  void note_return(protocol::ShardIndex shard, protocol::Operation& held);

  Node node_;
  protocol::Shards& shards_;
  SliceBoxes& boxes_;
  std::shared_ptr<ShardOffers> offers_;  ///< Its visits may outlive the node.
  std::deque<ShardLoop> loops_;
  std::uint32_t shortages_seen_ = 0;  ///< When they were last lent.

  alignas(64) std::atomic<std::uint64_t> slices_with_notices_{0};  ///< Modulo 64.
};

}  // namespace landfall::net
