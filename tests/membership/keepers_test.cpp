#include "tests/membership/keepers.hpp"

#include <filesystem>

#include "landfall/view.hpp"
#include "tests/support/temporary_folder.hpp"
#include "wire/codec.hpp"

namespace landfall::membership::with_keepers {
namespace {

TEST_F(Keepers, TakeOverWithAMajorityAndNoLess) {
  ASSERT_EQ(commit(start_job(6), all, 1), true);
  Desk& second = start_keeper();
  EXPECT_EQ(next_view(second, {0, 1, 2}), 1U);
  EXPECT_EQ(members[0].follower.word().standing, Standing::unsure);
  EXPECT_EQ(next_view(second, {0, 1, 2, 3}), 2U);
  EXPECT_EQ(last_commit(0), 1U);
}

TEST_F(Keepers, NeedMostOfTheRanksFromBeforeARetirementThatIsNotBacked) {
  Desk& first = start_job(3);
  EXPECT_FALSE(offer(first, {Kind::retire, {process(1), process(2)}}));
  first.log().storage().offer(2, {Kind::retire, {process(1), process(2)}, Entry::witnessed});
  ASSERT_EQ(next_view(start_keeper(), {1, 2}), 2U);

  EXPECT_EQ(next_view(first, {0}), 1U);
  // By now rank 0 has that entry, which makes it no better.
  EXPECT_EQ(next_view(start_keeper(), {0}), 1U);
}

TEST_F(Keepers, NeedOnlyMostOfThoseThatAreLeftOnceARetirementIsBacked) {
  Desk& first = start_job(7);
  ASSERT_EQ(next_view(first, {0, 1, 2, 3}), 2U);
  EXPECT_EQ(next_view(start_keeper(), {0, 1, 2}), 3U);
}

TEST_F(Keepers, TakeOverWithFewerOnceAllTheRestAreExcused) {
  start_job(5);
  Desk& second = start_keeper();
  ASSERT_EQ(next_view(second, {0, 1}), 1U);
  declare_dead(second, {process(2), process(3)});
  EXPECT_EQ(next_view(second, {0, 1}), 1U);
  declare_dead(second, {process(4)});
  EXPECT_EQ(next_view(second, {0, 1}), 2U);
}

TEST_F(Keepers, AreNotElectedByReplacementsThatTheSittingOneLeavesOut) {
  Desk& first = start_job(3);
  for (const Rank rank : {1, 2}) first.note_end(process(rank), /*is_to_be_retired=*/true);
  run(first, {0});
  for (const Rank rank : {1, 2}) replace(first, rank);
  run(first, {0});
  ASSERT_EQ(backed_changes(first), 4U);
  Desk& second = start_keeper(first.log().length());
  // Its answer is lost, so rank 0 stays with the first.
  second.answer(members[0].follower.call_with({}), now);
  run(second, {1, 2});
  EXPECT_EQ(members[1].follower.word().standing, Standing::unsure);
  run(second, all);
  EXPECT_EQ(members[1].follower.word().standing, Standing::sure);
}

TEST_F(Keepers, CountNoPledgeFromBeforeTheWordThatARankIsDead) {
  Desk& first = start_job(3);
  ASSERT_TRUE(offer(first, {Kind::retire, {process(2)}}));
  run(first, {1});
  Desk& second = start_keeper();
  run(second, {0, 2});
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  ASSERT_EQ(next_view(first, {0}), 3U);

  declare_dead(second, {process(1)});
  EXPECT_EQ(next_view(second, {2}), 1U);
}

TEST_F(Keepers, ConfirmACommitOnlyOnceEveryOpenMemberHasIt) {
  Desk& first = start_job(3);
  EXPECT_EQ(commit(first, {0, 1}, 7), std::nullopt);
  EXPECT_EQ(commit(first, all, 7), true);
  members[0].closed = {2};
  EXPECT_EQ(commit(first, {0, 1}, 8), true);
}

TEST_F(Keepers, DoNotGoOnWithTheirOwnHostAloneAndSoAreReplacedWithoutIt) {
  Desk& first = start_job(4, /*keepers_host=*/0);
  ASSERT_EQ(commit(first, all, 1), true);
  EXPECT_EQ(commit(first, {0}, 2), std::nullopt);
  now += 5s;
  EXPECT_EQ(next_view(first, {0}), 1U);
  EXPECT_THAT(retired_by(first), IsEmpty());
  EXPECT_EQ(members[0].follower.word().standing, Standing::cut_off);
  EXPECT_EQ(next_view(start_keeper(), {1, 2, 3}), 2U);
  EXPECT_EQ(last_commit(1), 1U);
}

TEST_F(Keepers, GoOnWithTheirOwnHostAloneOnTheOperatorsWord) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  ASSERT_EQ(next_view(first, {0}), 1U);
  declare_dead(first, {wire::vacancy_after(process(1)), process(2)});
  EXPECT_EQ(next_view(first, {0}), 2U);
}

TEST_F(Keepers, BringNoOlderViewBackOnTheWordThatRanksAreDead) {
  Desk& first = start_job(2, /*keepers_host=*/0);
  ASSERT_EQ(next_view(first, {0}), 2U);
  Desk& second = start_keeper(2);
  declare_dead(second, {process(0)}, End::dead);
  EXPECT_EQ(next_view(second, {1}), 1U);
}

TEST_F(Keepers, ThatAreAJobsFirstNeedMostOfItsFoundersOrHalfWithTheLowest) {
  found(4);
  const auto start_without = [this](Rank one, Rank other) -> Desk& {
    Desk& desk = start_keeper(1);
    desk.log().storage().offer(1, {Kind::retire, {process(one), process(other)}});
    return desk;
  };
  EXPECT_EQ(next_view(start_without(2, 3), {0, 1}), 1U);
  Desk& rival = start_without(0, 1);
  EXPECT_EQ(next_view(rival, {2, 3}), 0U);
  EXPECT_EQ(members[2].follower.word().standing, Standing::unsure);
  declare_dead(rival, {process(0)});
  EXPECT_EQ(next_view(rival, {2, 3}), 0U);
  declare_dead(rival, {process(1)});
  EXPECT_EQ(next_view(rival, {2, 3}), 1U);
}

TEST_F(Keepers, EnterAnAbortOnceTheyAreSureThatItsCallerWasARank) {
  Desk& first = start_job(5);
  ASSERT_EQ(next_view(first, {0, 1, 2, 3}), 2U);
  Desk& second = start_keeper();
  for (const Rank rank : {4, 3}) EXPECT_FALSE(offer(second, {Kind::abort, {process(rank)}, rank}));
  run(second, {0, 1, 2});
  EXPECT_EQ(members[0].follower.word().abort_status, 3U);
}

TEST_F(Keepers, ThatShrinkToTheirOwnHostStepByStepBringNoOlderViewBack) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  ASSERT_EQ(next_view(first, {0}), 3U);
  Desk& second = start_keeper();
  EXPECT_EQ(next_view(second, {1, 2}), 2U);
  EXPECT_FALSE(offer(second, {Kind::replace, {process(0, 1)}}));
}

