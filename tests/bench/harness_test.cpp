#include <pthread.h>

#include <algorithm>
#include <future>
#include <numeric>
#include <stdexcept>

#include <gtest/gtest.h>

#include "bench/harness/figures.hpp"
#include "bench/harness/payload.hpp"
#include "bench/harness/usage.hpp"

namespace landfall::bench {
namespace {

constexpr Rank sender = 3;

TEST(BenchPercentiles, AreByNearestRank) {
  std::vector<double> samples(2000);
  std::iota(samples.rbegin(), samples.rend(), 1);
  EXPECT_EQ(percentiles(samples),
            (Figures{{"p50", 1000}, {"p99", 1980}, {"p999", 1998}, {"max", 2000}}));
  EXPECT_EQ(percentiles({7})["p50"], 7);
  EXPECT_TRUE(percentiles({}).is_null());
}

TEST(BenchPayload, PassesOnceAndNotWhenLeftOver) {
  const Buffers buffers(2, 10'000);
  buffers.fill(sender);
  std::ignore = buffers.stamped({.slot = 1, .sequence = 42});
  EXPECT_EQ(verify(buffers[1], sender).sequence, 42);
  EXPECT_THROW(verify(buffers[1], sender), std::runtime_error);
}

TEST(BenchPayload, FailsWithOneWrongBitOrAnotherSender) {
  const Buffers buffers(2, 10'000);
  buffers.fill(sender);
  buffers[0].back() ^= std::byte{1};
  EXPECT_THROW(verify(buffers[0], sender), std::runtime_error);
  EXPECT_THROW(verify(buffers[1], sender + 1), std::runtime_error);
}

TEST(BenchUsage, CountsEveryKindOfProgressThreadAndNoWorker) {
  constexpr double work_seconds = 0.05;
  const auto progress_of = [](const char* name) {
    return std::async(std::launch::async,
                      [name] {
                        pthread_setname_np(pthread_self(), name);
                        const Usage before = Usage::so_far();
                        const double end = cpu_seconds(CLOCK_THREAD_CPUTIME_ID) + work_seconds;
                        while (cpu_seconds(CLOCK_THREAD_CPUTIME_ID) < end) {
                        }
                        return (Usage::so_far() - before).progress;
                      })
        .get();
  };
  for (const char* name : {"lf-control", "lf-mover", "lf-health"}) {
    EXPECT_GT(progress_of(name), work_seconds / 2) << name;
  }
  EXPECT_LT(progress_of("lf-worker"), work_seconds / 2);
}

}  // namespace
}  // namespace landfall::bench
