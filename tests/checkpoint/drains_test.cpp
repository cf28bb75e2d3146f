// A planned departure loses no copy of a checkpoint, and a fault during one is an ordinary fault.
#include <future>

#include "checkpoint/handover.hpp"
#include "membership/log.hpp"
#include "tests/checkpoint/file_hook.hpp"
#include "tests/checkpoint/job.hpp"
#include "tests/views/views.hpp"

namespace landfall::test::saving {
namespace {

using membership::Plan;
using testing::ElementsAre;
using testing::Pair;

class Draining {
 public:
  explicit Draining(Rank size, const CheckpointOptions& options = {}) : job(size, options) {
    job.start_and_save(10);
  }

  /// Waits until some member has the notice.
  void give_notice(const std::vector<Rank>& ranks, Plan::Deadline deadline = Plan::Deadline::max(),
                   Plan::Step step = Plan::Step::due) {
    const Inbox<Completion> told;
    job.views.at(job.members.begin()->first).on_notice(told);
    log.plan(ranks, step, deadline);
    EXPECT_THAT(told.next(), Succeeded());
  }

  void expect_to_leave(const std::vector<Rank>& ranks) {
    for (const Rank rank : ranks) {
      EXPECT_THAT(std::vector{ask_for_view(job.nodes[rank]).next().error},
                  all_fail_with(ErrorCode::replaced, "as planned"));
      job.lose(rank);
    }
  }

  /// The leavers may have ended their sessions by the time that their saves end.
  void save_and_change(std::uint64_t step, bool to_folder = false) {
    using testing::AnyOf;
    EXPECT_THAT(job.save(step, to_folder),
                Each(Field(&Error::code,
                           AnyOf(ErrorCode::revoked, ErrorCode::peer_lost, ErrorCode::replaced))));
  }

  /// For a rank that has left, and missed a view.
  void bring_back_at_a_save(Rank rank, std::uint64_t step) {
    const Inbox<Completion> told;
    const View& view = job.views.at(job.members.begin()->first);
    view.on_notice(told);
    auto joining = std::async(std::launch::async, [&] { job.nodes.replace(rank); });
    EXPECT_THAT(told.next(), Succeeded());
    EXPECT_THAT(view.notice().coming, ElementsAre(rank));
    save_and_change(step);
    joining.get();
    job.make_member(rank);
  }

  [[nodiscard]] std::vector<Rank> members() const {
    return members_of(job.views.at(job.members.begin()->first));
  }

