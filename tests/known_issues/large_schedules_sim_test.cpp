// The large schedules that journal/large-schedules.md traces. Each may break only the rules of time
// and of sockets. Any other broken rule is a wrong answer, and fails the test.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/run.hpp"

namespace landfall::sim {
namespace {

class HeavyRushOfDials : public testing::TestWithParam<std::uint64_t> {};

TEST_P(HeavyRushOfDials, LosesNoHealthyPeerDelaysNoErrorAndSettles) {
  const test::KnownIssue issue("(healthy_pair|error_deadline|settles): ");
  for (const Violation& violation : run_schedule(GetParam(), nullptr, Scale::large).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

INSTANTIATE_TEST_SUITE_P(Heavy, HeavyRushOfDials,
                         testing::Values(7023, 7040, 7069, 7114, 7125, 7132, 7134, 7136, 7167,
                                         7194));

}  // namespace
}  // namespace landfall::sim
