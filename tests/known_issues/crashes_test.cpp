// Each of these should give an error, and kills the process instead.

#include <cstdlib>
#include <new>
#include <thread>

#include "tests/allocation/failing_allocator.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Runs `work` in a process of its own, which must get to its end without a failure.
void expect_survival(const std::function<void()>& work) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((work(), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

TEST(OutOfMemory, OnAProgressThreadCostsOnlyTimeOrAnErrorUnderANewHandlerThatIsSetAfterJoining) {
  const KnownIssue issue("Terminated by signal 6.*bad_alloc");
  expect_survival([] {
    Nodes nodes(2);
    std::set_new_handler([] { throw std::bad_alloc(); });
    fail_allocations_on("lf-control");
    const std::array transfers{receive(nodes[1], 0, tag, 8 * mib),
                               send(nodes[0], 1, tag, pattern(8 * mib))};
    std::this_thread::sleep_for(1s);
    fail_allocations_on(nullptr);
    for (const Transfer& transfer : transfers) transfer.wait();
  });
}

}  // namespace
}  // namespace landfall::test
