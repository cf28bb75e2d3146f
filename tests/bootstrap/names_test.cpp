// A job's name is its id or folder and its stage. It is used once.

#include "landfall/status.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using bootstrap::join;

Options in_stage(const std::string& stage, Options options) {
  options.stage = stage;
  return options;
}

std::vector<Membership> join_both(Options options) {
  std::vector<Joining> joinings;
  for (options.rank = 0; options.rank < 2; ++options.rank)
    joinings.push_back(start_joining(options));
  return expect_one_job(joinings);
}

/// One program is run twice by hand, and the second run starts while the first is ending.
TEST(NextRun, ByHandWithTheSameIdDoesNotJoinTheOneBefore) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  EXPECT_THAT([&] { join(job.files.by_hosts(1, 2)); }, FailsSaying("12.0", "has been used"));
  EXPECT_EQ(inspect(*job.nodes[0]).peers[1].generation, 0);
}

TEST(NextRun, OnAHostWithoutTheMarkIsRefusedByTheRunningJob) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  const FreshHost elsewhere;
  EXPECT_THAT([&] { join(job.files.by_hosts(1, 2)); }, FailsSaying("has been used"));
  EXPECT_EQ(inspect(*job.nodes[0]).peers[1].generation, 0);
}

TEST(NextProgram, WaitsForTheOneBeforeBeyondThePeerTimeout) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options hasty = in_stage("next", job.files.by_hosts(1, 2));
  hasty.peer_timeout = 100ms;
  hasty.join_timeout = 3s;
  EXPECT_THAT([&] { job.start(hasty).get(); },
              FailsSaying("waited 3 s", "missing: rank 0", "in another stage"));

  auto next = job.start(in_stage("next", job.files.by_hosts(1, 2)));
  ASSERT_EQ(next.wait_for(300ms), std::future_status::timeout);
  job.nodes[0].reset();
  const Node root = job.start_anew(in_stage("next", job.files.by_hosts(0, 2))).get();
  EXPECT_EQ(next.get().generation(), 0);
  EXPECT_EQ(job.start(in_stage("next", job.files.by_hosts(1, 2))).get().generation(), 1);
}

TEST(Names, AreUsedOnceButAFolderOrIdServesManyStages) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=2\n");
  for (const Options& options : {files.by_folder(1, 2), files.by_hosts(1, 2)}) {
    for (const std::string& stage : {std::string(), std::string("../a\n"), std::string(999, 'b')}) {
      join_both(in_stage(stage, options));
      EXPECT_THAT([&] { join(in_stage(stage, options)); },
                  FailsSaying("has been used already", "LANDFALL_STAGE"));
    }
  }
}

TEST(Names, OfHostsNeedAnId) {
  const JobFiles files;
  files.write_hosts("localhost slots=2\n");
  Options options = files.by_hosts(0, 2);
  options.job_id.clear();
  EXPECT_THAT([&] { join(options); }, FailsSaying("needs LANDFALL_JOB_ID"));
}

TEST(Names, AreNotUsedUpByAJoinThatTimedOut) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=2\n");
  for (const Options& options : {files.by_folder(0, 2), files.by_hosts(0, 2)}) {
    Options hasty = options;
    hasty.join_timeout = 100ms;
    EXPECT_THAT([&] { join(hasty); }, FailsSaying("missing: rank 1"));
    join_both(options);
  }
}

TEST(Names, NeedNoStageInAJobOfOne) { EXPECT_NO_THROW(join({.stage = std::nullopt})); }

TEST(Status, FindsEachRankOfAFolderInItsLatestStage) {
  const JobFiles files;
  ThreadPool pool(1, WorkerClass::normal);
  for (const char* stage : {"first", "second", ""}) {
    const Node node = Node::join(in_stage(stage, files.by_folder(0, 1)), pool);
    EXPECT_EQ(ask_status(files.by_folder(0, 1), patience).at(0).state, RankStatus::State::running);
  }
}

}  // namespace
}  // namespace landfall::test
