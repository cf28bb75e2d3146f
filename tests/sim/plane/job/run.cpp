#include "tests/sim/plane/job/run.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <system_error>

#include "bootstrap/text.hpp"
#include "tests/sim/plane/job/schedule.hpp"

namespace landfall::sim::plane {
namespace {

/// A thread that waits in a call which is not simulated would hold up all others for ever.
constexpr unsigned longest_run_s = 300;

/// What the child leaves for its parent.
struct Report {
  std::array<char, 1024> violation;
  Tally tally;
  bool is_whole;
};

[[noreturn]] void fail(const char* what) {
  throw std::system_error(errno, std::generic_category(), what);
}

[[noreturn]] void end_child(Report& report, const Outcome& outcome) {
  const Scheduler& world = Scheduler::instance();
  outcome.violation.copy(report.violation.data(), report.violation.size() - 1);
  report.tally = outcome.tally;
  report.tally.simulated_s = seconds(world.now() - Scheduler::dawn);
  report.tally.turns = world.turns();
  report.tally.digest = world.digest();
  report.is_whole = true;
  // The other threads stand in the middle of their work, so nothing may be destroyed or checked.
  // This call is not simulated, as `raise` may be.
  pthread_kill(pthread_self(), SIGKILL);
  std::abort();
}

[[noreturn]] void be_the_child(std::uint64_t seed, bool is_traced, const Play& play,
                               const std::filesystem::path& scratch, Report& report) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  alarm(longest_run_s);
  if (!is_traced) {
    const int output = open((scratch / "output").c_str(), O_WRONLY | O_CREAT, S_IRUSR | S_IWUSR);
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
  }
  const Scheduler world(seed, is_traced);
  play(scratch, [&](const Outcome& outcome) { end_child(report, outcome); });
  std::abort();
}

}  // namespace

Outcome run_in_a_child(std::uint64_t seed, bool is_traced, const Play& play) {
  std::string scratch = std::filesystem::temp_directory_path() / "landfall-plane-XXXXXX";
  if (mkdtemp(scratch.data()) == nullptr) fail("mkdtemp");
  const absl::Cleanup remove = [&] { std::filesystem::remove_all(scratch); };
  void* const memory =
      mmap(nullptr, sizeof(Report), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) fail("mmap");
  const absl::Cleanup unmap = [&] { munmap(memory, sizeof(Report)); };
  Report& report = *new (memory) Report{};
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child < 0) fail("fork");
  // An exception must not carry the child into its parent's code.
  if (child == 0) [&]() noexcept { be_the_child(seed, is_traced, play, scratch, report); }();
  int status = 0;
  waitpid(child, &status, 0);
  if (report.is_whole) return {report.violation.data(), report.tally};
  const std::string output = is_traced ? "" : bootstrap::read_file(scratch + "/output", "output");
  return {fmt::format("crash: the run ended with the wait status {}\n{}", status, output), {}};
}

Outcome run_schedule(const Request& request) {
  const auto play = [&](const std::filesystem::path& scratch, const Conclude& conclude) {
    const auto end = [&](const Witness& witness, std::string violation, bool has_finished) {
      conclude({std::move(violation),
                {.views = witness.newest_view(),
                 .commits = witness.commits(),
                 .has_finished = has_finished}});
    };
    Cluster cluster(request.layout.value_or(choose_layout()), scratch,
                    [&](std::string_view rule, const std::string& text) {
                      end(cluster.witness, fmt::format("{}: {}", rule, text), false);
                    });
    end(cluster.witness, {}, play_schedule(cluster, request.choice, request.episode));
  };
  return run_in_a_child(request.seed, request.is_traced, play);
}

}  // namespace landfall::sim::plane
