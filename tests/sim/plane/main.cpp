// Runs a range of seeds of the control plane, or tells the story of one.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tests/sim/plane/job/run.hpp"

int main(int argc, char** argv) {
  using namespace landfall::sim::plane;
  Request request;
  std::uint64_t count = 1;
  std::uint64_t max_failures = 1;
  std::map<std::string, Episode> by_name;
  for (const Episode& episode : episodes()) by_name.emplace(episode.name, episode);
  CLI::App app("Runs whole jobs and their keepers on simulated hosts, and checks their promises");
  app.add_option("--seed", request.seed, "The first seed");
  auto* const counted = app.add_option("--count", count, "How many seeds to run");
  app.add_option("--max-failures", max_failures, "Stop after this many failing seeds");
  app.add_option_function<std::string>(
         "--episode", [&](const std::string& name) { request.episode = by_name.at(name); },
         "Only this kind of fault")
      ->check(CLI::IsMember(by_name));
  app.add_flag("--trace", request.is_traced, "Print all that happens")->excludes(counted);
  CLI11_PARSE(app, argc, argv);

  Tally sum;
  std::uint64_t played = 0;
  std::uint64_t finished = 0;
  std::uint64_t failures = 0;
  for (; played < count && failures < max_failures; ++played, ++request.seed) {
    const auto [violation, tally] = run_schedule(request);
    if (!violation.empty()) fmt::print("seed {}: {}\n", request.seed, violation);
    failures += violation.empty() ? 0 : 1;
    finished += tally.has_finished ? 1 : 0;
    sum.simulated_s += tally.simulated_s;
    sum.turns += tally.turns;
    sum.digest ^= tally.digest;
    sum.views += tally.views;
    sum.commits += tally.commits;
  }
  fmt::print(
      "{} schedules, {} failing, {} finished; {} views, {} commits; {} turns in {:.0f} s, digest "
      "{:016x}\n",
      played, failures, finished, sum.views, sum.commits, sum.turns, sum.simulated_s, sum.digest);
  return failures == 0 ? 0 : 1;
}
