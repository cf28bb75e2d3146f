// When a keeper retires ranks that are late, or that have the last copies of a checkpoint.

#include "tests/membership/keepers.hpp"

namespace landfall::membership::with_keepers {
namespace {

class LateRanks : public Keepers {
 protected:
  /// Ranks N and N + 3 each keep both of their parts.
  Desk& start_saving_job() {
    Desk& first = start_job(6);
    EXPECT_EQ(commit(first, all, 1), true);
    for (const Rank rank : all) members[rank].copies = {1, 1, 6, {rank, (rank + 3) % 6}};
    return first;
  }

  /// Returns the others, which now accuse them.
  Ranks lose(const Ranks& lost) {
    Ranks rest;
    std::ranges::set_difference(all, lost, std::back_inserter(rest));
    for (const Rank rank : rest) {
      members[rank].unreachable = lost;
      members[rank].is_asking = true;
    }
    return rest;
  }
};

TEST_F(LateRanks, ThatShareNoPartGetOnlyAHiccupsTime) {
  Desk& keeper = start_saving_job();
  run(keeper, lose({1, 5}), 9s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(1, 5));
}

TEST_F(LateRanks, WithTheLastCopiesGetAnOutagesTimeMore) {
  Desk& keeper = start_saving_job();
  run(keeper, lose({1, 4}), 38s);
  EXPECT_THAT(retired_by(keeper), IsEmpty());
  EXPECT_TRUE(keeper.misses_a_part(now));
  run(keeper, lose({1, 4}), 2s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(1, 4));
}

TEST_F(LateRanks, GetOnlyAHiccupsTimeIfOneRankKnowsThatTheFolderHasTheirStep) {
  Desk& keeper = start_saving_job();
  members[2].copies = {.view = 1, .number = 1};
  run(keeper, lose({1, 4}), 9s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(1, 4));
}

TEST_F(LateRanks, WithTheLastCopiesAreSparedIfTheyReachOnlyTheKeeper) {
  Desk& keeper = start_saving_job();
  members[1].unreachable = members[4].unreachable = lose({1, 4});
  run(keeper, all, 30s);
  EXPECT_THAT(retired_by(keeper), IsEmpty());
  run(keeper, all, 5s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(1, 4));
}

TEST_F(LateRanks, WhosePartnerHasCrashedAreSparedToo) {
  Desk& keeper = start_saving_job();
  keeper.note_end(process(1), /*is_to_be_retired=*/true);
  run(keeper, lose({1, 4}), 35s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(1));
}

TEST_F(LateRanks, WithTheLastCopiesGetTheirWholeTimeAfterAnOutage) {
  Desk& keeper = start_saving_job();
  run(keeper, lose({1, 4}), 30s);
  run(keeper, {}, 29s);
  run(keeper, lose({1, 4}), 30s);
  EXPECT_THAT(retired_by(keeper), IsEmpty());
  EXPECT_EQ(next_view(keeper, all), 2U);
  EXPECT_THAT(retired_by(keeper), IsEmpty());
}

TEST_F(LateRanks, WithTheLastCopiesGetAHiccupsTimeFromTheirPartnersReturn) {
  for (const bool is_new : {false, true}) {
    members.clear(), all.clear(), desks.clear();
    Desk& first = start_saving_job();
    Desk& keeper = is_new ? start_keeper() : first;
    run(keeper, lose({1, 4}), 15s);
    run(keeper, lose({4}), 8s);
    EXPECT_THAT(retired_by(keeper), IsEmpty());
    run(keeper, lose({4}), 1s);
    EXPECT_THAT(retired_by(keeper), ElementsAre(4));
  }
}

TEST_F(LateRanks, GetNoMoreTimeForAPauseOfTheKeeper) {
  Desk& keeper = start_saving_job();
  run(keeper, lose({4}), 6s);
  now += 5s;
  run(keeper, lose({4}), 3s);
  EXPECT_THAT(retired_by(keeper), ElementsAre(4));
}

TEST_F(LateRanks, WithTheLastCopiesAreSparedByANewKeeper) {
  start_saving_job();
  Desk& second = start_keeper();
  run(second, lose({1, 4}), 30s);
  EXPECT_THAT(retired_by(second), IsEmpty());
}

TEST_F(LateRanks, GetAHiccupsTimeFromAKeeperThatAnOutageHasBroughtIn) {
  start_job(6);
  for (const Rank rank : all) members[rank].broken = all;
  Desk& second = start_keeper();
  run(second, lose({1}), 8s);
  EXPECT_THAT(retired_by(second), IsEmpty());
  run(second, lose({1}), 2s);
  EXPECT_THAT(retired_by(second), ElementsAre(1));
}

TEST_F(LateRanks, GetAHiccupsTimeAfterAnOutageThatBrokeNoSession) {
  start_job(6);
  for (const Rank rank : all) members[rank].has_missed_most = true;
  Desk& second = start_keeper();
  run(second, lose({1}), 8s);
  EXPECT_THAT(retired_by(second), IsEmpty());
  run(second, lose({1}), 2s);
  EXPECT_THAT(retired_by(second), ElementsAre(1));
}

TEST_F(LateRanks, GetNoMoreTimeFromAKeeperThatOnlyTakesOver) {
  start_saving_job();
  for (const Rank rank : all) members[rank].broken = {1};
  Desk& second = start_keeper();
  run(second, lose({1}), 3s);
  EXPECT_THAT(retired_by(second), ElementsAre(1));
}

}  // namespace
}  // namespace landfall::membership::with_keepers
