// Busy is not dead, however many ranks share a core.

#include "os/affinity.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(HeavyCrowdedCore, LosesNobodyAsAllPairsTalk) {
  SKIP_UNLESS_MACHINE_HAS(1, 8);
  constexpr Rank ranks = 400;
  static const Bytes record(4 * kib);
  Scenario job({.ranks = ranks, .patience = 250s});
  job.start([&](Node& node) {
    const Tally tally(2 * ranks);
    std::vector<Bytes> inbox(ranks, record);
    for (const Rank peer : ranks_between(0, ranks)) node.receive(peer, tag, inbox[peer], tally);
    job.mark("posted");
    job.await("crowded");
    for (const Rank peer : ranks_between(0, ranks)) node.send(peer, tag, record, tally);
    {
      const KnownIssue issue("peer_lost");
      EXPECT_TRUE(tally.all_succeed());
    }
    job.linger("checked");
  });
  job.await("posted", ranks);
  const std::string core = std::to_string(os::allowed_cores().back());
  for (const Rank rank : ranks_between(0, ranks)) {
    launch::run_command({"taskset", "-acp", core, std::to_string(job.processes().pid(rank))});
  }
  job.mark("crowded");
  job.await("checked", ranks);
  job.kill(ranks_between(0, ranks));
}

/// A rank of so small a job costs less, so it takes more on a core to fail as 4,096 on 32 cores do.
TEST(HeavyCrowdedCore, LosesNobodyAsRanksStartAndAwaitEachOther) {
  SKIP_UNLESS_MACHINE_HAS(1, 8);
  const std::string output = launch::run_command(
      {"taskset", "-c", std::to_string(os::allowed_cores().back()), "sh", "-c",
       R"("$0" bench start --case 1000 --senders 299 2>&1 || true)", LANDFALL_COMMAND});
  const KnownIssue issue("lost rank .*no answer for");
  EXPECT_THAT(output, testing::HasSubstr("job_seconds"));
}

}  // namespace
}  // namespace landfall::test
