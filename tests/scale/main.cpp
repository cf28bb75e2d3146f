// Measures a keeper under one process that plays all the hosts of a large job, over loopback.

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "bootstrap/join/joiner.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "launch/process/system.hpp"
#include "membership/keeper.hpp"
#include "membership/keeper_line.hpp"
#include "tests/membership/scale/virtual_time.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using membership::Line;

double seconds(Clock::duration time) { return std::chrono::duration<double>(time).count(); }

/// Gives each of the crowd's ranks a real line.
class Lines {
 public:
  Lines(Crowd& crowd, const Options& job, std::uint16_t port) : crowd_(crowd) {
    bootstrap::RpcLoop rpc(membership::secret_of(job));
    for (Rank rank = 0; rank < crowd.job().size(); ++rank) {
      rpc.call({{bootstrap::loopback_address, port}}, {{.purpose = wire::Purpose::log}},
               bootstrap::call_timeout, std::bind_front(&Lines::hold, this));
      if (rank % 256 == 255) rpc.finish_calls();
    }
    rpc.finish_calls();
  }

  void play_until(const std::function<bool()>& is_done) {
    for (const auto deadline = Clock::now() + 1min; !is_done();) {
      if (Clock::now() > deadline) throw std::runtime_error("the keeper has not decided in time");
      for (Rank rank = 0; rank < lines_.size(); ++rank) report_if_due(rank);
      for (const auto end = Clock::now() + 10ms; Clock::now() < end;) take_replies();
    }
  }

 private:
  void hold(const bootstrap::Outcome& call) {
    const auto welcome = wire::unpack<membership::Welcome>(call.message.report);
    if (!welcome) throw std::runtime_error(call.problem);
    if (!welcome->is_lasting) throw std::runtime_error("raise `ulimit -Hn`");
    epoll_event interest{.events = EPOLLIN, .data = {.u64 = lines_.size()}};
    ::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, call.socket->get(), &interest);
    lines_.emplace_back(std::move(*call.socket));
  }

  void report_if_due(Rank rank) {
    if (crowd_.is_due(rank, Clock::now()))
      lines_[rank].send(membership::Request(crowd_.report_of(rank, Clock::now())));
  }

  void take_replies() {
    std::array<epoll_event, 256> events{};
    const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), 2);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const auto rank = static_cast<Rank>(event.data.u64);
      while (const auto reply = lines_[rank].receive<membership::Reply>()) {
        crowd_.take(rank, *reply, Clock::now());
        if (!lines_[rank].has_input()) break;
      }
      if (!lines_[rank].is_open()) throw std::runtime_error("the keeper has dropped a line");
      report_if_due(rank);
    }
  }

  Crowd& crowd_;
  os::Descriptor poller_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<Line> lines_;
};

/// Prints how long a step has taken, and what share of a core the keeper had meanwhile.
void measure(const char* name, pid_t keeper, const std::function<void()>& step) {
  const auto cpu_time = [keeper] {
    clockid_t clock{};
    timespec time{};
    ::clock_getcpuclockid(keeper, &clock);
    ::clock_gettime(clock, &time);
    return seconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
  };
  const double cpu_before = cpu_time();
  const Clock::time_point began = Clock::now();
  step();
  const double took = seconds(Clock::now() - began);
  fmt::print("{:<32}{:6.2f} s, {:.2f} cores\n", name, took, (cpu_time() - cpu_before) / took);
}

void load_a_keeper(Rank size, Crowd::Fault fault, int steady_seconds) {
  const TemporaryFolder folder;
  Options job{.secret_file = folder.path() / "key", .job_id = "crowd", .interface = "lo"};
  std::ofstream(job.secret_file) << "a secret that is long enough";
  std::filesystem::permissions(job.secret_file, std::filesystem::perms::owner_read);
  auto keeper = std::make_unique<membership::Keeper>(job, membership::storage_for_keeper(job));
  job.keeper = keeper->address();
  const std::uint16_t port = keeper->port();
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (;;) keeper->take_turn();
  }
  keeper.reset();

  // Nothing answers the keeper's own calls, as if every host were silent.
  const os::Descriptor deaf = bootstrap::listen_in_range(bootstrap::loopback_address, 0, 0, 0);
  Crowd crowd(size, fault, bootstrap::local_endpoint(deaf));
  membership::storage_of(job)->offer(0, crowd.founding());
  std::optional<Lines> lines;
  measure("Dialling, and the first view", child,
          [&] { lines.emplace(crowd, job, port).play_until([&] { return crowd.is_in_view(1); }); });
  for (const bool commits : {false, true}) {
    measure(commits ? "A commit in each second" : "Idle", child, [&] {
      for (int second = 0; second < steady_seconds; ++second) {
        if (commits) crowd.commit();
        lines->play_until([end = Clock::now() + 1s] { return Clock::now() >= end; });
      }
    });
  }
  measure("From the fault to the retirement", child, [&] {
    crowd.begin_fault(Clock::now());
    lines->play_until([&] { return crowd.job().changes() > 0; });
  });
  measure("From there to the next view", child,
          [&] { lines->play_until([&] { return crowd.is_in_view(2); }); });
  if (crowd.job().vacancies().size() != crowd.victims().ranks().size())
    throw std::runtime_error("the keeper has retired healthy ranks");
  rusage usage{};
  ::kill(child, SIGKILL);
  ::wait4(child, nullptr, 0, &usage);
  fmt::print("{:<32}{:6} MiB\n", "The keeper's peak memory", usage.ru_maxrss / 1024);
}

}  // namespace
}  // namespace landfall::test

int main(int argc, char** argv) try {
  using namespace landfall::test;
  using enum Crowd::Fault;
  landfall::Rank size = 16384;
  Crowd::Fault fault = silent_host;
  int steady_seconds = 5;
  const std::map<std::string, Crowd::Fault> faults{{"silent-host", silent_host},
                                                   {"silent-quarter", silent_quarter},
                                                   {"audible-quarter", audible_quarter}};
  CLI::App app("Measures a keeper under one process that plays the hosts of a large job");
  app.add_option("--hosts", size)->check(CLI::Range(4, 1 << 20));
  app.add_option("--fault", fault)->transform(CLI::CheckedTransformer(faults));
  app.add_option("--seconds", steady_seconds, "Of each steady load")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  landfall::launch::raise_descriptor_limit();
  load_a_keeper(size, fault, steady_seconds);
  Crowd crowd(size, fault);
  fmt::print("{:<32}{:6.1f} ms\n", "The longest decision",
             1000 * seconds(recover_in_virtual_time(crowd).longest_decision));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "keeper-scale: %s\n", error.what());
  return 1;
}
