#include <sched.h>
#include <sys/eventfd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "os/descriptor.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

/// A thread takes its name last, once it has its policy.
pid_t await_thread_named(const std::string& wanted) {
  for (;; std::this_thread::yield()) {
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == wanted) return std::stoi(task.path().filename());
    }
  }
}

TEST(ProgressThreads, KeepThePolicyThatTheJobWasStartedWith) {
  const std::jthread own_thread([] {
    const sched_param no_priority{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_BATCH, &no_priority), 0);
    const Nodes nodes{1};
    EXPECT_EQ(sched_getscheduler(await_thread_named("lf-control")), SCHED_BATCH);
    EXPECT_EQ(sched_getscheduler(await_thread_named("lf-mover")), SCHED_BATCH);
  });
}

TEST(DescriptorTable, GrowsAheadOfTheDials) {
  const auto table_size = [] {
    std::ifstream status("/proc/self/status");
    std::string word;
    while (status >> word && word != "FDSize:") {
    }
    status >> word;
    return std::stoul(word);
  };
  const os::Descriptor lowest(eventfd(0, 0));
  os::grow_descriptor_table(300);
  EXPECT_GT(table_size(), lowest.get() + 300);
}

}  // namespace
}  // namespace landfall::test