TEST_F(Keepers, DoNotTakeADeadRankForProofThatTheOldKeepersHostWasAlone) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  Desk& second = start_keeper(2);
  declare_dead(second, {process(1)});
  EXPECT_EQ(next_view(second, {2}), 1U);
}

TEST_F(Keepers, DecideNothingOnceReplacedUntilMostRanksAreBack) {
  Desk& first = start_job(4);
  Desk& second = start_keeper();
  run(second, all, 8s);
  EXPECT_FALSE(offer(first, {Kind::replace, {process(1, 1)}}));
  EXPECT_FALSE(offer(first, {Kind::retire, {process(1)}}));
  EXPECT_EQ(next_view(first, {0, 1}), 1U);
  EXPECT_EQ(first.log().length(), 2U);
  EXPECT_EQ(next_view(first, all), 2U);
  EXPECT_EQ(next_view(second, {2, 3}), 2U);
}

TEST_F(Keepers, InheritFromTheirOwnSuccessor) {
  Desk& first = start_job(4);
  Desk& second = start_keeper();
  run(second, all);
  EXPECT_EQ(next_view(first, {0, 1, 2}), 2U);
}

TEST_F(Keepers, DoNotBothTakeOverIfMostRanksSharedTheOldOnesHost) {
  crowd = 3;
  start_job(5, /*keepers_host=*/0);
  EXPECT_EQ(next_view(start_keeper(), {3, 4}), 1U);
  EXPECT_EQ(next_view(start_keeper(), {0, 1, 2}), 2U);
}

