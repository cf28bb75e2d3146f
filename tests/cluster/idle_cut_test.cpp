// A cut that nothing waits on loses nobody, however long it is.

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// The parameter is the length of the cut, in ms.
using IdleCut = testing::TestWithParam<int>;

INSTANTIATE_TEST_SUITE_P(, IdleCut, testing::Values(7100, 7300), testing::PrintToStringParamName());

TEST_P(IdleCut, FailsNothingThatIsPostedAfterItHasHealed) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    const auto pass_a_tile = [&] {
      return node.rank() == 0 ? send(node, 1, tag, pattern(mib)) : receive(node, 0, tag, mib);
    };
    if (node.rank() == 2) job.linger("idle");
    EXPECT_THAT(pass_a_tile().wait(), Succeeded());
    job.mark("idle");
    job.await("healed");
    EXPECT_THAT(pass_a_tile().wait(), Succeeded());
    if (HasFailure()) throw std::runtime_error("it failed before it would be killed");
    job.linger("checked");
  });
  job.await("idle", 3);
  job.cut_both_ways({0}, {1});
  std::this_thread::sleep_for(std::chrono::milliseconds(GetParam()));
  job.processes().heal({0}, {1});
  job.processes().heal({1}, {0});
  job.mark("healed");
  job.await("checked", 2);
  job.kill({0, 1, 2});
}

}  // namespace
}  // namespace landfall::test
