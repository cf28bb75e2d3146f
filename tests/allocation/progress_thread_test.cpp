#include "net/progress_thread.hpp"

#include <csignal>
#include <thread>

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

constexpr std::size_t tile_bytes = 8 << 20;

void send_a_tile_without_memory_for_good() {
  Nodes nodes(2);
  fail_allocations_on("lf-control");
  const auto received = receive(nodes[1], 0, 1, tile_bytes);
  send(nodes[0], 1, 1, pattern(tile_bytes)).wait();
}

TEST_F(ProgressThreadDeathTest, AShortageThatNothingRelievesEndsTheProcess) {
  EXPECT_EXIT(send_a_tile_without_memory_for_good(), aborted_, "bad_alloc");
}

/// The program's first handler names a second, as one does that has spent its reserve.
void run_short_under_the_programs_own_handlers() {
  static std::atomic<int> firsts = 0;
  static std::atomic<int> seconds = 0;
  std::set_new_handler([] {
    ++firsts;
    std::set_new_handler([] {
      ++seconds;
      throw std::bad_alloc();
    });
  });
  Nodes nodes(2);
  const auto allocate = [] { operator delete(operator new(1)); };
  fail_allocation(0, allocate);
  fail_allocation(0, allocate);
  if (firsts != 1 || seconds != 1) std::_Exit(1);

  fail_allocations_on("lf-control");
  const auto received = receive(nodes[1], 0, 1, tile_bytes);
  const auto sent = send(nodes[0], 1, 1, pattern(tile_bytes));
  eventually([] { return seconds > 10; });
  fail_allocations_on(nullptr);
  std::_Exit(received.holds(tile_bytes) && sent.wait().ok() ? 0 : 2);
}

TEST_F(ProgressThreadDeathTest, AShortageForAMomentCostsOnlyTimeUnderTheProgramsOwnNewHandler) {
  EXPECT_EXIT(run_short_under_the_programs_own_handlers(), testing::ExitedWithCode(0), "");
}

/// The handler calls the one that it found, and is then taken away again.
void run_short_under_a_later_handler() {
  static std::atomic<int> calls = 0;
  static std::atomic<std::new_handler> found = nullptr;
  Nodes nodes(2);
  found = std::set_new_handler([] {
    if (++calls > 1) throw std::bad_alloc();
    found.load()();
  });
  // A turn that is under way has looked already. The second of these is in a later one.
  for (int turn = 0; turn < 2; ++turn) inspect(nodes[0]);
  fail_allocations_on("lf-control");
  const auto received = receive(nodes[1], 0, 1, tile_bytes);
  const auto sent = send(nodes[0], 1, 1, pattern(tile_bytes));
  eventually([] { return calls > 10; });
  fail_allocations_on(nullptr);
  if (!received.holds(tile_bytes) || !sent.wait().ok()) std::_Exit(1);
  std::set_new_handler(found);
  const int before = calls;
  fail_allocation(0, [] { operator delete(operator new(1)); });
  std::_Exit(calls == before ? 0 : 2);
}

TEST_F(ProgressThreadDeathTest, AShortageCostsOnlyTimeUnderANewHandlerThatIsSetAfterJoining) {
  EXPECT_EXIT(run_short_under_a_later_handler(), testing::ExitedWithCode(0), "");
}

TEST(ShortOfMemory, ForAMomentOnAProgressThreadCostsOnlyTime) {
  Nodes nodes(2);
  for (const char* const thread : {"lf-control", "lf-mover", "lf-health"}) {
    fail_allocations_on(thread);
    const auto received = receive(nodes[1], 0, 1, tile_bytes);
    const auto sent = send(nodes[0], 1, 1, pattern(tile_bytes));
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    fail_allocations_on(nullptr);
    EXPECT_TRUE(received.holds(tile_bytes));
    EXPECT_THAT(sent.wait(), Succeeded());
  }
}

TEST(ShortOfMemory, OnAWorkerSparesLogLinesErrorsAndSnapshots) {
  Nodes nodes(2, [](Options& options) { options.warn_after = std::chrono::milliseconds(1); });
  std::atomic<int> ended = 0;
  fail_allocations_on("lf-worker");
  const OperationId id = nodes[0].receive(1, 1, {}, [&](const Completion&) { ++ended; });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  nodes[0].cancel(id);
  nodes[0].inspect([&](const Snapshot&) { ++ended; });
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  fail_allocations_on(nullptr);
  EXPECT_TRUE(eventually([&] { return ended == 2; }, patience));
}

}  // namespace
}  // namespace landfall::test
