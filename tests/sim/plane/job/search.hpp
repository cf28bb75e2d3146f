#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <span>

#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {

/// The `main` of a command that runs a range of seeds, or tells the story of one.
template <typename AnyRequest, typename AnyEpisode>
int search(int argc, char** argv, const char* purpose, std::span<const AnyEpisode> episodes,
           Outcome (*run)(const AnyRequest&)) {
  AnyRequest request;
  std::uint64_t count = 1;
  std::uint64_t max_failures = 1;
  std::map<std::string, AnyEpisode> by_name;
  for (const AnyEpisode& episode : episodes) by_name.emplace(episode.name, episode);
  CLI::App app(purpose);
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
    const auto [violation, tally] = run(request);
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

}  // namespace landfall::sim::plane
