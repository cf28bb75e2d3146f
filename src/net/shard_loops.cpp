#include "net/shard_loops.hpp"

#include "net/memory_shortage.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

using protocol::Operation;
using protocol::ShardIndex;

ShardLoops::ShardLoops(Node node, SliceBoxes& boxes)
    : node_(std::move(node)), shards_(node_.engine.shards()), boxes_(boxes) {
  for (ShardIndex shard = 1; shard <= shards_.count(); ++shard) loops_.emplace_back(*this, shard);
}

void ShardLoops::start() {
  for (ShardLoop& loop : loops_) loop.start();
}

void ShardLoops::stop() {
  for (ShardLoop& loop : loops_) loop.stop();
}

bool ShardLoops::is_own_thread() const {
  const ShardLoop* const own = ShardLoop::of_this_thread();
  return own != nullptr &&
         std::ranges::any_of(loops_, [own](const ShardLoop& loop) { return &loop == own; });
}

bool ShardLoops::post(Job* job, Rank peer, bool can_wait) {
  const unsigned slice = shards_.slice_of(peer);
  if (shards_.owner_of_slice(slice) == protocol::whole_node || !node_.mailbox.lets_posts_pass())
    return false;
  boxes_.push(job, slice);
  wake_owner(slice, can_wait);
  return true;
}

void ShardLoops::wake_owner(unsigned slice, bool can_wait) {
  const ShardIndex owner = boxes_.note_push(slice);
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
  for (ShardLoop& loop : loops_) loop.begin_recall();
  const auto held_up = await_turns();
  protocol::Engine& engine = node_.engine;
  engine.recall_shards();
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

/// As `Watchdog` does for the control thread, with the caller as the stand-in.
std::vector<std::pair<ShardIndex, Operation*>> ShardLoops::await_turns() {
  const protocol::Duration pace = node_.engine.config().pace();
  std::vector<std::pair<ShardIndex, Operation*>> held_up;
  for (bool has_doubted = false;;) {
    const auto limit = std::chrono::steady_clock::now() + pace;
    std::vector<ShardIndex> late;
    for (ShardIndex shard = 1; shard <= loops_.size(); ++shard) {
      if (!loops_[shard - 1].await_recall(limit)) late.push_back(shard);
    }
    if (late.empty()) return held_up;
    const bool may_take_over = has_doubted;
    for (const ShardIndex shard : late) {
      protocol::CopyWatch& watch = shards_.copy_watch(shard);
      if (Operation* const held = may_take_over ? watch.take_over() : nullptr) {
        loops_[shard - 1].seize();
        held_up.emplace_back(shard, held);
        ++held_up_;
      } else if (watch.is_calm() && watch.is_copying()) {
        watch.doubt();
        has_doubted = true;
        doubted_at_ = os::ElapsedClock::now();
      }
    }
  }
}

void ShardLoops::note_return(Operation& held) {
  node_.post_notice([this, &held](protocol::Engine& engine) {
    engine.handle_copied(held);
    --held_up_;
    doubted_at_ = engine.wall_time();
  });
}

/// Slow buffers tend to come together, and the engine stays merged meanwhile.
void ShardLoops::calm_down() {
  constexpr int wary_ticks = 30;
  if (held_up_ > 0 ||
      node_.engine.wall_time() - wary_ticks * node_.engine.config().pace() < doubted_at_)
    return;
  doubted_at_ = protocol::never;
  for (ShardIndex shard = 1; shard <= loops_.size(); ++shard) shards_.copy_watch(shard).calm_down();
}

bool ShardLoops::lend(bool is_busy) {
  if (loops_.empty()) return is_busy;
  calm_down();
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
