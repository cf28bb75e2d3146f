#include "checkpoint/placement.hpp"

#include <gmock/gmock.h>

#include <map>

namespace landfall::checkpoint {
namespace {

using testing::ElementsAre;

TEST(Placement, APartnerIsOnAnotherHostHoweverRanksAreLaidOut) {
  constexpr unsigned seats = 7;
  for (unsigned layout = 0; layout < 1U << 2 * seats; ++layout) {
    std::vector<Site> sites(seats);
    for (Seat seat = 0; seat < seats; ++seat) sites[seat].address = layout >> 2 * seat & 3U;
    const bool is_one_host = std::ranges::count(sites, sites[0].address, &Site::address) == seats;
    const Hosts hosts(sites);
    for (Seat seat = 0; seat < seats; ++seat) {
      const Seat partner = hosts.partner_of(seat);
      ASSERT_NE(partner, seat);
      ASSERT_TRUE(is_one_host || sites[partner].address != sites[seat].address) << layout;
    }
  }
}

TEST(Placement, EqualHostsKeepOneCopyForEachRank) {
  std::vector<Site> sites(48);
  for (Seat seat = 0; seat < sites.size(); ++seat) sites[seat].kernel = seat % 3;
  const Hosts hosts(sites);
  std::map<Seat, unsigned> copies;
  for (Seat seat = 0; seat < sites.size(); ++seat) EXPECT_EQ(++copies[hosts.partner_of(seat)], 1);
}

TEST(Placement, ARestoreGivesNoMemberMoreSecondCopiesThanASaveWould) {
  constexpr Seat members = 12;
  std::vector<Site> sites(members);
  for (Seat seat = 0; seat < members; ++seat) sites[seat].kernel = seat;
  const Hosts hosts(sites);
  // Two members have all the copies.
  std::vector<Holding> parts;
  for (Seat part = 0; part < 4 * members; ++part) parts.push_back({part % members, 0, 1});
  const std::vector<Seat> partners = partners_of_owners(hosts, members, parts);
  std::map<Seat, unsigned> copies;
  for (std::size_t part = 0; part < parts.size(); ++part) {
    EXPECT_TRUE(hosts.are_apart(parts[part].owner, partners[part]));
    EXPECT_LE(++copies[partners[part]], 4);
  }
}

TEST(Placement, TwoInterfacesOfOneMachineAreOneHost) {
  const Hosts hosts(std::vector<Site>{{1, 10}, {2, 20}, {1, 11}, {2, 21}});
  EXPECT_FALSE(hosts.are_apart(0, 2));
  EXPECT_EQ(hosts.partner_of(0), 1);
}

TEST(Placement, ContainersWithKernelIdsOfTheirOwnAtOneAddressAreOneHost) {
  const Hosts hosts(std::vector<Site>{{1, 10}, {2, 20}, {3, 10}, {4, 20}});
  EXPECT_FALSE(hosts.are_apart(0, 2));
  EXPECT_EQ(hosts.partner_of(0), 1);
}

TEST(Placement, APartnerIsInAnotherRackUnlessThatWouldOverloadIt) {
  constexpr unsigned seats = 6;
  for (unsigned layout = 0; layout < 1U << 2 * seats; ++layout) {
    std::vector<Site> sites(seats);
    std::map<std::uint64_t, unsigned> sizes;
    for (Seat seat = 0; seat < seats; ++seat) {
      sites[seat] = {seat, seat, layout >> 2 * seat & 3U};
      ++sizes[sites[seat].rack];
    }
    const bool is_lopsided = std::ranges::any_of(sizes, [](auto rack) { return rack.second > 4; });
    const Hosts hosts(sites);
    std::map<Seat, unsigned> copies;
    for (Seat seat = 0; seat < seats; ++seat) {
      const Seat partner = hosts.partner_of(seat);
      ASSERT_TRUE(is_lopsided ? partner != seat : sites[partner].rack != sites[seat].rack)
          << layout;
      ASSERT_LE(++copies[partner], 2) << layout;
    }
  }
}

TEST(Placement, PartsStayWithTheirRanksAndTheRestAreSpread) {
  EXPECT_THAT(deal(std::vector<Rank>{0, 2, 3}, 5), ElementsAre(0, 3, 2, 3, 2));
  EXPECT_THAT(deal(std::vector<Rank>{0, 2, 7}, 3), ElementsAre(0, 7, 2));
  EXPECT_THAT(deal(std::vector<Rank>{4}, 2), ElementsAre(4, 4));
}

}  // namespace
}  // namespace landfall::checkpoint