  Job job;
  membership::Log log{membership::storage_of({.job_dir = job.nodes.job_dir()})};
};

class DrainAndACrash : public testing::TestWithParam<Rank> {};
INSTANTIATE_TEST_SUITE_P(, DrainAndACrash, testing::Values(0, 2, 3, 5));

/// Ranks 1 and 4 keep each other's copies.
TEST_P(DrainAndACrash, TwoPartnersLeaveAndAnyOtherIsLostBeforeTheRestore) {
  Draining drain(6);
  drain.give_notice({1, 4});
  drain.save_and_change(11);
  drain.expect_to_leave({1, 4});
  drain.job.lose(GetParam());
  drain.job.expect_to_resume_from(11);
}

/// How many members have each part of the checkpoints in memory.
std::map<std::uint64_t, int> count_copies(Job& job) {
  std::map<std::uint64_t, int> counts;
  for (const auto& [rank, member] : job.members) {
    for (const auto& [name, parcel] : checkpoint::Handover::of(job.nodes[rank])->copies()->images())
      ++counts[name.part];
  }
  return counts;
}

TEST(Recoveries, LeaveTwoCopiesOfEachPart) {
  Job job(8, CheckpointOptions());
  job.start_and_save(10);
  for (Rank rank = 0; rank < 6; ++rank) {
    job.lose(rank);
    job.expect_to_resume_from(10);
    EXPECT_THAT(count_copies(job), ElementsAre(Pair(0, 2), Pair(1, 2), Pair(2, 2), Pair(3, 2)));
  }
}

/// Ranks 1 and 3 keep each other's copies.
TEST(Drain, CopiesALastingStateBeforeTheProgramHasNotice) {
  Draining drain(4);
  ASSERT_THAT(drain.job.save(10), all_succeed());
  drain.give_notice({1});
  EXPECT_THAT(count_copies(drain.job), ElementsAre(Pair(0, 2), Pair(1, 3), Pair(2, 2), Pair(3, 3)));
  drain.save_and_change(11);
  drain.expect_to_leave({1});
  drain.job.lose(3);
  drain.job.expect_to_resume_from(11);
}

/// Ranks 1 and 4 keep each other's copies.
TEST(Drain, KeepsItsCopiesThroughAFaultBeforeTheChange) {
  Draining drain(6);
  ASSERT_THAT(drain.job.save(10), all_succeed());
  drain.give_notice({1, 4});
  drain.job.replace(2);
  drain.job.expect_to_resume_from(10);
  for (const Rank rank : {1, 4}) drain.job.close_abruptly(rank);
  for (const Rank rank : {1, 4}) drain.job.lose(rank);
  drain.job.expect_to_resume_from(10);
}

TEST(Drain, CopiesNoStateAheadThatChangesAnyway) {
  Draining drain(4);
  ASSERT_THAT(drain.job.save(11), all_succeed());
  drain.give_notice({1});
  EXPECT_THAT(count_copies(drain.job), Each(Pair(testing::_, 2)));
}

TEST(Drain, GivesEveryMemberTheSameNotice) {
  Draining drain(4);
  EXPECT_FALSE(drain.job.views[0].notice());
  const Plan::Deadline deadline(std::chrono::seconds(2'000'000'000));
  drain.give_notice({3, 1}, deadline);
  for (const auto& [rank, view] : drain.job.views) {
    EXPECT_THAT(block_on([&own = view](Callback done) { own.on_notice(std::move(done)); }),
                Succeeded());
    EXPECT_EQ(view.notice(), (Notice{{1, 3}, {}, deadline}));
  }
}

TEST(Drain, TellsAListenerOfTheViewsEnd) {
  Draining drain(2);
  const Inbox<Completion> told;
  drain.job.views[0].on_notice(told);
  drain.job.views[1].channel().revoke("a test");
  EXPECT_EQ(told.next().error.code, ErrorCode::revoked);
}

TEST(Drain, IsWitnessedAndLetsSuccessorsIn) {
  Draining drain(4);
  drain.give_notice({0, 2});
  drain.save_and_change(11);
  drain.expect_to_leave({0, 2});
  drain.job.replace(0);
  drain.job.replace(2);
  drain.log.refresh();
  const membership::Job& logged = drain.log.jobs().back();
  EXPECT_TRUE(logged.has_left_as_planned(0) && logged.has_left_as_planned(2));
  EXPECT_TRUE(logged.unwitnessed().empty() && logged.plan().items().empty());
  drain.job.expect_to_resume_from(11);
  EXPECT_THAT(drain.members(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(drain.job.save(12), all_succeed());
}

/// How many may leave at a save that knows only of rank 1.
std::size_t allowed_by_rank_1(Draining& drain, bool skips_the_folder) {
  drain.log.refresh();
  const wire::Commit commit{.leaving = wire::RankSet(std::vector<Rank>{1}),
                            .skips_the_folder = skips_the_folder};
  return drain.log.jobs().back().changes_allowed_by(commit).size();
}

TEST(Drain, OfHalfTheMembersWaitsForASaveThatReachesTheFolder) {
  Draining drain(6);
  drain.give_notice({1, 2});
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 1);
  drain.give_notice({3});
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 0);
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/false), 1);
}

TEST(Drain, OfAThirdNeedsNoFolder) {
  Draining drain(3);
  drain.give_notice({1});
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 1);
  drain.give_notice({2});
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 0);
}

