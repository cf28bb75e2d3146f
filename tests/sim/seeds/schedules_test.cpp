#include <gtest/gtest.h>

#include "tests/sim/run.hpp"

namespace landfall::sim {
namespace {

void expect_sound(std::uint64_t seed) {
  const Outcome outcome = run_schedule(seed);
  if (outcome.violations.empty()) return;
  ADD_FAILURE() << outcome.violations[0].rule << ": " << outcome.violations[0].text
                << "\nFor the whole story, run: simulate --trace --seed " << seed;
}

class Schedules : public testing::TestWithParam<int> {};

constexpr int seeds_in_a_test = 500;

TEST_P(Schedules, KeepEveryPromise) {
  for (int seed = GetParam(); seed < GetParam() + seeds_in_a_test; ++seed) expect_sound(seed);
}

INSTANTIATE_TEST_SUITE_P(Fixed, Schedules, testing::Range(1, 2001, seeds_in_a_test));

TEST(Seeds, ReplayExactlyWhateverRanBefore) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    std::string first;
    std::string second;
    const Outcome traced = run_schedule(seed, &first);
    EXPECT_EQ(run_schedule(seed).events, traced.events) << "tracing changed seed " << seed;
    run_schedule(seed, &second);
    EXPECT_TRUE(!first.empty() && first == second) << "seed " << seed;
  }
}

// Each of these seeds once found a bug. journal/simulation.md describes them.

void expect_sound(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) expect_sound(seed);
}

TEST(Seeds, ARefusedSenderResumesOnlyWhenItFits) { expect_sound({34, 84, 691, 1528}); }
TEST(Seeds, AReplacedProcessReadmitsNobody) { expect_sound({171, 1808, 21455, 26604}); }
TEST(Seeds, HandshakesAloneAreNoHeadway) { expect_sound({1624, 2918, 5606}); }
TEST(Seeds, GossipAcrossAOneWayCutIsNoAnswer) { expect_sound({2480, 340725}); }
TEST(Seeds, ASlowRecordIsHeadway) { expect_sound({3207, 3327, 4628, 5684, 45892, 214301}); }
TEST(Seeds, NoBulkStreamOutlivesItsSession) { expect_sound(4758); }
TEST(Seeds, NoiseStartsNoStormOfDials) { expect_sound({7867, 15081}); }
TEST(Seeds, FramesKeepTheirAgeWithoutAConnection) { expect_sound({1751, 11584}); }
TEST(Seeds, AStallEndsWithItsSession) { expect_sound(25004); }
TEST(Seeds, ASlowChunkSurvivesBrokenStreams) { expect_sound({31358, 241731}); }
TEST(Seeds, AStoppedProcessDoesNotTrickle) { expect_sound({17373, 31448}); }
TEST(Seeds, MovingBulkExcusesNoBrokenControlStream) { expect_sound({3003, 7631, 20477}); }
TEST(Seeds, APongVouchesOnlyForItsOwnPing) {
  expect_sound({48994, 115402, 118385, 563964, 671004});
}
TEST(Seeds, NewsOfAReplacementPassesOtherReplacements) { expect_sound(397906); }
TEST(Seeds, AClosedNodeAcceptsNobody) { expect_sound(752642); }
TEST(Seeds, AHealedPartitionRejoinsTheOverlay) { expect_sound(296784); }
TEST(Seeds, AGreetingAnswersNoProbe) { expect_sound({704488, 955580}); }
TEST(Seeds, AFenceAnswersAWaitingReadmission) { expect_sound({80557, 102688, 103923}); }
TEST(Seeds, ProbingAndRetiringDoNotChaseEachOther) { expect_sound(122550); }
TEST(Seeds, AStuckDialDoesNotKeepOutThePeers) { expect_sound(380529); }
TEST(Seeds, RetiringAConnectionAnswersNoPing) {
  expect_sound({104330, 186455, 418337, 511710, 570886});
}
TEST(Seeds, OnlyAReplacementWaitsOutAFailedReadmission) { expect_sound(179584); }
TEST(Seeds, AGulpBuysLittleTime) { expect_sound(626405); }
TEST(Seeds, ALateRepairGetsTimeToDeliver) { expect_sound(980892); }
TEST(Seeds, APauseDoesNotMakeDialsPatient) { expect_sound(969467); }
TEST(Seeds, OneBusySignalExcusesLittle) { expect_sound(1951519); }
TEST(Seeds, AHangingDialIsAProbe) { expect_sound({10125, 34982, 36814}); }
TEST(Seeds, FailingBulkDialsStarveNoOther) { expect_sound(4807131); }
TEST(Seeds, ALastingRepairClearsTheDebtOfACut) { expect_sound({3103279, 3687854}); }
TEST(Seeds, ABrokenConnectionIsOwedAFarewell) { expect_sound(3706632); }
TEST(Seeds, AOneWayCutIsDoubtedAsSoonAsSilence) { expect_sound({3471288, 3728921}); }
TEST(Seeds, ARevocationReachesADoubtedRank) { expect_sound(6606865); }
TEST(Seeds, AFailingSenderIsTriedWithASmallChunk) { expect_sound(6313715); }
TEST(Seeds, DeadConnectionsGiveUpTheirSockets) { expect_sound(6697050); }

}  // namespace
}  // namespace landfall::sim
