// A rank that runs only now and then still gets its messages, and its errors.

#include <csignal>
#include <fstream>
#include <thread>

#include "os/affinity.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(ShortTurns, CompleteReceivesAfterAnotherRankHasDied) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 2) job.linger("ready");
    job.mark("ready");
    job.await("lapsed");
    const Clock::time_point began = Clock::now();
    for (int round = 0; round < 3; ++round) trade(node, 1 - node.rank(), records, round);
    EXPECT_LT(Clock::now() - began, 10s);
    job.mark("traded");
  });
  job.await("ready", 3);
  job.kill(2);
  for (int turn = 0; turn < 25 && job.count("traded") < 2; ++turn) {
    if (turn == 8) job.mark("lapsed");
    job.processes().signal(0, SIGSTOP);
    std::this_thread::sleep_for(900ms);
    job.processes().signal(0, SIGCONT);
    std::this_thread::sleep_for(100ms);
  }
}

/// A control group of the test's own, with so much CPU time in each 100 ms.
class Quota {
 public:
  explicit Quota(int quota_us) {
    std::error_code error;
    const bool is_unified = std::filesystem::exists("/sys/fs/cgroup/cgroup.controllers");
    folder_ = std::filesystem::path(is_unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu") /
              ("landfall-test-" + std::to_string(getpid()));
    is_set_ = create_directory(folder_, error) &&
              write(is_unified ? "cpu.max" : "cpu.cfs_quota_us", quota_us);
  }
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota() { rmdir(folder_.c_str()); }

  [[nodiscard]] bool is_set() const { return is_set_; }
  [[nodiscard]] bool add(pid_t process) const { return write("cgroup.procs", process); }

 private:
  [[nodiscard]] bool write(const char* file, int number) const {
    return static_cast<bool>(std::ofstream(folder_ / file) << number << std::flush);
  }

  std::filesystem::path folder_;
  bool is_set_ = false;
};

TEST(ShortTurns, UnderACpuQuotaReportAStoppedPeerInTime) {
  std::optional<Quota> quota;
  Scenario job({.ranks = 2});
  job.prepare([&] { quota.emplace(50'000); });
  if (quota && !quota->is_set()) GTEST_SKIP() << "needs a control group of its own";
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const auto received = receive(node, 1, never_sent, 0);
    std::vector<std::jthread> busy(32);
    for (std::jthread& each : busy) {
      each = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
        }
      });
    }
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(received));
  });
  job.await("ready", 2);
  EXPECT_TRUE(quota->add(job.processes().pid(0)));
  std::this_thread::sleep_for(3s);
  job.stop(1);
}

}  // namespace
}  // namespace landfall::test