TEST_F(Keepers, TakeOverWithNeitherHalf) {
  crowd = 2;
  start_job(4, /*keepers_host=*/0);
  for (const Ranks& half : {Ranks{2, 3}, Ranks{0, 1}}) {
    Desk& rival = start_keeper();
    run(rival, half);
    for (const Rank rank : all) EXPECT_FALSE(insist(rival, {Kind::replace, {process(rank, 1)}}));
    EXPECT_EQ(next_view(rival, half), 1U);
  }
}

TEST_F(Keepers, TakeNoRefusalForAnEnd) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  ASSERT_EQ(next_view(start_keeper(), {1, 2}), 2U);
  EXPECT_FALSE(insist(first, {Kind::retire, {process(1), process(2)}}));
  EXPECT_EQ(next_view(first, {0}), 1U);
}

TEST_F(Keepers, GoOnWithTheirOwnHostOnceTheyHaveSeenAllOthersEnd) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  for (const Rank rank : {1, 2}) first.note_end(process(rank), /*is_to_be_retired=*/false);
  EXPECT_EQ(next_view(first, {0}), 2U);
}

TEST_F(Keepers, FillNoVacancyUnlessTheyHearAMajority) {
  Desk& first = start_job(3);
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  run(start_keeper(), {0, 1}, 5s);
  EXPECT_FALSE(insist(first, {Kind::replace, {process(2, 1)}}));
}

TEST_F(Keepers, LetAReplacementGoOnAloneOnceItsEntryIsBacked) {
  Desk& first = start_job(2);
  replace(first, 1);
  run(first, {1});
  EXPECT_EQ(backed_changes(first), 0U);
  run(first, {0});
  EXPECT_EQ(backed_changes(first), 1U);
  EXPECT_EQ(next_view(first, {1}), 2U);
  EXPECT_EQ(next_view(start_keeper(), {0}), 1U);
}

TEST_F(Keepers, InheritNothingFromReplacementsThatAreNotBacked) {
  Desk& first = start_job(3);
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  ASSERT_EQ(next_view(first, {0}), 3U);
  for (const Rank rank : {1, 2}) replace(first, rank);
  run(first, {1, 2});
  ASSERT_EQ(next_view(start_keeper(), {0}), 4U);
  EXPECT_EQ(next_view(start_keeper(), {1, 2}), 0U);
}

TEST_F(Keepers, KeepTheRankOpenIfADismissedProcessIsSeenToClose) {
  Desk& keeper = start_job(3);
  ASSERT_TRUE(offer(keeper, Plan::entry_for({process(2)}, Plan::Step::applied)));
  run(keeper, all);
  members[0].closed = {2};
  run(keeper, {0, 1});
  const Job& job = *keeper.log().find(process(0).run);
  EXPECT_TRUE(job.is_open(2));
  EXPECT_TRUE(job.has_left_as_planned(2));
  EXPECT_THAT(job.unwitnessed(), IsEmpty());
}

TEST_F(Keepers, RetireNoCrashedRankOfAJobWithoutViews) {
  Desk& first = found(3);
  for (Member& member : members) member.uses_views = false;
  first.note_end(process(2), /*is_to_be_retired=*/true);
  run(first, {0, 1});
  EXPECT_THAT(retired_by(first), IsEmpty());
  members[0].uses_views = true;
  run(first, {0, 1});
  EXPECT_THAT(retired_by(first), ElementsAre(2));
}

TEST_F(Keepers, AreObsoleteOnlyOnceAllTheirCallersHaveAnotherLog) {
  Desk& first = start_job(3, /*keepers_host=*/0);
  ASSERT_EQ(commit(first, {0}, 1), std::nullopt);
  ASSERT_EQ(next_view(start_keeper(), {1, 2}), 2U);
  run(desks.back(), all, 10s);
  EXPECT_FALSE(desks.back().is_obsolete());
  run(first, {1, 2}, 4s);
  EXPECT_TRUE(first.is_obsolete());
}

TEST_F(Keepers, TrustALogWithoutViewsOnlyOnceEveryRankCouldHaveObjected) {
  found(3);
  Desk& second = start_keeper(1);
  for (const Rank rank : all) {
    now += 10s;
    EXPECT_FALSE(offer(second, {Kind::retire, {process(2)}}));
    second.note_call(process(rank), CallResult::running, now);
    EXPECT_FALSE(offer(second, {Kind::retire, {process(2)}}));
  }
  now += 5s;
  EXPECT_TRUE(offer(second, {Kind::retire, {process(2)}}));
}

