// Ranks that are started by hand with a list of hosts have only the network to go by.

#include "tests/cluster/partitions.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(OldIncarnation, IsRejectedWhenEachSideOfAPartitionReplacesTheOther) {
  const bool was_taken = partitions::replace_each_side_from_the_other(partitions::by_hosts);
  const KnownIssue issue("the old process's message");
  EXPECT_FALSE(was_taken) << "it took the old process's message";
}

TEST(OldIncarnation, IsRejectedByARankThatStoppedInACompletionBehindAFirewallThatRefuses) {
  const bool was_taken = partitions::replace_beside_a_firewall(partitions::by_hosts);
  const KnownIssue issue("after the join");
  EXPECT_FALSE(was_taken) << "it completed a receive after the join";
}

}  // namespace
}  // namespace landfall::test
