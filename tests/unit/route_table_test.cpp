#include "protocol/routes/route_table.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

TEST(RouteTable, CountsAConnectionFromBeforeTheFirstStripe) {
  const Route stripe{.kind = Route::Kind::other_address, .address = {.port = 7000}};
  for (const Rank rank : {1, 2}) {
    RouteTable table(0);
    const wire::Member peer{.life = 5, .rank = rank};
    const RouteTable::Choice early = table.choose_for_tiles(rank, peer.life);
    table.add_stripe(peer, stripe);
    EXPECT_TRUE(early.route.is_direct());
    EXPECT_EQ(table.choose_for_tiles(rank, peer.life).route, stripe);
  }
}

TEST(RouteTable, CountsALinkOnceThatIsBothTheRouteAndAStripe) {
  const Route second{.kind = Route::Kind::other_address, .address = {.port = 7000}};
  RouteTable table(0);
  const wire::Member peer{.life = 5, .rank = 1};
  table.add_stripe(peer, second);
  table.set_route(peer, second);
  EXPECT_EQ(table.choose_for_tiles(peer.rank, peer.life).link.choices, 1);
  table.set_route(peer, {});
  EXPECT_EQ(table.choose_for_tiles(peer.rank, peer.life).link.choices, 2);
}

}  // namespace
}  // namespace landfall::protocol
