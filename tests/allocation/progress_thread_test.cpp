#include "net/progress_thread.hpp"

#include <csignal>

#include "tests/allocation/failing_allocator.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

class ProgressThreadDeathTest : public testing::Test {
 protected:
  ProgressThreadDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  const testing::KilledBySignal aborted_{SIGABRT};
};

/// A host's terminate handler need not print the cause, or even end the process.
void throw_on(protocol::LoopIndex loop, auto exception) {
  std::set_terminate([] { std::_Exit(0); });
  net::start_progress_thread(loop, {}, [exception] {
    throw decltype(exception)(exception);
  }).join();
}

TEST_F(ProgressThreadDeathTest, AnExceptionAbortsAndNamesTheThreadAndTheCause) {
  EXPECT_EXIT(throw_on(protocol::control_loop, std::runtime_error("epoll broke")), aborted_,
              "landfall: .*lf-control.*epoll broke");
  EXPECT_EXIT(throw_on(1, std::bad_alloc()), aborted_, "landfall: .*lf-mover.*out of memory");
  EXPECT_EXIT(throw_on(1, 42), aborted_, "landfall: .*lf-mover.*unknown type");
}

void send_a_tile_without_memory_on(const char* thread_name) {
  Nodes nodes(2);
  constexpr std::size_t size = 8 << 20;
  fail_allocations_on(thread_name);
  const auto received = receive(nodes[1], 0, 1, size);
  send(nodes[0], 1, 1, pattern(size)).wait();
}

TEST_F(ProgressThreadDeathTest, RunningOutOfMemoryEndsTheProcess) {
  EXPECT_EXIT(send_a_tile_without_memory_on("lf-control"), aborted_, "bad_alloc");
}

}  // namespace
}  // namespace landfall::test
