#include "protocol/health/leases.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

using namespace std::chrono_literals;

class LeasesTest : public testing::Test {
 protected:
  static constexpr Time joined{1h};
  static constexpr wire::Member peer{.life = 11, .rank = 1};
  static constexpr wire::Member replacement{.life = 12, .generation = 1, .rank = 1};

  bool lease_dates_from(Time proof, const wire::Member& member = peer) {
    return table.holds(member, proof + wire::lease - 1ns) &&
           !table.holds(member, proof + wire::lease);
  }

  LeaseTable table{2};
  Leases leases{table, std::array{wire::Member{.life = 10}, peer}, joined};
};

TEST_F(LeasesTest, TheFirstDatesFromTheJoin) { EXPECT_TRUE(lease_dates_from(joined)); }

TEST_F(LeasesTest, AProofCountsOnlyAsFarAsTheNewsOfTheWholeJob) {
  leases.note_running(peer.rank, joined + 3s);
  EXPECT_TRUE(lease_dates_from(joined));
  leases.renew(joined + 2s);
  EXPECT_TRUE(lease_dates_from(joined + 2s));
  leases.renew(joined + 9s);
  EXPECT_TRUE(lease_dates_from(joined + 3s));
}

/// The first call may come at once, so it takes three to be sure of a second.
TEST_F(LeasesTest, AProofSettlesAfterAWholeSecondOfRunning) {
  leases.note_running(peer.rank, joined + 3s);
  leases.settle();
  leases.note_running(peer.rank, joined + 4s);
  leases.settle();
  EXPECT_TRUE(lease_dates_from(joined));
  leases.settle();
  EXPECT_TRUE(lease_dates_from(joined + 3s));
  leases.settle();
  EXPECT_TRUE(lease_dates_from(joined + 4s));
}

TEST_F(LeasesTest, OlderEvidenceShortensNothing) {
  leases.note_running(peer.rank, joined + 3s);
  leases.note_running(peer.rank, joined + 1s);
  leases.renew(joined + 3s);
  leases.renew(joined + 1s);
  leases.settle();
  EXPECT_TRUE(lease_dates_from(joined + 3s));
}

TEST_F(LeasesTest, AReplacementEndsTheOldLeaseAndInheritsNoProof) {
  leases.note_running(peer.rank, joined + 1s);
  leases.settle();
  leases.note_replaced(replacement);
  leases.renew(joined + 2s);
  for (int i = 0; i < 3; ++i) leases.settle();
  EXPECT_FALSE(table.holds(peer, joined + 2s));
  EXPECT_FALSE(table.holds(replacement, joined + 2s));

  leases.note_running(peer.rank, joined + 2s);
  leases.renew(joined + 2s);
  EXPECT_TRUE(lease_dates_from(joined + 2s, replacement));
  EXPECT_FALSE(table.holds(peer, joined + 2s));
}

}  // namespace
}  // namespace landfall::protocol
