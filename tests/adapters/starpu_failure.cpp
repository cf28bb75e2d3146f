// No task runs on the block of a failed receive, unless the program has asked for that.

#include <gtest/gtest.h>

#include <cstdio>

#include "landfall/adapters/starpu.hpp"
#include "landfall/landfall.hpp"

namespace landfall {
namespace {

using starpu::AfterFailure;

constexpr int task_has_run = 7;

void fail_a_receive_before_a_task(auto... last_arguments) {
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  ASSERT_EQ(starpu_init(nullptr), 0);
  starpu_data_handle_t handle = nullptr;
  starpu_variable_data_register(&handle, -1, 0, sizeof(int));
  starpu::receive(node, 0, 0, handle, last_arguments...);
  starpu_codelet codelet{};
  codelet.cpu_funcs[0] = [](void**, void*) { _exit(task_has_run); };
  codelet.nbuffers = 1;
  codelet.modes[0] = STARPU_R;
  starpu_task_insert(&codelet, STARPU_R, handle, 0);
  node.revoke("no block will come");
  starpu_task_wait_for_all();
}

void hear(const Completion& /*done*/) { std::fputs("heard\n", stderr); }

TEST(StarPuDeathTest, NoTaskRunsOnTheBlockOfAFailedReceive) {
  const testing::KilledBySignal aborted(SIGABRT);
  EXPECT_EXIT(fail_a_receive_before_a_task(), aborted, "no block will come");
  EXPECT_EXIT(fail_a_receive_before_a_task(hear), aborted, "heard.*no block will come");
  EXPECT_EXIT(
      fail_a_receive_before_a_task(std::function<void(Completion)>(), 0, AfterFailure::run_tasks),
      aborted, "no block will come");
}

TEST(StarPuDeathTest, ACallbackMayTakeChargeOfTheTasks) {
  EXPECT_EXIT(fail_a_receive_before_a_task(hear, 0, AfterFailure::run_tasks),
              testing::ExitedWithCode(task_has_run), "heard");
}

}  // namespace
}  // namespace landfall
