// Ranks that are started by hand with a list of hosts have only the network to go by.

#include <fmt/format.h>

#include <fstream>

#include "tests/cluster/partitions.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Process N has the address 198.18.0.N+1, and lists itself there.
Options by_hosts(Rank process, Options options) {
  std::filesystem::create_directories(options.job_dir);
  options.secret_file = fmt::format("{}/key-{}", options.job_dir, process);
  std::ofstream(options.secret_file) << "the secret of a test job";
  std::filesystem::permissions(options.secret_file, std::filesystem::perms::owner_read |
                                                        std::filesystem::perms::owner_write);
  options.job_dir.clear();
  for (Rank rank = 0; rank < options.size; ++rank)
    options.host_list += fmt::format("198.18.0.{}\n", 1 + (rank == options.rank ? process : rank));
  return options;
}

TEST(OldIncarnation, IsRejectedWhenEachSideOfAPartitionReplacesTheOther) {
  const bool was_taken = partitions::replace_each_side_from_the_other(by_hosts);
  const KnownIssue issue("the old process's message");
  EXPECT_FALSE(was_taken) << "it took the old process's message";
}

TEST(OldIncarnation, IsRejectedByARankThatStoppedInACompletionBehindAFirewallThatRefuses) {
  const bool was_taken = partitions::replace_beside_a_firewall(by_hosts);
  const KnownIssue issue("after the join");
  EXPECT_FALSE(was_taken) << "it completed a receive after the join";
}

}  // namespace
}  // namespace landfall::test