TEST_F(Keepers, AreNotSureOfALogThatAppearsInTheirStorage) {
  Desk& first = start_job(4);
  ASSERT_EQ(next_view(first, {2, 3}), 2U);
  Desk& second = start_keeper();
  for (const int i : {0, 1}) second.log().storage().offer(i, first.log().storage().read(i).at(0));
  EXPECT_EQ(next_view(second, {0, 1}), 1U);
  EXPECT_EQ(members[0].follower.word().standing, Standing::unsure);
}

TEST_F(Keepers, LetNothingBeWrittenToAnOldOrEmptyLog) {
  start_job(3);
  for (const std::size_t entries : {0, 1, 2}) {
    Desk& second = start_keeper(entries);
    for (const Ranks& heard : {Ranks{0}, Ranks{0, 1}}) {
      for (const Kind kind : {Kind::retire, Kind::finish, Kind::abort})
        EXPECT_FALSE(offer(second, {kind, {process(2)}, 1}));
      EXPECT_FALSE(offer(second, {Kind::replace, {process(2, 1)}}));
      run(second, heard, 10s);
    }
  }
}

TEST_F(Keepers, LetAStageBeFoundedBeforeTheyHaveLearnedOfAnother) {
  ASSERT_EQ(commit(start_job(2), {0, 1}, 5), true);
  Desk& second = start_keeper();
  EXPECT_TRUE(offer(second, {Kind::found, {process(0, 0, 2), process(1, 0, 2)}, 9}));
  EXPECT_EQ(next_view(second, all), 2U);
  EXPECT_EQ(last_commit(0), 5U);
}

TEST_F(Keepers, TakeOverFromOneThatHasJustTakenOver) {
  start_job(3);
  Desk& second = start_keeper();
  run(second, {0, 1});
  EXPECT_EQ(next_view(start_keeper(), {1, 2}), 2U);
  EXPECT_EQ(next_view(second, {0}), 1U);
}

TEST_F(Keepers, DoNotMakeDoWithHalfBehindAFirewall) {
  start_job(2);
  Desk& second = start_keeper();
  run(second, {0});
  wire::Member moved = process(1, 1);
  moved.endpoint = process(0).endpoint;
  EXPECT_FALSE(insist(second, {Kind::replace, {moved}}));
  EXPECT_FALSE(insist(second, {Kind::retire, {process(1)}}));
}

TEST_F(Keepers, WinOverARankThatAloneHasAnUnsettledEntry) {
  Desk& first = start_job(3);
  ASSERT_EQ(commit(first, {2}, 1), std::nullopt);
  Desk& second = start_keeper();
  ASSERT_EQ(commit(second, {0, 1}, 2), std::nullopt);
  EXPECT_EQ(next_view(second, all), 2U);
  EXPECT_EQ(last_commit(2), 2U);
}

TEST_F(Keepers, EnterNoCrashOrCloseWithoutAMajority) {
  Desk& first = start_job(7);
  run(first, {0}, 5s);
  first.note_end(process(3), /*is_to_be_retired=*/true);
  run(first, {0});
  members[0].closed = {4};
  run(first, {0});
  EXPECT_EQ(first.log().length(), 2U);
  run(first, {0, 1, 2});
  EXPECT_THAT(first.log().find(process(0).run)->holders(), testing::SizeIs(5));
}

TEST_F(Keepers, EnterTheCrashOfEveryRank) {
  Desk& first = start_job(3);
  run(first, {}, 10s);
  for (const Rank rank : all) first.note_end(process(rank), /*is_to_be_retired=*/true);
  run(first, {});
  EXPECT_THAT(retired_by(first), ElementsAre(0, 1, 2));
}

TEST_F(Keepers, WinOverARankThatAloneHasAnUnbackedChange) {
  Desk& first = start_job(5);
  members[0].commit = {1, 1};
  first.note_end(process(4), /*is_to_be_retired=*/true);
  first.decide(now);
  run(first, {0});
  ASSERT_EQ(members[0].follower.job().changes(), 1U);
  EXPECT_THAT(members[0].follower.places_to_act_on(now), IsEmpty());
  EXPECT_EQ(members[0].follower.fate_of({1, 1}), Fate::open);
  const Request call = members[0].follower.call_with({.acknowledgement = wire::Acknowledgement{}});
  EXPECT_FALSE(std::get<request::Report>(call).report.acknowledgement);

  Desk& second = start_keeper();
  ASSERT_EQ(commit(second, {1, 2, 3}, 1), std::nullopt);
  replace(second, 4);
  run(second, all);
  EXPECT_EQ(members[0].follower.fate_of({1, 1}), Fate::entered);
  EXPECT_EQ(next_view(second, all), 2U);
  EXPECT_THAT(retired_by(second), ElementsAre(4));
}

