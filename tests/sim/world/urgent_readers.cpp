#include "tests/sim/world/urgent_readers.hpp"

#include "tests/sim/world/process.hpp"

namespace landfall::sim {

using protocol::UrgentLane;

UrgentReaders::UrgentReaders(World& world, Process& process)
    : world_(world), process_(process), loop_(world, [this](const Loop::Events& events) {
        for (const Loop::Event& event : events) read(event.token);
      }) {}

bool UrgentReaders::stalls() { return world_.random.one_in(world_.physics.reader_stall_odds); }

/// The lane asks between filling a buffer and reporting that.
protocol::EngineHost::Clocks UrgentReaders::clocks() {
  if (world_.stalled_threads() < 3 && stalls()) world_.run_for(world_.random.spread(5us, 10ms));
  return {world_.now(), world_.now()};
}

void UrgentReaders::call_engine() {
  process_.post([](protocol::Engine& /*engine*/) {});
}

void UrgentReaders::read(protocol::Token token) {
  if (!scratch_) scratch_ = std::make_unique_for_overwrite<UrgentLane::Scratch>();
  UrgentLane& lane = *process_.engine().usher().lane();
  auto harvest = std::make_unique<UrgentLane::Harvest>(lane.read(token, *scratch_));
  if (harvest->jobs.empty()) return;
  world_.trace("{}: a reader has filled {} receives", process_.station().name,
               harvest->jobs.size());
  Function<void()> push = [&lane, harvest = std::move(harvest)] {
    harvest->jobs.run_all();
    lane.note_pushed(*harvest, true);
  };
  if (!stalls()) return process_.when_awake(std::move(push));
  world_.after(world_.random.spread(5us, 10ms),
               [this, push = std::move(push)]() mutable { process_.when_awake(std::move(push)); });
}

}  // namespace landfall::sim
