#include "tests/sim/world/movers.hpp"

namespace landfall::sim {

using protocol::LoopIndex;

Movers::Movers(World& world, const protocol::Config& config,
               Function<void(EngineNotice, Rank)> tell_engine)
    : world_(world), tell_engine_(std::move(tell_engine)), bulk_(config, *this) {
  for (LoopIndex loop = 1; loop <= config.movers; ++loop) {
    loops_.emplace_back(world, [this, loop](const Loop::Events& events) { run(loop, events); });
    loops_.back().mark_as_mover();
  }
}

void Movers::run(LoopIndex loop, const Loop::Events& events) {
  run_commands();
  for (const Loop::Event& event : events) {
    bulk_.handle_socket(event.token, event.readable, event.writable);
  }
  take_turn(loop);
}

void Movers::take_turn(LoopIndex loop) { loops_.front().wake_by(bulk_.handle_turn(loop)); }

void Movers::submit(Function<void(protocol::Bulk&)> command) {
  commands_.push_back(std::move(command));
  // A mover that lets go of the lock runs it in the middle of the engine's turn.
  if (world_.random.one_in(8)) dispatch();
}

void Movers::run_commands() {
  for (; !commands_.empty(); commands_.pop_front()) commands_.front()(bulk_);
}

void Movers::dispatch() {
  if (commands_.empty()) return;
  // A mover holds the lock, and the commands are left to it.
  if (!stopped_ && world_.random.one_in(16)) return loops_.front().wake();
  run_commands();
  take_turn(protocol::control_loop);
}

void Movers::stop() {
  stopped_ = true;
  for (Loop& loop : loops_) loop.set_paused(true);
  dispatch();
}

void Movers::unlocked(absl::FunctionRef<void()> work) {
  maybe_stall();
  work();
  maybe_stall();
  run_commands();
}

/// It does damage, as the real one may, so that a touch that comes too late shows.
bool Movers::touch_pages(std::span<const iovec> memory, protocol::Access access) {
  if (access == protocol::Access::read) return true;
  for (const iovec& part : memory) {
    if (part.iov_len > 0) *static_cast<std::byte*>(part.iov_base) = std::byte{1};
  }
  return true;
}

/// Stalls nest, so each lasts at least as long as those that begin during it.
void Movers::maybe_stall() {
  if (world_.stalled_threads() >= 3 || !world_.random.one_in(world_.physics.mover_stall_odds)) {
    return;
  }
  world_.run_for(world_.random.spread(5us, world_.random.one_in(8) ? 20ms : 1ms));
}

}  // namespace landfall::sim
