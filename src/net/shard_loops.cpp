#include "net/shard_loops.hpp"

#include <numeric>
#include <system_error>

#include "landfall/handover.hpp"
#include "net/memory_shortage.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

using protocol::Operation;
using protocol::ShardIndex;

ShardLoops::ShardLoops(Node node, SliceBoxes& boxes)
    : node_(std::move(node)), shards_(node_.engine.shards()), boxes_(boxes) {}

bool ShardLoops::start() try {
  if (!offers_) {
    offers_ = std::make_shared<ShardOffers>(
        shards_.count(), [this](ShardIndex shard) { loops_[shard - 1].serve_on_worker(); });
  }
  for (ShardIndex shard = 1; shard <= shards_.count(); ++shard) {
    node_.network.make_poller(node_.engine.config().loop_of_shard(shard));
    if (shard > loops_.size()) loops_.emplace_back(*this, shard);
    loops_[shard - 1].start();
  }
  detail::hand_over_at(&loops_);
  return true;
} catch (const std::system_error&) {
  return false;
}

void ShardLoops::stop() {
  for (ShardLoop& loop : loops_) loop.stop();
}

bool ShardLoops::is_own_thread() const {
  const ShardLoop* const own = ShardLoop::of_this_thread();
  return own != nullptr && own->is_of(*this);
}

/// A lone worker's callbacks would wait for each turn, which its thread can take meanwhile.
bool ShardLoops::offers_turns() const {
  return node_.queue.worker_count() > 1 && !offers_->has_ended();
}

void ShardLoops::add_visits(Batch& jobs) {
  if (is_own_thread() && offers_->are_visits_wanted(node_.engine.wall_time()) && offers_turns())
    offers_->add_visits(jobs);
}

bool ShardLoops::post(Operation* operation, Rank peer, bool can_wait) {
  const unsigned slice = shards_.slice_of(peer);
  if (shards_.owner_of_slice(slice) == protocol::whole_node || !node_.mailbox.lets_posts_pass())
    return false;
  boxes_.push(operation, slice);
  wake_owner(slice, can_wait);
  return true;
}

void ShardLoops::wake_owner(unsigned slice, bool can_wait) {
  const ShardIndex owner = node_.mailbox.note_post_in(slice);
  detail::take_over_at(&loops_);
  owner == protocol::whole_node ? node_.wake()
                                : void(loops_[owner - 1].mailbox().note_post(can_wait));
}

/// An earlier notice may name the same operation, and must find it open.
bool ShardLoops::add_notice(Job* notice, Rank peer) {
  const unsigned slice = shards_.slice_of(peer);
  if (shards_.owner_of_slice(slice) == protocol::whole_node || node_.mailbox.has_notices())
    return false;
  boxes_.push(notice, slice);
  slices_with_notices_ |= std::uint64_t{1} << slice % 64;
  return true;
}

void ShardLoops::wake_for_notices() {
  if (slices_with_notices_ == 0) return;
  for (std::uint64_t left = slices_with_notices_.exchange(0); left != 0; left &= left - 1) {
    for (unsigned slice = std::countr_zero(left); slice < shards_.slices(); slice += 64)
      wake_owner(slice, false);
  }
}

void ShardLoops::finish_turn() {
  node_.movers.dispatch();
  if (memory_shortage::count() != shortages_seen_) shards_.call_node();
}

void ShardLoops::recall() {
  if (!shards_.are_lent()) return;
  const protocol::Time began = os::ElapsedClock::now();
  for (ShardLoop& loop : loops_) loop.begin_recall();
  const auto held_up = await_turns();
  protocol::Engine& engine = node_.engine;
  engine.recall_shards(os::ElapsedClock::now() - began);
  for (const auto& [shard, held] : held_up) engine.take_over(*held, shard);
  for (ShardIndex shard = 1; shard <= loops_.size(); ++shard) {
    ShardLoop& loop = loops_[shard - 1];
    node_.mailbox.take_rest_of(loop.mailbox());
    if (!loop.is_abandoned()) continue;
    // Its thread is inside `exit`, and perhaps inside the queue, which cannot be entered twice.
    engine.ledger().stop_reporting();
    engine.inbox().deliveries().hold_back_all();
    engine.links().abandon_turn(shard);
    engine.sessions().begin_exit(/*closes=*/true);
  }
}

/// As `Watchdog` does for the control thread, with the caller as the stand-in. Slow buffers tend to
/// come together, so one puts all shards in doubt, and the engine then stays merged and wary.
std::vector<std::pair<ShardIndex, Operation*>> ShardLoops::await_turns() {
  std::vector<ShardIndex> late(loops_.size());
  std::iota(late.begin(), late.end(), 1);
  std::vector<std::pair<ShardIndex, Operation*>> held_up;
  std::vector<ShardIndex> doubted;
  const auto is_copying = [this](ShardIndex shard) {
    return shards_.copy_watch(shard).is_copying();
  };
  const auto take_over = [&](ShardIndex shard) {
    Operation* const held = shards_.copy_watch(shard).take_over();
    if (held == nullptr) return false;
    loops_[shard - 1].seize();
    held_up.emplace_back(shard, held);
    std::erase(doubted, shard);
    return true;
  };
  while (!late.empty()) {
    const auto limit = std::chrono::steady_clock::now() + node_.engine.config().pace();
    std::erase_if(late, [&](ShardIndex shard) { return loops_[shard - 1].await_recall(limit); });
    if (!doubted.empty()) {
      std::erase_if(late, take_over);
    } else if (std::ranges::any_of(late, is_copying)) {
      doubted = late;
      for (const ShardIndex shard : doubted) shards_.copy_watch(shard).doubt();
      node_.watchdog.become_wary();
    }
  }
  for (const ShardIndex shard : doubted) shards_.copy_watch(shard).calm_down();
  return held_up;
}

void ShardLoops::note_return(ShardIndex shard, Operation& held) {
  node_.post_notice([this, shard, &held](protocol::Engine& engine) {
    engine.handle_copied(held);
    shards_.copy_watch(shard).calm_down();
  });
}

void ShardLoops::cover_for_late_shards() {
  if (!shards_.is_split()) return;
  for (ShardIndex shard = 1; shard <= loops_.size(); ++shard) {
    ShardLoop& loop = loops_[shard - 1];
    if (!loop.is_neglected(node_.engine.wall_time())) continue;
    if (boxes_.has_any_for(shard)) node_.engine.host().run_posted();
    for (const epoll_event& event : loop.peek_at_events())
      node_.engine.links().handle_socket(event.data.u64, is_readable(event));
  }
}

bool ShardLoops::lend(bool is_busy) {
  if (shards_.count() == 0) return is_busy;
  const bool was_split = shards_.is_split();
  if (!node_.engine.lend_shards(node_.mailbox.has_work())) {
    if (was_split && !shards_.is_split()) boxes_.leave_all_to_node();
    return is_busy || was_split;
  }
  shortages_seen_ = memory_shortage::count();
  for (ShardLoop& loop : loops_) loop.lend();
  return false;
}

}  // namespace landfall::net
