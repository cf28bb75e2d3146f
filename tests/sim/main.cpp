// Runs a range of seeds, or tells the story of one.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "tests/sim/run.hpp"

namespace {

using namespace landfall::sim;

struct Request {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::uint64_t max_failures = 1;
  unsigned jobs = 1;
  double list_over_s = 10;
  bool traced = false;
  bool has_shards = false;
  Scale scale = Scale::ordinary;
};

/// Shared by the processes that run seeds. They are not threads, so that a crash ends only one.
struct Totals {
  std::atomic<std::uint64_t> taken;
  std::atomic<std::uint64_t> failures;
  std::atomic<std::uint64_t> operations;
  std::atomic<std::uint64_t> failed_operations;
  std::atomic<std::uint64_t> events;
  std::atomic<double> simulated_s;
  std::atomic<double> longest_wait_s;

  void add(const Outcome& outcome) {
    failures += outcome.violations.empty() ? 0 : 1;
    operations += outcome.operations;
    failed_operations += outcome.failed_operations;
    events += outcome.events;
    simulated_s += seconds(outcome.simulated);
    const double wait_s = seconds(outcome.longest_wait.duration);
    double longest = longest_wait_s;
    while (wait_s > longest && !longest_wait_s.compare_exchange_weak(longest, wait_s)) {
    }
  }
};

std::string trace;
std::string last_words;

/// A failed assertion, a wild pointer or an endless loop must still name its seed.
void report_crash(int /*signal*/) {
  for (const std::string* text : {&trace, &last_words}) {
    if (write(STDOUT_FILENO, text->data(), text->size()) < 0) break;
  }
  _exit(1);
}

Outcome run_guarded(std::uint64_t seed, const Request& request) {
  last_words = fmt::format("seed {}: crash: the run crashed, or never ended\n", seed);
  const itimerval cpu_limit{
      .it_interval = {},
      .it_value = {.tv_sec = request.scale == Scale::large ? 600 : 60, .tv_usec = 0}};
  setitimer(ITIMER_VIRTUAL, &cpu_limit, nullptr);
  return run_schedule(seed, request.traced ? &trace : nullptr, request.scale, request.has_shards);
}

void run_seeds(const Request& request, Totals& totals) {
  while (totals.failures < request.max_failures) {
    const std::uint64_t index = totals.taken++;
    if (index >= request.count) return;
    const std::uint64_t seed = request.first + index;
    const Outcome outcome = run_guarded(seed, request);
    totals.add(outcome);
    fmt::print("{}", trace);
    const Wait& wait = outcome.longest_wait;
    if (!outcome.violations.empty()) {
      fmt::print("seed {}: {}: {}\n", seed, outcome.violations[0].rule, outcome.violations[0].text);
    } else if (seconds(wait.duration) > request.list_over_s) {
      fmt::print("seed {}: {:.2f} s: {}\n", seed, seconds(wait.duration), wait.text);
    }
    std::fflush(stdout);
  }
}

void start_worker(const Request& request, Totals& totals) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  run_seeds(request, totals);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): one thread, and leaks are checked at exit
}

void run_in_workers(const Request& request, Totals& totals) {
  for (unsigned i = 0; i < request.jobs; ++i) start_worker(request, totals);
  for (int status = 0; wait(&status) > 0;) {
    if (status == 0) continue;
    if (WIFSIGNALED(status)) fmt::print(stderr, "a worker died of signal {}\n", WTERMSIG(status));
    if (++totals.failures < request.max_failures && totals.taken < request.count) {
      start_worker(request, totals);
    }
  }
}

Totals& map_totals() {
  void* const memory =
      mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return *new (memory) Totals{};
}

}  // namespace

int main(int argc, char** argv) {
  Request request;
  CLI::App app("Runs Landfall's protocol under seeded schedules, and checks its promises");
  app.add_option("--seed", request.first, "The first seed");
  auto* const count = app.add_option("--count", request.count, "How many seeds to run");
  app.add_option("--jobs", request.jobs, "How many to run at once")->check(CLI::Range(1, 4096));
  app.add_option("--max-failures", request.max_failures, "Stop after this many failing seeds");
  app.add_option("--list-over", request.list_over_s,
                 "List the seeds with an error slower than this, in s");
  auto* const large = app.add_flag_callback(
      "--large", [&] { request.scale = Scale::large; },
      "Jobs of 128 ranks or more, in which all pairs talk");
  app.add_flag_callback(
         "--flows", [&] { request.scale = Scale::flows; },
         "With faults of single connections and of calls")
      ->excludes(large);
  app.add_flag_callback(
         "--views", [&] { request.scale = Scale::views; }, "Jobs that work in views, with a keeper")
      ->excludes(large);
  app.add_flag_callback(
         "--blame", [&] { request.scale = Scale::blame; },
         "Such jobs, cut in two amid short pauses")
      ->excludes(large);
  app.add_flag_callback(
         "--bundles", [&] { request.scale = Scale::bundles; },
         "Runs of small messages, which go in bundles")
      ->excludes(large);
  app.add_flag_callback(
         "--urgent", [&] { request.scale = Scale::urgent; },
         "Runs of small messages on urgent channels")
      ->excludes(large);
  app.add_flag("--shards", request.has_shards, "Each process has up to four shards");
  app.add_flag("--trace", request.traced, "Print all that happens")->excludes(count);
  CLI11_PARSE(app, argc, argv);
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE, SIGVTALRM}) std::signal(signal, report_crash);

  Totals& totals = map_totals();
  if (request.jobs == 1) {
    run_seeds(request, totals);  // In this process, where a debugger is.
  } else {
    run_in_workers(request, totals);
  }
  fmt::print(
      "{} schedules, {} failing; {} operations, {} ended in an error, the slowest after "
      "{:.2f} s; {} events in {:.0f} s\n",
      std::min(totals.taken.load(), request.count), totals.failures.load(),
      totals.operations.load(), totals.failed_operations.load(), totals.longest_wait_s.load(),
      totals.events.load(), totals.simulated_s.load());
  return totals.failures == 0 ? 0 : 1;
}
