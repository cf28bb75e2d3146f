#include "tests/support/scenario.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "tests/support/usual_threads.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr const char* marks_variable = "TEST_SCENARIO_MARKS";

/// Null in the director.
const char* inherited_marks() { return secure_getenv(marks_variable); }

launch::Command this_test() {
  const auto& test = *testing::UnitTest::GetInstance()->current_test_info();
  return {launch::this_program(), "--gtest_brief=1",
          fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())};
}

}  // namespace

Scenario::Scenario(Cast cast)
    : cast_(std::move(cast)),
      folder_(inherited_marks() != nullptr ? std::nullopt : std::make_optional<TemporaryFolder>()),
      marks_file_(folder_ ? folder_->path() / "marks" : inherited_marks()),
      marks_(marks_file_) {
  if (!folder_) return;
  job_.emplace(launch::JobSpec{.ranks = cast_.ranks,
                               .environment = {{marks_variable, marks_file_}},
                               .output = launch::Output::captured,
                               .link_bits_per_second = cast_.link_bits_per_second,
                               .paths = cast_.paths,
                               .own_networks = cast_.own_networks});
}

void Scenario::finish() {
  if (!job_) return;
  auto deadline = Clock::now() + (std::uncaught_exceptions() == 0 ? 2 * cast_.patience : 1s);
  for (const Rank rank : running_) {
    while (!job_->wait(rank, 200ms) && Clock::now() < deadline) {
      // The others get a moment to add their own view of it.
      if (a_rank_has_failed()) deadline = std::min(deadline, Clock::now() + 2s);
    }
    if (Clock::now() >= deadline) break;
  }
  report();
  running_.clear();
}

void Scenario::report() {
  constexpr int most_shown = 6;
  constexpr std::size_t most_bytes = 4'000;
  int failed = 0;
  std::vector<Rank> unfinished;
  for (const Rank rank : running_) {
    const auto exit = job_->wait(rank);
    if (!exit) unfinished.push_back(rank);
    if (exit && exit->ok()) continue;
    const std::string text =
        job_->output(rank).substr(0, most_bytes) + job_->errors(rank).substr(0, most_bytes);
    if (!exit && text.find("Failure") == std::string::npos) continue;
    if (++failed > most_shown) continue;
    ADD_FAILURE() << fmt::format("rank {} {}:\n{}", rank, exit ? exit->describe() : "failed", text);
  }
  EXPECT_EQ(failed, 0);
  EXPECT_THAT(unfinished, testing::IsEmpty());
}

bool Scenario::a_rank_has_failed() {
  return std::ranges::any_of(running_, [this](Rank rank) {
    const auto exit = job_->wait(rank);
    return exit && !exit->ok();
  });
}

void Scenario::prepare(const std::function<void()>& step) const {
  if (job_) step();
}

void Scenario::start(const std::function<void(Node&)>& body) {
  start_unjoined([&](const Options& options, ReadyQueue& queue) {
    Node node = Node::join(options, queue);
    body(node);
    std::ignore = Error(node.close());  // A test may leave transfers without a callback pending.
  });
}

void Scenario::start_unjoined(const std::function<void(const Options&, ReadyQueue&)>& body) {
  if (job_) {
    for (Rank rank = 0; rank < cast_.ranks; ++rank) restart(rank);
    return;
  }
  try {
    ThreadPool pool(cast_.workers, WorkerClass::normal);
    Options options = Options::from_environment();
    if (cast_.configure) cast_.configure(options);
    keep_usual_threads(options);
    body(options, pool);
  } catch (const std::exception& error) {
    ADD_FAILURE() << error.what();
  }
  std::exit(testing::Test::HasFailure() ? 1 : 0);  // NOLINT(concurrency-mt-unsafe): none is left
}

void Scenario::await(std::string_view name, std::uint32_t count) {
  const auto deadline = Clock::now() + cast_.patience;
  while (!marks_.wait(name, count, job_ ? Clock::now() + 1s : deadline)) {
    if (Clock::now() < deadline && !a_rank_has_failed()) continue;
    throw std::runtime_error(
        fmt::format("\"{}\" was marked {} times of {}", name, marks_.count(name), count));
  }
}

void Scenario::meet(std::string_view name, std::uint32_t count) {
  mark(name);
  await(name, count);
}

void Scenario::linger(std::string_view name) {
  // Only a rank's exit code tells the director of a failure, and a killed rank has none.
  if (testing::Test::HasFailure()) {
    std::fflush(stdout);
    _exit(1);
  }
  mark(name);
  for (;;) pause();
}

std::chrono::duration<double> Scenario::since_fault(Clock::time_point now) const {
  return now - marks_.last_added("fault begins");
}

testing::AssertionResult Scenario::fails_in_time(const Completion& done, ErrorCode code) const {
  if (done.error.code != code) return testing::AssertionFailure() << done;
  if (count("fault begins") == 0)
    return testing::AssertionFailure() << "before any fault: " << done;
  const auto delay = since_fault(done.ready_at);
  if (delay >= 0s && delay <= 10s) return testing::AssertionSuccess();
  return testing::AssertionFailure() << delay.count() << " s after the fault: " << done;
}

void Scenario::inject(const std::function<void()>& fault) {
  mark("fault begins");
  fault();
  mark("fault");
}

void Scenario::signal_and_wait(const std::vector<Rank>& ranks, int signal_number) {
  inject([&] {
    for (const Rank rank : ranks) job_->signal(rank, signal_number);
    for (const Rank rank : ranks) {
      running_.erase(rank);
      siginfo_t change{};
      const int awaited = signal_number == SIGSTOP ? WSTOPPED | WEXITED : WEXITED;
      waitid(P_PID, job_->pid(rank), &change, awaited | WNOWAIT);
    }
  });
}

void Scenario::kill(const std::vector<Rank>& ranks) { signal_and_wait(ranks, SIGKILL); }

void Scenario::stop(const std::vector<Rank>& ranks) { signal_and_wait(ranks, SIGSTOP); }

void Scenario::cut(const std::vector<Rank>& from, const std::vector<Rank>& to) {
  inject([&] { job_->cut(from, to); });
}

void Scenario::cut_both_ways(const std::vector<Rank>& some, const std::vector<Rank>& others) {
  inject([&] { job_->cut_both_ways(some, others); });
}

void Scenario::reset_connections(Rank rank) {
  inject([&] { run_on(rank, {"ss", "--kill", "--tcp", "state", "established"}); });
}

void Scenario::resume(Rank rank) {
  running_.insert(rank);
  job_->signal(rank, SIGCONT);
}

void Scenario::restart(Rank rank, const launch::Environment& environment) {
  running_.insert(rank);
  job_->start(rank, this_test(), environment);
}

std::string Scenario::run_on(Rank rank, const launch::Command& command) {
  return launch::run_command(job_->on_rank(rank, command));
}

}  // namespace landfall::test
