// Runs a range of seeds, or tells the story of one.

#include <sys/time.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "tests/sim/run.hpp"

namespace {

using namespace landfall::sim;

std::string trace;
std::string last_words;

/// A failed assertion, a wild pointer or an endless loop must still name its seed.
void report_crash(int /*signal*/) {
  for (const std::string* text : {&trace, &last_words}) {
    if (write(STDOUT_FILENO, text->data(), text->size()) < 0) break;
  }
  _exit(1);
}

Outcome run_guarded(std::uint64_t seed, bool traced) {
  last_words = fmt::format("seed {}: crash: the run crashed, or never ended\n", seed);
  const itimerval cpu_limit{.it_interval = {}, .it_value = {.tv_sec = 60, .tv_usec = 0}};
  setitimer(ITIMER_VIRTUAL, &cpu_limit, nullptr);
  return run_schedule(seed, traced ? &trace : nullptr);
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::uint64_t max_failures = 1;
  double list_over_s = 10;
  bool traced = false;
  CLI::App app("Runs Landfall's protocol under seeded schedules, and checks its promises");
  app.add_option("--seed", first, "The first seed");
  auto* const count_option = app.add_option("--count", count, "How many seeds to run");
  app.add_option("--max-failures", max_failures, "Stop after this many failing seeds");
  app.add_option("--list-over", list_over_s, "List the seeds with an error slower than this, in s");
  app.add_flag("--trace", traced, "Print all that happens")->excludes(count_option);
  CLI11_PARSE(app, argc, argv);
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE, SIGVTALRM}) std::signal(signal, report_crash);

  Outcome total;
  std::uint64_t failures = 0;
  std::uint64_t seed = first;
  for (; seed - first < count && failures < max_failures; ++seed) {
    const Outcome outcome = run_guarded(seed, traced);
    fmt::print("{}", trace);
    total.operations += outcome.operations;
    total.failed_operations += outcome.failed_operations;
    total.events += outcome.events;
    total.simulated += outcome.simulated;
    const Wait& wait = outcome.longest_wait;
    if (wait.duration > total.longest_wait.duration) total.longest_wait = wait;
    if (outcome.violations.empty() && seconds(wait.duration) > list_over_s) {
      fmt::print("seed {}: {:.2f} s: {}\n", seed, seconds(wait.duration), wait.text);
    }
    if (outcome.violations.empty()) continue;
    ++failures;
    fmt::print("seed {}: {}: {}\n", seed, outcome.violations[0].rule, outcome.violations[0].text);
    std::fflush(stdout);
  }
  fmt::print(
      "{} schedules, {} failing; {} operations, {} ended in an error, the slowest after "
      "{:.2f} s; {} events in {:.0f} s\n",
      seed - first, failures, total.operations, total.failed_operations,
      seconds(total.longest_wait.duration), total.events, seconds(total.simulated));
  return failures == 0 ? 0 : 1;
}
