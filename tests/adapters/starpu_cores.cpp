#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <vector>

#include "landfall/adapters/starpu.hpp"

namespace {
std::atomic<int> yields{0};
std::atomic<bool> is_core_taken{false};
}  // namespace

extern "C" int sched_yield() noexcept {
  ++yields;
  if (is_core_taken) usleep(31'000);
  return static_cast<int>(syscall(SYS_sched_yield));
}

namespace landfall {
namespace {

using namespace std::chrono_literals;

std::vector<unsigned> this_threads_cores() { return Options().worker_cores(); }

TEST(StarPu, StartsNoWorkerOnAReservedCore) {
  std::vector<unsigned> all = this_threads_cores();
  all.resize(std::min<std::size_t>(all.size(), 4));
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  const OnCores as_a_launcher_does(all);
  const Options options{.reserved_cores = 1};
  ASSERT_EQ(starpu::init(options), 0);
  EXPECT_EQ(this_threads_cores(), all);
  EXPECT_GE(starpu_cpu_worker_get_count(), 1U);
  EXPECT_LT(starpu_cpu_worker_get_count(), all.size());
  starpu_execute_on_each_worker(
      [](void* reserved) {
        EXPECT_THAT(this_threads_cores(),
                    testing::Each(testing::Ne(*static_cast<unsigned*>(reserved))));
      },
      &all.back(), STARPU_CPU);
  starpu_shutdown();
}

TEST(StarPu, IdleWorkersYieldTheirCoresFromEachStartOn) {
  const starpu::Queue queue;
  for (int start = 0; start < 2; ++start) {
    starpu_conf configuration;
    starpu_conf_init(&configuration);
    configuration.ncpus = 1;
    ASSERT_EQ(starpu_init(&configuration), 0);
    yields = 0;
    for (const auto end = Clock::now() + std::chrono::seconds(30);
         yields < 100 && Clock::now() < end;)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    EXPECT_GE(yields, 100);
    starpu_shutdown();
  }
}

/// How often a worker yields in 10 s, if each yield takes `away` and is followed by `between`.
int count_yields(std::chrono::milliseconds away, std::chrono::microseconds between) {
  starpu::detail::YieldLimit limit;
  int count = 0;
  for (Clock::time_point now; now < Clock::time_point(10s); now += between) {
    if (!limit.allows(now)) continue;
    limit.note_yield(now, now + away);
    now += away;
    ++count;
  }
  return count;
}

TEST(StarPu, AnIdleWorkerSeldomYieldsToABusyThread) {
  constexpr int until_it_notices = 31;
  EXPECT_LE(count_yields(1ms, 10us), until_it_notices + 100);

  yields = 0;
  is_core_taken = true;
  for (const auto end = Clock::now() + 250ms; Clock::now() < end;)
    starpu::detail::give_way(nullptr);
  is_core_taken = false;
  EXPECT_LE(yields, 3);
}

TEST(StarPu, AnIdleWorkerGoesOnYieldingToAThreadThatMostlySleeps) {
  EXPECT_EQ(count_yields(2ms, 3ms), 2000);
}

}  // namespace
}  // namespace landfall
