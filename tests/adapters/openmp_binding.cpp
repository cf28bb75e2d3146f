// Run with OMP_PLACES=threads, which binds the main thread to one core before `main` begins.

#include <gtest/gtest.h>
#include <omp.h>
#include <sched.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "landfall/landfall.hpp"

namespace landfall {
namespace {

int count_cores_of(pid_t thread) {
  cpu_set_t cores;
  EXPECT_EQ(sched_getaffinity(thread, sizeof cores, &cores), 0);
  return CPU_COUNT(&cores);
}

/// A thread takes its name only once it has its cores.
std::multimap<std::string, pid_t> await_named_threads(std::size_t movers) {
  for (;; std::this_thread::yield()) {
    std::multimap<std::string, pid_t> threads;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name.starts_with("lf-")) threads.emplace(name, std::stoi(task.path().filename()));
    }
    if (threads.count("lf-mover") >= movers && threads.contains("lf-control") &&
        threads.contains("lf-health") && threads.contains("lf-worker")) {
      return threads;
    }
  }
}

TEST(OpenMpBinding, LandfallsThreadsHaveAllOfTheRanksCores) {
  const int places = omp_get_num_places();
  if (places < 2) GTEST_SKIP() << "there is only one core";
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  for (const auto& [name, thread] : await_named_threads(std::min(places, 4) - 1)) {
    EXPECT_EQ(count_cores_of(thread), places) << name;
  }
  EXPECT_EQ(count_cores_of(0), 1);
}

}  // namespace
}  // namespace landfall
