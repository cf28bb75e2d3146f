// A peer's turn must not depend on tiles that never moved.

#include <gtest/gtest.h>

#include <vector>

#include "tests/unit/bulk_star.hpp"

namespace landfall::protocol::test {
namespace {

constexpr std::uint64_t tile = 1 << 20;
constexpr Rank ranks = 8;
constexpr int backlog = 1000;

/// Rank 0's link is kept full by tiles to or from every rank but 1, for far longer than any test.
class Crowded : public BulkStar {
 public:
  explicit Crowded(bool is_inbound) : BulkStar(ranks, {.link_rate = 2e9}), is_inbound_(is_inbound) {
    for (int n = 0; n < backlog; ++n) {
      for (Rank rival = 2; rival < ranks; ++rival) start_with(rival);
    }
  }

  std::vector<const Message*> start_tiles(int count) {
    std::vector<const Message*> tiles(count);
    for (const Message*& each : tiles) each = &start_with(1);
    return tiles;
  }

 private:
  const Message& start_with(Rank peer) {
    return is_inbound_ ? start(peer, 0, tile) : start(0, peer, tile);
  }

  bool is_inbound_;
};

// Twenty tiles take 0.6 s at a seventh of the link, and 1.4 s at a sixteenth.

TEST(Rounds, ChargeNothingForSendsThatHaveNoReceive) {
  Crowded star(false);
  for (int n = 0; n < backlog; ++n) star.announce(0, 1, tile);
  const auto wanted = star.start_tiles(20);
  star.run_for(1s);
  for (const auto* each : wanted) EXPECT_NE(each->arrived_at, never);
}

TEST(Rounds, ChargeNothingForReceivesThatFailed) {
  Crowded star(true);
  const auto failed = star.start_tiles(backlog);
  star.run_for(50ms);
  for (const auto* each : failed) star.abort(*each, 0);
  const auto wanted = star.start_tiles(20);
  star.run_for(1s);
  for (const auto* each : wanted) EXPECT_NE(each->arrived_at, never);
}

TEST(Rounds, StarveNoTileThatWasQueuedBehindReceivesThatFailed) {
  Crowded star(true);
  const auto failed = star.start_tiles(backlog);
  const auto wanted = star.start_tiles(20);
  star.run_for(50ms);
  for (const auto* each : failed) star.abort(*each, 0);
  star.run_for(2s);
  for (const auto* each : wanted) EXPECT_NE(each->arrived_at, never);
}

}  // namespace
}  // namespace landfall::protocol::test
