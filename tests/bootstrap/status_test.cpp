#include "landfall/status.hpp"

#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"

namespace landfall::test {
namespace {

TEST(StatusByHosts, ShowsTheReplacementAndNotTheOldProcessThatHoldsThePort) {
  if (!isolate()) return;
  for (const Rank rank : {0, 2}) {
    HostsJob job(3);
    const Node replacement = job.start(job.files.by_hosts(rank, 3)).get();
    std::vector<std::uint32_t> generations(3);
    generations[rank] = 1;
    ASSERT_TRUE(learns(*job.nodes[1], generations));
    const RankStatus status = ask_status(job.files.by_hosts(0, 1), patience).at(rank);
    EXPECT_THAT(status.report, testing::HasSubstr(R"("generation":1,)")) << status.problem;
  }
}

TEST(StatusByHosts, FindsAJobOfOneRankInAFileWithMoreSlots) {
  if (!isolate()) return;
  const HostsJob job(1);
  job.files.write_hosts("localhost slots=4\n");
  const std::vector<RankStatus> ranks = ask_status(job.files.by_hosts(0, 1), patience);
  ASSERT_EQ(ranks.size(), 1);
  EXPECT_EQ(ranks[0].state, RankStatus::State::running) << ranks[0].problem;
}

}  // namespace
}  // namespace landfall::test