TEST(Drain, OfARankThatBecomesVitalWaitsForASaveThatReachesTheFolder) {
  Draining drain(6);
  drain.give_notice({1});
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 1);
  drain.give_notice({1}, Plan::Deadline::max(), Plan::Step::vital);
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/true), 0);
  EXPECT_EQ(allowed_by_rank_1(drain, /*skips_the_folder=*/false), 1);
}

TEST(Drain, OfMostMembersTakesTurns) {
  Draining drain(4);
  drain.give_notice({0, 1, 2});
  drain.save_and_change(11);
  drain.expect_to_leave({0, 1});
  drain.job.expect_to_resume_from(11);
  EXPECT_THAT(drain.job.views[3].notice().leaving, ElementsAre(2));
  drain.save_and_change(12);
  drain.expect_to_leave({2});
  drain.job.expect_to_resume_from(12);
}

TEST(Drain, OutlivesItsKeeperAndAFault) {
  Draining drain(5);
  drain.give_notice({1});
  drain.job.nodes.start_keeper();
  drain.job.lose(2);
  drain.job.expect_to_resume_from(10);
  EXPECT_THAT(drain.members(), ElementsAre(0, 1, 3, 4));
  drain.save_and_change(11);
  drain.expect_to_leave({1});
  drain.job.expect_to_resume_from(11);
}

TEST(Drain, ThatIsWithdrawnOrNotYetDueChangesNothing) {
  Draining drain(4);
  drain.give_notice({1});
  drain.log.plan(std::vector<Rank>{1}, Plan::Step::withdrawn);
  drain.log.plan(std::vector<Rank>{2}, Plan::Step::expected);
  drain.job.expect_to_resume_from(10);
  EXPECT_THAT(drain.job.save(11), all_succeed());
  drain.job.expect_to_resume_from(11);
  EXPECT_THAT(drain.members(), ElementsAre(0, 1, 2, 3));
}

TEST(Drain, OpensAVacancyAtTheNextSave) {
  Draining drain(3);
  drain.job.lose(2);
  drain.log.end_ranks(membership::Entry::Kind::retire, std::vector<Rank>{2});
  drain.log.close_vacancy(2);
  drain.job.expect_to_resume_from(10);
  drain.give_notice({2});
  EXPECT_THAT(drain.job.views[0].notice().coming, ElementsAre(2));
  drain.save_and_change(11);
  drain.log.refresh();
  EXPECT_TRUE(drain.log.jobs().back().is_open(2));
  drain.job.replace(2);
  drain.job.expect_to_resume_from(11);
  EXPECT_THAT(drain.members(), ElementsAre(0, 1, 2));
}

class DrainInAFolder : public InAFolder, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, DrainInAFolder, testing::Bool());

TEST_P(DrainInAFolder, WaitsUntilTheSaveIsThere) {
  if (GetParam()) options_.folder_every = std::chrono::hours(1);
  Draining drain(4, options_);
  drain.give_notice({0});
  drain.save_and_change(11, /*to_folder=*/GetParam());
  drain.expect_to_leave({0});
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 11);
  drain.job.expect_to_resume_from(11);
}

class DrainWithBothLevels : public InAFolder {
 protected:
  DrainWithBothLevels() { options_.folder_every = std::chrono::hours(1); }
};

TEST_F(DrainWithBothLevels, SkipsTheFolderIfTheJobIsSureToGoOn) {
  Draining drain(5, options_);
  ASSERT_THAT(drain.job.save(11, /*to_folder=*/true), all_succeed());
  drain.give_notice({0});
  drain.save_and_change(12);
  drain.expect_to_leave({0});
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 11);
}

TEST_F(DrainWithBothLevels, WaitsForTheFolderUntilAVitalRankIsBack) {
  Draining drain(5, options_);
  drain.give_notice({0}, Plan::Deadline::max(), Plan::Step::vital);
  drain.save_and_change(11);
  drain.expect_to_leave({0});
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 11);
  drain.job.expect_to_resume_from(11);
  ASSERT_THAT(drain.job.save(12), all_succeed());
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 12);
  drain.bring_back_at_a_save(0, 13);
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 13);
  drain.job.expect_to_resume_from(13);
  ASSERT_THAT(drain.job.save(14), all_succeed());
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 13);
}

