#include "tests/sim/scenario/schedule.hpp"

namespace landfall::sim {
namespace {

void trace_settings(World& world, const Settings& settings) {
  const protocol::Config& config = settings.config;
  const Physics& physics = world.physics;
  world.trace(
      "{} ranks, watching {} each way; budget {} B, eager {} B, window {} B, {} sockets, {} movers",
      settings.size, config.watched_each_way, config.early_budget_bytes, config.eager_bytes,
      config.min_window_bytes, config.max_sockets, config.movers);
  world.trace("latency {:.6f} s + {:.6f} s, {} B/s, sockets of {} B, wake-up {:.6f} s",
              seconds(physics.latency), seconds(physics.jitter), physics.bytes_per_second,
              physics.socket_bytes, seconds(physics.wake_up));
}

}  // namespace

Settings choose_settings(World& world) {
  Random& random = world.random;
  Settings settings;
  settings.size = random.one_in(16) ? random.between(6, 14) : random.pick({2, 2, 3, 3, 4, 5});
  settings.habits = {.longest_hold = random.pick<Duration>({100us, 10ms, 4s}),
                     .readmits_in_four = random.pick({0U, 2U, 4U, 4U})};
  settings.largest_message_bytes = random.pick({64, 1000, 4000, 20'000});

  protocol::Config& config = settings.config;
  config.log_sink = [](LogLevel, std::string_view) {};
  config.early_budget_bytes = random.pick({0, 700, 2000, 8000, 64 << 20});
  config.kept_reasons = config.early_budget_bytes / 700;  // Often too few, with no draw of its own.
  config.eager_bytes = random.pick({0, 30, 500, 128 << 10});
  config.max_sockets = random.pick({24, 768});
  config.movers = random.between(1, 3);
  config.min_window_bytes = random.pick({256, 2048, 128 << 10});
  config.watched_each_way = settings.size > 5 ? random.between(1, 2) : random.pick({1, 4});

  Physics& physics = world.physics;
  physics.latency = random.spread(5us, 5ms);
  physics.jitter = random.pick<Duration>({0us, 50us, 5ms});
  physics.wake_up = random.pick<Duration>({5us, 50us, 2ms});
  physics.socket_bytes = random.pick({300, 4096, 1 << 20});
  physics.resident_bytes = SIZE_MAX;
  physics.short_io_odds = random.pick({0, 0, 10, 2});
  physics.mover_stall_odds = random.pick({0, 20, 3});
  physics.writer_stall_odds = random.pick({0, 10, 2});
  physics.leader_stall_odds = random.pick({0, 0, 300, 30});
  physics.has_two_networks = config.movers == 2;  // With no draw of its own either.

  if (random.one_in(100)) {  // Enough for full-sized chunks, and several streams to one peer.
    settings.largest_message_bytes = Buffers::max_bytes / 2;
    config.min_window_bytes = 128 << 10;
    physics.socket_bytes = 1 << 20;
  } else if (random.one_in(30)) {  // So slow that one message can outlast the timeout.
    physics.bytes_per_second = 2500;
    physics.socket_bytes = 1000;
  }
  // The default, with blocks on either side of it where sockets can hold them. No draw either.
  if (config.eager_bytes == 128 << 10 && config.max_sockets == 768) {
    config.eager_bytes = protocol::Config{}.eager_bytes;
    if (physics.socket_bytes == 1 << 20 && settings.largest_message_bytes >= 4000)
      settings.largest_message_bytes =
          std::max(settings.largest_message_bytes, 2 * std::uint64_t{config.eager_bytes});
  }
  trace_settings(world, settings);
  return settings;
}

void favour_bundles(World& world, Settings& settings) {
  settings.has_runs = true;
  settings.config.bundles = protocol::BundleRules::whenever_possible();
  settings.config.bundles.fewest_members = world.random.pick({1U, 2U, 4U});
}

void favour_urgent_channels(World& world, Settings& settings) {
  settings.has_runs = true;
  settings.habits.has_urgent_channels = true;
  world.physics.reader_stall_odds = world.random.pick({0U, 10U, 2U});
}

std::map<Rank, Duration> choose_long_timeouts(World& world, Rank size) {
  std::map<Rank, Duration> timeouts;
  if (!world.random.one_in(6)) return timeouts;
  for (Rank rank = 0; rank < size; ++rank) {
    if (world.random.one_in(2)) continue;
    timeouts[rank] = world.random.pick({30s, 60s});
    world.trace("rank {} has a timeout of {} s", rank, seconds(timeouts[rank]));
  }
  return timeouts;
}

Settings choose_large_settings(World& world) {
  Random& random = world.random;
  Settings settings;
  settings.size = random.one_in(8) ? random.between(160, 256) : random.between(128, 144);
  settings.habits = {.longest_hold = 10ms, .readmits_in_four = random.pick({0U, 4U})};
  settings.largest_message_bytes = random.pick({64, 1000});

  protocol::Config& config = settings.config;
  config.log_sink = [](LogLevel, std::string_view) {};
  config.early_budget_bytes = random.pick({8000, 64 << 20, 64 << 20});
  config.eager_bytes = random.pick({30, 128 << 10, 128 << 10, 128 << 10});
  config.max_sockets = random.pick({24, 40, 64, 768});

  // No mover stalls: one would hold up the faults of the whole job, and a slow host is such a
  // fault.
  world.physics.latency = random.spread(20us, 2ms);
  world.physics.jitter = random.pick<Duration>({0us, 50us, 2ms});
  world.physics.wake_up = random.pick<Duration>({50us, 2ms, 20ms});
  trace_settings(world, settings);
  return settings;
}

}  // namespace landfall::sim
