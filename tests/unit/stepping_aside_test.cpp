#include "net/stepping_aside.hpp"

#include <gtest/gtest.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

/// The part of a second that a worker with tasks of 150 us is away, if each yield lasts `absence`.
double part_away(Duration absence) {
  SteppingAside stepping_aside;
  Duration away{};
  for (Time now{}; now < Time{} + 1s; now += 150us) {
    if (!stepping_aside.is_due(now)) continue;
    stepping_aside.note_absence(now, now + absence);
    now += absence;
    away += absence;
  }
  return std::chrono::duration<double>(away).count();
}

TEST(SteppingAside, LetsTheControlThreadHaveMostOfACore) { EXPECT_GT(part_away(600us), 0.75); }

TEST(SteppingAside, GivesLittleToAThreadThatKeepsTheCoreUntilTheTick) {
  EXPECT_LT(part_away(4ms), 0.125);
}

}  // namespace
}  // namespace landfall::net