TEST_F(Keepers, WinOverSuchARankThoughItsKeeperHasRaisedItsTerm) {
  Desk& first = start_job(5);
  first.note_end(process(4), /*is_to_be_retired=*/true);
  first.decide(now);
  Desk& second = start_keeper();
  run(second, {1, 2, 3});
  // Its answer is lost.
  first.answer(members[1].follower.call_with({}), now);
  run(first, {0});
  replace(second, 4);
  run(second, {1, 2, 3, 4});
  EXPECT_EQ(next_view(second, all), 2U);
  EXPECT_THAT(retired_by(second), ElementsAre(4));
}

TEST_F(Keepers, RetireAReplacementWhoseLogTheyCannotTake) {
  Desk& first = start_job(3);
  replace(first, 2);
  std::vector<Entry> other = first.log().storage().read(0);
  other.insert(other.end() - 1, {Kind::commit, {process(0)}, 1});
  members[2] = {{process(2, 1), other}};
  EXPECT_EQ(next_view(first, all), 2U);
  EXPECT_FALSE(first.log().find(process(0).run)->is_held(2));
}

TEST_F(Keepers, LetAReplacementPassOrdinaryCommitsAndNothingElse) {
  Desk& first = start_job(3);
  const auto is_refused = [&](std::uint64_t index, const Entry& entry) {
    const std::uint64_t length = first.log().length();
    first.answer(request::Offer{first.identity(), index, encode(entry)}, now);
    return first.log().length() == length;
  };
  ASSERT_EQ(commit(first, all, 1), true);
  EXPECT_TRUE(is_refused(1, {Kind::replace, {process(2, 1)}}));
  EXPECT_TRUE(is_refused(2, {Kind::retire, {process(2)}}));
  ASSERT_EQ(commit(first, all, final_commit), true);
  EXPECT_TRUE(is_refused(2, {Kind::replace, {process(2, 1)}}));
  ASSERT_EQ(next_view(first, all), 2U);
  ASSERT_EQ(commit(first, all, 2), true);
  EXPECT_FALSE(is_refused(5, {Kind::replace, {process(2, 1)}}));
  EXPECT_TRUE(is_refused(5, {Kind::replace, {process(2, 1)}}));
}

/// Each offers once, on the log as they all have read it.
TEST_F(Keepers, LetAHostsProcessesInWithoutARace) {
  is_launchers = true;
  Desk& first = start_job(64);
  const auto count_taken = [&](const std::vector<Entry>& entries) {
    const std::uint64_t index = first.log().length();
    for (const Entry& entry : entries)
      first.answer(request::Offer{first.identity(), index, encode(entry)}, now);
    return first.log().length() - index;
  };
  Roster host;
  std::vector<Entry> are_up;
  std::vector<Entry> come_in;
  for (Rank rank = 0; rank < 16; ++rank) {
    host.push_back(process(rank));
    are_up.push_back(Plan::entry_for({process(rank)}, Plan::Step::due));
    come_in.push_back({Kind::replace, {process(rank, 1)}});
  }
  ASSERT_TRUE(offer(first, Plan::entry_for(host, Plan::Step::expected)));
  EXPECT_EQ(count_taken(are_up), 16U);
  ASSERT_TRUE(offer(first, {Kind::retire, host}));
  come_in.front() = {Kind::finish, {wire::vacancy_after(process(0))}};  // It has found no spare.
  EXPECT_EQ(count_taken(come_in), 16U);

  // Rivals for one rank, two that each end a holder, and one that has missed the plan's end.
  ASSERT_TRUE(offer(first, {Kind::retire, {process(20)}}));
  EXPECT_EQ(count_taken({{Kind::replace, {process(20, 1)}}, {Kind::replace, {process(20, 2)}}}),
            1U);
  EXPECT_EQ(count_taken({{Kind::replace, {process(21, 1)}}, {Kind::replace, {process(22, 1)}}}),
            1U);
  EXPECT_EQ(count_taken({Plan::entry_for({process(23), process(24)}, Plan::Step::withdrawn),
                         Plan::entry_for({process(24)}, Plan::Step::due)}),
            1U);
  const Roster rest = first.log().jobs().back().holders();
  EXPECT_EQ(count_taken({{Kind::finish, rest}, {Kind::replace, {process(0, 1)}}}), 1U);
}

