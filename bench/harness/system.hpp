#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "launch/commands/local_job.hpp"
#include "replay/messenger.hpp"

namespace landfall::bench {

/// A messaging system under test.
struct System {
  std::string name;
  replay::MessengerFactory join;
  /// The system keeps this many of each rank's cores, the last ones, from the workers.
  unsigned reserved_cores = 0;
  /// It is this Landfall, which reserves the cores that a run's parameters ask for.
  bool is_landfall = false;
  /// Told before `join` which cores the rank has. A thin neighbour of a fat rank shares its cores,
  /// so it must neither reserve one nor spin.
  std::function<void(std::vector<unsigned> cores, bool is_thin)> place{};
  /// For a system with its own launcher: the one command that starts `program` as every rank.
  std::function<launch::Command(const launch::LocalJob&, const launch::Command& program,
                                std::chrono::seconds time_limit)>
      launcher{};
};

}  // namespace landfall::bench
