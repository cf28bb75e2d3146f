#include "net/watchdog.hpp"

#include "memory/guarded.hpp"
#include "net/progress_thread.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

/// Slow buffers tend to come together, and each return to calm risks another stall of four ticks.
constexpr unsigned wary_ticks = 30;

}  // namespace

Watchdog::Watchdog(const protocol::Config& config, protocol::SharedState& shared,
                   const Placement& cores, Function<void(protocol::Operation&)> stand_in)
    : pace_(config.pace()),
      shared_(shared),
      cores_(cores),
      stand_in_(std::move(stand_in)),
      thread_(start_spare_thread([this] { serve(); })) {}

void Watchdog::look() {
  protocol::CopyWatch& watch = shared_.copy_watch;
  const protocol::Time now = os::ElapsedClock::now();
  if (now >= next_look_at_handlers_) {
    next_look_at_handlers_ = now + pace_ / 2;
    // A library that ends may put back the default action, which it found before the join.
    memory::catch_faults_again();
  }
  if (has_stand_in_) {
    troubled_at_ = now;
  } else if (watch.is_calm()) {
    // It judges the turn, since many short faults add up just like a long one.
    if (shared_.turn_began.load() > now - pace_ || !watch.is_copying()) return;
    watch.doubt();
    troubled_at_ = os::ElapsedClock::now();
  } else if (watch.is_copying()) {
    if (now - troubled_at_.load() <= pace_ * 3 / 2) return;
    has_stand_in_ = true;
    has_stand_in_.notify_one();
  } else if (now - troubled_at_.load() > wary_ticks * pace_) {
    watch.calm_down();
  }
}

void Watchdog::become_wary() {
  troubled_at_ = os::ElapsedClock::now();
  shared_.copy_watch.become_wary();
}

void Watchdog::serve() {
  for (has_stand_in_.wait(false); !is_stopping_; has_stand_in_.wait(false)) {
    take_role(protocol::control_loop, cores_);
    if (protocol::Operation* const held = shared_.copy_watch.take_over()) {
      stand_in_(*held);
      shared_.copy_watch.hand_back();
    }
    leave_role();
    has_stand_in_ = false;
    if (is_stopping_) return;
  }
}

void Watchdog::join() {
  is_stopping_ = true;
  has_stand_in_ = true;
  has_stand_in_.notify_one();
  if (thread_.joinable()) thread_.join();
}

}  // namespace landfall::net