TEST_F(Keepers, LetARankFindItsCommitManyViewsLater) {
  Desk& first = start_job(2);
  for (const std::uint64_t number : {5, 6, 7}) {
    commit(first, all, number);
    next_view(first, all);
  }
  EXPECT_EQ(members[0].follower.fate_of({1, 5}), Fate::entered);
  EXPECT_EQ(members[0].follower.fate_of({1, 5, "another note"}), Fate::contradicted);
  EXPECT_EQ(members[0].follower.fate_of({1, 6}), Fate::too_late);
}

TEST_F(Keepers, EnterACommitInNoViewButItsOwn) {
  Desk& first = start_job(2);
  next_view(first, all);
  members[0].commit = {1, 5, "old"};
  run(first, all);
  EXPECT_FALSE(members[0].follower.job().checkpoint());
}

TEST_F(Keepers, ConfirmOnlyOneOfTwoNotesForANumber) {
  Desk& first = start_job(2);
  members[0].commit = {1, 5, "one"};
  members[1].commit = {1, 5, "two"};
  run(first, all);
  EXPECT_EQ(members[0].follower.fate_of({1, 5, "one"}), Fate::entered);
  EXPECT_EQ(members[1].follower.fate_of({1, 5, "two"}), Fate::contradicted);
}

TEST_F(Keepers, RetireAMemberThatTheyHaveNeverMet) {
  start_job(4);
  Desk& second = start_keeper();
  for (Member& member : members) member.is_asking = true;
  run(second, {0, 1, 2}, 20s);
  EXPECT_THAT(retired_by(second), ElementsAre(3));
}

TEST_F(Keepers, SayThatTheyAreStuckIfMostMembersAreUnheard) {
  Desk& first = start_job(3);
  members[0].commit = {1, 1};
  run(first, {0}, 20s);
  EXPECT_EQ(members[0].follower.word().standing, Standing::cut_off);
}

TEST_F(Keepers, RetireNobodyWhoAnswersThemOnTheWordOfOneRank) {
  Desk& first = found(5);
  members[0].unreachable = {3, 4};
  for (const Rank rank : {1, 2, 3, 4}) members[rank].uses_views = false;
  for (int step = 0; step < 40; ++step) {
    // For 10 s they only answer calls, and for 10 s more they only pledge.
    run(first, step < 20 ? Ranks{0} : all, 500ms);
    for (const wire::Member& doubted : first.doubts(now))
      first.note_call(doubted, CallResult::running, now);
  }
  EXPECT_THAT(retired_by(first), IsEmpty());
  for (Member& member : members) member.uses_views = true;
  members[1].unreachable = members[2].unreachable = {3, 4};
  members[3].unreachable = members[4].unreachable = {0, 1, 2};
  run(first, all, 3s);
  EXPECT_THAT(retired_by(first), ElementsAre(3, 4));
}

TEST_F(Keepers, ThatAreNewSpareAPausedRankWhichOnlyTheSmallerSideHasLost) {
  start_job(5);
  Desk& second = start_keeper();
  members[0].unreachable = {1, 2, 3, 4};
  members[1].unreachable = members[2].unreachable = members[3].unreachable =
      members[4].unreachable = {0};
  run(second, {0, 1, 2, 3}, 4900ms);
  run(second, all, 3s);
  EXPECT_THAT(retired_by(second), ElementsAre(0));
}

TEST_F(Keepers, BlameNobodyForLosingReplacementsThatHaveDied) {
  is_launchers = true;
  Desk& first = start_job(4);
  replace(first, 1);
  replace(first, 2);
  members[0].unreachable = members[3].unreachable = {1, 2};
  run(first, {0, 3}, 10s);
  EXPECT_THAT(retired_by(first), ElementsAre(1, 2));
  EXPECT_THAT(first.log().find(process(0).run)->holders(), testing::SizeIs(2));
}

TEST_F(Keepers, SpareTheLastPeerToRegainARankThatWasCutOff) {
  Desk& first = start_job(4);
  run(first, {1, 2, 3}, 6s);
  for (const Rank rank : {1, 2, 3}) members[rank].unreachable = {0};
  // The cut heals just before the keeper's patience ends, and one peer notices just after.
  run(first, {1, 2, 3}, 1400ms);
  members[1].unreachable = members[2].unreachable = {};
  run(first, all, 400ms);
  EXPECT_THAT(retired_by(first), IsEmpty());
}

