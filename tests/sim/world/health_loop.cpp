#include "tests/sim/world/health_loop.hpp"

namespace landfall::sim {

HealthLoop::HealthLoop(Network& network, Station& station, const std::vector<Loop*>& loops,
                       const protocol::Config& config, protocol::SharedState& shared,
                       std::span<const wire::Member> roster,
                       Function<void(EngineNotice)> tell_engine)
    : network_(network),
      station_(station),
      loops_(loops),
      tell_engine_(std::move(tell_engine)),
      loop_(network.world, [this](const Loop::Events& events) { take_turn(events); }),
      health_(config, *this, shared, roster) {
  loop_.wake();
}

void HealthLoop::submit(Function<void(protocol::Health&)> command, bool is_urgent) {
  if (health_.is_finished()) return;
  commands_.push_back(std::move(command));
  if (is_urgent) loop_.wake();
}

void HealthLoop::take_turn(const Loop::Events& events) {
  if (health_.is_finished()) return;
  health_.begin_turn();
  for (auto& command : std::exchange(commands_, {})) command(health_);
  const bool listener_first = has_callers() && network_.world.random.one_in(2);
  if (listener_first) health_.handle_listener();
  for (const Loop::Event& event : events) health_.handle_socket(event.token, event.readable);
  if (!listener_first && has_callers()) health_.handle_listener();
  health_.end_turn();

  if (health_.is_finished()) return commands_.clear();
  handle_call();
  loop_.wake_by(health_.deadline());
}

}  // namespace landfall::sim
