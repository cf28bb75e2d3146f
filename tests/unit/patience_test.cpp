#include "protocol/messaging/patience.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

class PatienceTest : public testing::Test {
 protected:
  /// Posts after each `gap`, and tells `before_post` whether the last send was patient. Returns how
  /// many were.
  int patient_posts(int posts, Duration gap, auto before_post) {
    int patient = 0;
    for (int post = 0; post < posts; ++post) {
      now_ += gap;
      before_post();
      was_patient_ = patience_.note_post(now_);
      patient += was_patient_ ? 1 : 0;
    }
    return patient;
  }

  int patient_reactions(int posts, Duration after_arrival) {
    return patient_posts(posts, 5ms, [&] {
      patience_.note_confirm(true);
      patience_.note_arrival(now_ - after_arrival);
    });
  }

  Patience patience_;
  Time now_{1s};
  bool was_patient_ = false;
};

TEST_F(PatienceTest, ComesToAStreamThatLeavesSendsUnconfirmed) {
  const auto confirm_one = [&] { patience_.note_confirm(false); };
  patient_posts(20, 100us, confirm_one);
  EXPECT_EQ(patient_posts(100, 100us, confirm_one), 100);
}

TEST_F(PatienceTest, ComesToARankThatOnlyReactsToMessages) {
  EXPECT_EQ(patient_reactions(20, 50us), 0);
  patient_reactions(20, 50us);
  EXPECT_EQ(patient_reactions(64, 50us), 62);
}

TEST_F(PatienceTest, EndsWithTheFirstPostThatAConfirmationMayHaveHeldUp) {
  patient_reactions(100, 50us);
  EXPECT_EQ(patient_reactions(1, Patience::longest_wait), 0);
  EXPECT_EQ(patient_reactions(20, 50us), 0);
}

TEST_F(PatienceTest, OutlastsAFewSlowReactionsButNotMany) {
  patient_reactions(100, 50us);
  patient_reactions(2, 300us);
  EXPECT_EQ(patient_reactions(32, 50us), 31);
  for (int round = 0; round < 20; ++round) {
    patient_reactions(1, 300us);
    patient_reactions(3, 50us);
  }
  EXPECT_EQ(patient_reactions(20, 50us), 0);
}

/// A patient send's confirmation comes with the peer's next message, just as in a ping-pong.
TEST_F(PatienceTest, EndsForALockstepSwapThatLooksLikeAPingPong) {
  const auto reply = [&] { patience_.note_arrival(now_); };
  patient_posts(40, 100us, reply);
  ASSERT_TRUE(was_patient_);
  const auto swap = [&] {
    patience_.note_confirm(true);
    if (was_patient_) reply();
  };
  EXPECT_LT(patient_posts(40, 100us, swap), 32);
  EXPECT_EQ(patient_posts(1000, 100us, swap), 0);
}

}  // namespace
}  // namespace landfall::protocol
