// Large schedules that still fail; journal/large-schedules.md traces the rushes of dials. Each may
// break only the rules that it names. Any other broken rule fails the test.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/run.hpp"

namespace landfall::sim {
namespace {

class HeavyRushOfDials : public testing::TestWithParam<std::uint64_t> {};

TEST_P(HeavyRushOfDials, LosesNoHealthyPeerDelaysNoErrorAndSettles) {
  const test::KnownIssue issue("(error_deadline|settles): ");
  for (const Violation& violation : run_schedule(GetParam(), nullptr, Scale::large).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

INSTANTIATE_TEST_SUITE_P(Heavy, HeavyRushOfDials, testing::Values(7040, 7114, 7136));

}  // namespace
}  // namespace landfall::sim
