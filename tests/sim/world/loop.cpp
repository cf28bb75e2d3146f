#include "tests/sim/world/loop.hpp"

#include "tests/sim/world/tcp.hpp"

namespace landfall::sim {

void Loop::wake() {
  woken_ = true;
  if (paused_ || in_turn_ || std::exchange(scheduled_, true)) return;
  const bool leader_is_stopped =
      !has_more_ && check_period_ > 0us && world_.random.one_in(world_.physics.leader_stall_odds);
  const Duration longest = world_.physics.wake_up + (leader_is_stopped ? check_period_ : 0us);
  world_.after(world_.random.between(1us, longest), [this] { run(); });
}

void Loop::wake_by(Time deadline) {
  if (deadline >= timer_) return;
  timer_ = deadline;
  world_.at(deadline, [this, deadline] {
    if (timer_ != deadline) return;
    timer_ = never;
    wake();
  });
}

void Loop::set_paused(bool paused) {
  paused_ = paused;
  if (woken_) wake();
}

void Loop::run() {
  scheduled_ = false;
  if (paused_) return;
  woken_ = false;
  Events events = poll();
  for (std::size_t i = events.size(); i > 1; --i) {
    std::swap(events[i - 1], events[world_.random.below(i)]);
  }
  in_turn_ = true;
  turn_(events);
  in_turn_ = false;
  has_more_ = woken_;
  if (woken_ || !poll().empty()) wake();
  has_more_ = false;
}

Loop::Events Loop::poll() const {
  Events events;
  for (Tcp* socket : sockets_) {
    const Event event = socket->event();
    if (event.readable || event.writable) events.push_back(event);
  }
  return events;
}

}  // namespace landfall::sim