TEST_F(Keepers, ThatWereCutOffGiveAllRanksTimeToGetThroughAgain) {
  Desk& first = start_job(5, /*keepers_host=*/0);
  run(first, {0}, 6s);
  members[0].unreachable = {1, 2, 3, 4};
  run(first, {0}, 5s);
  run(first, {0, 1}, 3s);
  EXPECT_THAT(retired_by(first), IsEmpty());
  for (const Rank rank : {0, 1, 2, 3}) members[rank].unreachable = {4};
  run(first, {0, 1, 2, 3}, 5s);
  EXPECT_THAT(retired_by(first), ElementsAre(4));
}

TEST_F(Keepers, ThatWereCutOffWaitForTheRestWhenOneAnswerMakesAMajority) {
  Desk& first = start_job(7);
  const Ranks near{0, 1, 2};
  run(first, near, 8s);
  for (const Rank rank : near) members[rank].unreachable = {3, 4, 5, 6};
  run(first, near, 20s);
  first.note_call(process(3), CallResult::running, now);
  run(first, near, 500ms);
  run(first, {0, 1, 2, 3}, 3s);
  EXPECT_THAT(retired_by(first), IsEmpty());
  EXPECT_EQ(next_view(first, all), 2U);
  EXPECT_THAT(retired_by(first), IsEmpty());
}

TEST_F(Keepers, OfALauncherWaitOutAnOutageBeforeTheyGoOnWithTheirOwnHostAlone) {
  is_launchers = true;
  crowd = 2;
  Desk& first = start_job(4, /*keepers_host=*/0);
  run(first, {0, 1}, 6s);
  members[0].unreachable = members[1].unreachable = {2, 3};
  run(first, {0, 1}, 28s);
  EXPECT_THAT(retired_by(first), IsEmpty());
  run(first, {0, 1}, 6s);
  EXPECT_THAT(retired_by(first), ElementsAre(2, 3));
}

TEST_F(Keepers, OfALauncherRetireNoMajorityHoweverLongItIsSilent) {
  is_launchers = true;
  Desk& first = start_job(5);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(next_view(first, {0, 1}), 1U);
  EXPECT_THAT(retired_by(first), IsEmpty());
  EXPECT_EQ(members[0].follower.word().standing, Standing::cut_off);
  EXPECT_GT(members[0].follower.age_of_majority().value_or(1h), 4min);
  EXPECT_EQ(next_view(first, all), 2U);
  EXPECT_LT(members[0].follower.age_of_majority().value_or(1h), 1s);
}

TEST_F(Keepers, GiveALeaseToHalfOnlyIfTheyAreSitting) {
  Desk& first = start_job(4);
  run(first, {0, 1}, 20s);
  EXPECT_LT(members[0].follower.age_of_majority().value_or(1h), 1s);
  run(start_keeper(), {2, 3});
  EXPECT_EQ(members[2].follower.age_of_majority(), std::nullopt);
}

TEST_F(Keepers, GiveNoLeaseForReportsThatWaitedOutTheirOwnPause) {
  Desk& first = start_job(3);
  now += 20s;
  run(first, all, 100ms);
  call(first, 0);
  EXPECT_GT(members[0].follower.age_of_majority().value_or(1h), 20s);
}

TEST_F(Keepers, RetireNobodyForOneHiccupAfterAnother) {
  Desk& first = start_job(3);
  members[2].unreachable = {0, 1};
  members[0].unreachable = members[1].unreachable = {2};
  run(first, {0, 2}, 6s);
  run(first, all, 200ms);
  run(first, {0, 2}, 6s);
  EXPECT_THAT(retired_by(first), testing::Not(testing::Contains(1)));
  run(first, all, 200ms);
  run(first, {0, 2}, 2s);
  EXPECT_THAT(retired_by(first), ElementsAre(2));
}

TEST_F(Keepers, DoNotTakeAFewLostReportsForACut) {
  Desk& first = start_job(3);
  run(first, {0, 1}, 4700ms);  // With the next 3 s, it is the silence that loses rank 2.
  run(first, {}, 3s);
  members[0].unreachable = members[1].unreachable = {2};
  run(first, {0, 1});
  EXPECT_THAT(retired_by(first), ElementsAre(2));
}

