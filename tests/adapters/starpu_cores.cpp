#include <gmock/gmock.h>

#include <vector>

#include "landfall/adapters/starpu.hpp"

namespace landfall {
namespace {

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

}  // namespace
}  // namespace landfall
