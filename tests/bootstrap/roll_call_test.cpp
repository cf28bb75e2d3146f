#include "bootstrap/join/roll_call.hpp"

#include <gmock/gmock.h>

#include <cerrno>

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using wire::Member;
using wire::Standing;
using wire::Verdict;

Member member(Rank rank, std::uint8_t host, std::uint32_t generation, std::uint64_t life) {
  return {.life = life, .generation = generation, .rank = rank, .endpoint = {{host}, 7000}};
}

/// Rank 0 is being replaced, on host 9. Rank 1 survives, and rank 2 is in question.
class RollCallTest : public testing::Test {
 protected:
  static constexpr std::uint8_t here = 9;

  void begin(std::uint8_t old_host, std::uint8_t third_host) {
    roster_ = {member(0, old_host, 0, 10), member(1, 1, 0, 11), member(2, third_host, 3, 12)};
    roll_.emplace(
        member(0, here, 0, 20), roster_, [](const Address& at) { return at.front() == here; },
        now_);
  }

  void answer(const Member& from, Verdict verdict, const std::vector<Standing>& standings = {}) {
    Outcome outcome{.result = Result::answered, .message = {{.sender = from, .verdict = verdict}}};
    outcome.message.enclose(standings);
    roll_->take(from, outcome, false, now_);
  }

  void refuse_for(Clock::duration duration, bool is_heard) {
    for (const auto end = now_ + duration; now_ < end; now_ += 250ms) {
      answer(roster_[1], Verdict::accepted, {{roster_[2], 0, !is_heard}});
      roll_->take(roster_[2], failed_dial(roster_[2].endpoint, ECONNREFUSED), false, now_);
    }
  }

  Clock::time_point now_{1h};
  std::vector<Member> roster_;
  std::optional<RollCall> roll_;
};

TEST_F(RollCallTest, BelievesRefusalsThatLastIfTheOldProcessOrAWitnessIsOnThisSide) {
  for (const auto& [old_host, third_host] : {std::pair{9, 2}, {1, 2}, {5, 1}}) {
    begin(old_host, third_host);
    refuse_for(5500ms, false);
    EXPECT_THAT(roll_->missing(), ElementsAre(2));
    refuse_for(500ms, false);
    EXPECT_THAT(roll_->missing(), IsEmpty());
  }
}

TEST_F(RollCallTest, BelievesNoRefusalsThatCouldHideBothProcessesOrComeFromThisHostsFirewall) {
  for (const auto& [old_host, third_host] : {std::pair{5, 2}, {9, 9}}) {
    begin(old_host, third_host);
    refuse_for(1min, false);
    EXPECT_THAT(roll_->missing(), ElementsAre(2));
  }
}

TEST_F(RollCallTest, TakesNoAnswerFromBeforeTheRefusalsForAWitness) {
  begin(2, 2);
  answer(roster_[2], Verdict::accepted);
  refuse_for(1min, false);
  EXPECT_THAT(roll_->missing(), ElementsAre(2));
}

TEST_F(RollCallTest, BelievesNoRefusalsWhileARankStillHearsTheProcess) {
  begin(here, 2);
  refuse_for(1min, true);
  EXPECT_THAT(roll_->missing(), ElementsAre(2));
  refuse_for(2500ms, false);
  EXPECT_THAT(roll_->missing(), IsEmpty());
}

TEST_F(RollCallTest, DoesNotWaitForARankThatHasClosed) {
  begin(5, 2);
  answer(roster_[1], Verdict::accepted, {{roster_[2], 1, 1}});
  EXPECT_THAT(roll_->missing(), IsEmpty());
}

TEST_F(RollCallTest, LetsAClaimantStandInForARestartedRankOnlyUntilTheFence) {
  begin(5, 2);
  const Member claimant = member(2, 6, 0, 13);
  answer(roster_[1], Verdict::accepted,
         {{roster_[2], 0, 1}, {.member = claimant, .is_claimant = 1}});
  EXPECT_THAT(roll_->missing(), ElementsAre(2));
  answer(claimant, Verdict::joining);
  EXPECT_THAT(roll_->missing(), IsEmpty());

  roll_->begin_fencing(1, now_);
  answer(roster_[1], Verdict::accepted);
  answer(claimant, Verdict::joining);
  EXPECT_THAT(roll_->missing(), ElementsAre(2));
  answer(member(2, 6, 4, 13), Verdict::joining);
  EXPECT_THAT(roll_->missing(), IsEmpty());
  EXPECT_EQ(roster_[2].life, 13U);
}

TEST_F(RollCallTest, TakesAnothersFenceForAnAnswerToTheClaimButNotToItsOwnFence) {
  begin(5, 2);
  answer(roster_[1], Verdict::accepted);
  roll_->note_fence(roster_[2]);
  EXPECT_THAT(roll_->missing(), IsEmpty());
  roll_->begin_fencing(1, now_);
  answer(roster_[1], Verdict::accepted);
  roll_->note_fence(roster_[2]);
  EXPECT_THAT(roll_->missing(), ElementsAre(2));
}

class RollCallWithAFellow : public RollCallTest {
 protected:
  RollCallWithAFellow() {
    begin(5, 2);
    answer(roster_[1], Verdict::accepted, {{.member = fellow_, .is_claimant = 1}});
    answer(fellow_, Verdict::joining);
    roll_->begin_fencing(1, now_);
    answer(fellow_, Verdict::joining);
    EXPECT_FALSE(calls_the_survivor());
  }

  bool calls_the_survivor() {
    return std::ranges::count(roll_->next_calls(now_), 1U, &Member::rank) > 0;
  }

  const Member fellow_ = member(2, 6, 0, 13);
};

TEST_F(RollCallWithAFellow, FencesTheRunningRanksOnceItHasTakenItsGeneration) {
  answer(member(2, 6, 4, 13), Verdict::joining);
  EXPECT_TRUE(calls_the_survivor());
}

TEST_F(RollCallWithAFellow, DoesNotWaitLongForIt) {
  now_ += 10s;
  EXPECT_TRUE(calls_the_survivor());
}

}  // namespace
}  // namespace landfall::bootstrap
