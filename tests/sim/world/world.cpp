#include "tests/sim/world/world.hpp"

namespace landfall::sim {

void World::at(Time time, Function<void()> action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_slots_.back()] = std::move(action);
  events_.push({time, ++scheduled_, free_slots_.back()});
  free_slots_.pop_back();
}

void World::run_for(Duration duration) {
  const Time end = now_ + duration;
  ++depth_;
  while (!events_.empty() && events_.top().time <= end && !is_exhausted()) {
    const Event event = events_.top();
    events_.pop();
    now_ = std::max(now_, event.time);
    Function<void()> action = std::move(actions_[event.slot]);
    free_slots_.push_back(event.slot);
    action();
  }
  --depth_;
  now_ = std::max(now_, end);
}

void World::add_line(std::string_view line) {
  *trace_ += fmt::format("{:10.6f} {}\n", seconds(now_), line);
}

}  // namespace landfall::sim