TEST_F(Keepers, WaitForRanksWithALongerTimeoutToNoticeACut) {
  Desk& first = start_job(5);
  members[4].peer_timeout_ms = 2000;
  members[4].unreachable = {0, 1};
  for (const Rank rank : {0, 1, 2, 3}) members[rank].has_every_verdict = false;
  run(first, all, 4s);
  for (Member& member : members) member.has_every_verdict = true;
  members[0].unreachable = members[1].unreachable = {2, 3, 4};
  members[2].unreachable = members[3].unreachable = {0, 1};
  run(first, all, 4s);
  EXPECT_THAT(retired_by(first), ElementsAre(0, 1));
}

TEST_F(Keepers, LearnALongLogInSmallPiecesFromOneRankAtATime) {
  Desk& first = start_job(2);
  for (std::uint64_t number = 1; number <= 100; ++number)
    ASSERT_TRUE(offer(first, {Kind::commit, {process(0)}, number, std::string(4096, 'x')}));
  run(first, all);
  Desk& second = start_keeper();
  for (const Rank rank : all) {
    call(second, rank);
    call(second, rank);
    const Request next = members[rank].follower.call_with({});
    const auto* const piece = std::get_if<request::Restore>(&next);
    EXPECT_EQ(piece != nullptr && !piece->entries.empty(), rank == 0);
    EXPECT_LT(wire::pack(next).size(), 2 * piece_bytes);
  }
  EXPECT_EQ(next_view(second, all), 2U);
  EXPECT_EQ(last_commit(0), 100U);
}

TEST_F(Keepers, AndRanksForgetSupersededCommitsAndStillCatchUp) {
  Desk& first = start_job(3);
  const auto commit_up_to = [&](std::uint64_t from, std::uint64_t last, const Ranks& heard) {
    for (std::uint64_t number = from; number <= last; ++number) {
      ASSERT_TRUE(offer(first, {Kind::commit, {process(2)}, number, std::string(1000, 'x')}));
      if (number % 50 == 0) run(first, heard, 100ms);
    }
  };
  commit_up_to(1, 500, all);
  // Rank 2's copy then ends among commits that the others drop, and so does this keeper's.
  Desk& old = start_keeper();
  run(old, all);
  run(first, all);
  commit_up_to(501, 5000, {0, 1});
  EXPECT_LT(members[0].follower.job().transcript().bytes_from(1, SIZE_MAX).size(), 300'000U);

  for (Desk* const next : {&old, &start_keeper()}) {
    const std::uint64_t view = members[0].follower.taken_view();
    EXPECT_EQ(next_view(*next, all), view + 1);
    for (const Rank rank : all) EXPECT_EQ(last_commit(rank), 5000U);
    // Files that a folder still has, or that an old keeper puts back, must fit.
    EXPECT_EQ(next->log().storage().read(5001).at(0).number, 5000U);
  }
  EXPECT_EQ(members[2].follower.fate_of({1, 700}), Fate::entered);
  EXPECT_EQ(members[2].follower.fate_of({1, 5001}), Fate::too_late);
}

TEST_F(Keepers, TakeNoCopyThatDiffersBeforeItsDroppedCommits) {
  Desk& first = start_job(3);
  Desk& rival = start_keeper(2);
  ASSERT_EQ(next_view(first, {0, 1}), 2U);
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    for (Desk* const desk : {&first, &rival}) {
      desk->log().storage().offer(desk->log().length(), {Kind::commit, {process(0)}, number});
      desk->decide(now);
    }
    if (number == 100) run(first, {0, 1});
  }
  EXPECT_TRUE(std::holds_alternative<reply::Mismatch>(
      rival.answer(members[0].follower.call_with({}), now)));
}

/// Release 0.4 wrote these files, in a job of three ranks. They have every kind of entry.
TEST(StoredLog, OfVersion1OpensWhole) {
  const test::TemporaryFolder folder;
  std::filesystem::copy(LANDFALL_STORED_LOG, folder.path());
  for (const auto& file : std::filesystem::directory_iterator(folder.path()))
    permissions(file, std::filesystem::perms::owner_read);
  Log log(storage_in_folder(folder.path()));
  log.refresh();
  ASSERT_EQ(log.length(), 13U);
  const Job& job = log.jobs().at(0);
  EXPECT_EQ(job.view().number, 4U);
  EXPECT_EQ(job.view().checkpoint.value().note, "n3");
  EXPECT_TRUE(job.has_committed(1, 2));
  EXPECT_EQ(job.roster()[2].generation, 1U);
  EXPECT_THAT(job.holders(), IsEmpty());
  EXPECT_EQ(log.abort().value().number, 7U);
}

}  // namespace
}  // namespace landfall::membership::with_keepers