TEST_F(DrainWithBothLevels, LetsNoVitalRankGoAtASaveThatTheFolderHasRefused) {
  Draining drain(4, options_);
  ASSERT_THAT(drain.job.save(11, /*to_folder=*/true), all_succeed());
  drain.give_notice({0}, Plan::Deadline::max(), Plan::Step::vital);
  {
    const FileHook is_full(options_.folder, refusing({"write"}, ENOSPC));
    ASSERT_THAT(drain.job.save(12), all_skip("No space left"));
  }
  drain.save_and_change(13);
  drain.expect_to_leave({0});
  EXPECT_EQ(drain.job.members.at(1).step_in_folder(), 13);
}

TEST_F(DrainWithBothLevels, StopsWaitingForAHungFolderOnceItIsWithdrawn) {
  Draining drain(4, options_);
  ASSERT_THAT(drain.job.save(11, /*to_folder=*/true), all_succeed());
  drain.give_notice({0}, Plan::Deadline::max(), Plan::Step::vital);
  const Inbox<bool> hangs;
  std::promise<void> release;
  const FileHook hook(options_.folder,
                      [hangs, released = release.get_future().share()](const std::string&) {
                        hangs(true);
                        released.wait();
                        return 0;
                      });
  const Completions saves;
  for (auto& [rank, member] : drain.job.members)
    member.save(12, drain.job.blocks_of(rank, 12), saves);
  hangs.next();
  drain.log.plan(std::vector<Rank>{0}, Plan::Step::withdrawn);
  for (int each = 0; each < 4; ++each) EXPECT_EQ(saves.next().error.code, ErrorCode::revoked);
  drain.job.expect_to_resume_from(12);
  release.set_value();
}

TEST(Drain, LetsALateSuccessorInOnlyAtASave) {
  Draining drain(4);
  drain.give_notice({2});
  drain.save_and_change(11);
  drain.expect_to_leave({2});
  drain.job.expect_to_resume_from(11);
  drain.bring_back_at_a_save(2, 12);
  drain.job.expect_to_resume_from(12);
  EXPECT_THAT(drain.members(), ElementsAre(0, 1, 2, 3));
}

TEST_F(DrainWithBothLevels, WritesItsSaveInTheNextViewIfTheFolderIsDue) {
  options_.folder_every = std::chrono::milliseconds(1);
  Draining drain(5, options_);
  drain.give_notice({0});
  drain.save_and_change(11);
  drain.expect_to_leave({0});
  drain.job.expect_to_resume_from(11);
  ASSERT_TRUE(eventually([&] { return drain.job.members.at(1).step_in_folder() == 11; }));
  Job(2, options_).expect_to_resume_from(11);
}

TEST(Drain, PassesAPlainCommitBy) {
  Job job(3, CheckpointOptions());
  membership::Log log(membership::storage_of({.job_dir = job.nodes.job_dir()}));
  log.plan(std::vector<Rank>{2}, Plan::Step::due);
  const View& view = job.views[0];
  ASSERT_THAT(commit(view, {1}), Succeeded());
  ASSERT_THAT(block_on([&](Callback done) { view.commit({2}, {.leaving = {1}}, std::move(done)); }),
              Succeeded());
  log.refresh();
  EXPECT_TRUE(log.jobs().back().is_view_whole());
  const Transfer end = until_its_end(view);
  ASSERT_THAT(block_on([&](Callback done) { view.commit({3}, view.notice(), std::move(done)); }),
              Succeeded());
  EXPECT_EQ(end.wait().error.code, ErrorCode::revoked);
  EXPECT_EQ(ask_for_view(job.nodes[2]).next().error.code, ErrorCode::replaced);
}

}  // namespace
}  // namespace landfall::test::saving
