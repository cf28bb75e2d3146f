#include "net/watchdog.hpp"

#include "net/progress_thread.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

/// Slow buffers tend to come together, and each return to calm risks another stall of four ticks.
constexpr unsigned wary_ticks = 30;

}  // namespace

void Watchdog::look() {
  protocol::CopyWatch& watch = shared_.copy_watch;
  const protocol::Time now = os::ElapsedClock::now();
  if (has_stand_in_) {
    troubled_at_ = now;
  } else if (watch.is_calm()) {
    // It judges the turn, since many short faults add up just like a long one.
    if (shared_.turn_began.load() > now - pace_ || !watch.is_copying()) return;
    watch.doubt();
    troubled_at_ = os::ElapsedClock::now();
  } else if (watch.is_copying()) {
    if (now - troubled_at_ > pace_ * 3 / 2) start_stand_in();
  } else if (now - troubled_at_ > wary_ticks * pace_) {
    watch.calm_down();
  }
}

/// The thread exists before it takes over, so a system that has none to give does no harm.
void Watchdog::start_stand_in() {
  join();
  has_stand_in_ = true;
  try {
    thread_ = start_progress_thread(protocol::control_loop, cores_, [this] {
      if (protocol::Operation* const held = shared_.copy_watch.take_over()) {
        stand_in_(*held);
        shared_.copy_watch.hand_back();
      }
      has_stand_in_ = false;
    });
  } catch (const std::exception&) {
    has_stand_in_ = false;  // The next look tries again.
  }
}

void Watchdog::join() {
  if (thread_.joinable()) thread_.join();
}

}  // namespace landfall::net
