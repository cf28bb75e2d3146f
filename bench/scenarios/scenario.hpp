#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/harness/session.hpp"

namespace landfall::bench {

/// A named set of parameters, written as on the command line.
struct Case {
  std::string name;
  std::string options;
};

/// Runs the case as one local job, with further options, and returns its figures.
using RunJob = std::function<Figures(const std::vector<std::string>& options)>;

struct Scenario {
  std::string name;
  std::string description;
  /// The figure that systems are compared by, as a path such as "record_us.p99".
  std::string metric;
  bool higher_is_better = false;
  /// Options that every case starts from.
  std::string options{};
  std::vector<Case> cases{};
  /// One rank's part. It returns the result on rank 0, and null on the others.
  std::function<Figures(const System&, const Parameters&)> run_rank{};
  /// For a scenario whose result takes something other than exactly one job.
  std::function<Figures(const Parameters&, const RunJob&)> run_case{};
  /// The job's last rank is not expected to reach the end.
  bool loses_a_rank = false;
};

/// Makes a `Scenario::run_rank` that runs `measure` on each active rank of a session.
std::function<Figures(const System&, const Parameters&)> in_session(Figures (*measure)(Session&));

Scenario graph_scenario();
Scenario fat_scenario();
Scenario fine_scenario();
Scenario tiles_scenario();
Scenario notice_scenario();
Scenario rate_scenario();
Scenario bulk_scenario();
Scenario early_scenario();
Scenario idle_scenario();
Scenario start_scenario();
Scenario failure_scenario();
Scenario pingpong_scenario();
Scenario swap_scenario();

std::vector<Scenario> scenarios();

}  // namespace landfall::bench
