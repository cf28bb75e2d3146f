#include "collectives/butterfly.hpp"

#include <gmock/gmock.h>

#include <bit>
#include <map>
#include <set>
#include <tuple>

namespace landfall::collectives {
namespace {

using Level = Butterfly::Level;
constexpr std::uint64_t block = Butterfly::units_per_block;

/// Every member's view of one butterfly, whose ranks are not consecutive.
std::map<Rank, Butterfly> views_of(std::size_t size) {
  std::vector<Rank> members;
  for (Rank rank = 5; members.size() < size; rank += 3) members.push_back(rank);
  std::map<Rank, Butterfly> views;
  for (const Rank rank : members) views.try_emplace(rank, members, rank);
  return views;
}

std::uint64_t size_of(Butterfly::Slice slice) { return slice.end - slice.first; }

class Butterflies : public testing::Test {
 protected:
  static void for_each_size(auto check) {
    for (std::size_t size = 1; size <= 200; size += 1 + size / 70 * 12) {
      SCOPED_TRACE(size);
      check(size, views_of(size));
    }
  }
};

TEST_F(Butterflies, CoverEveryMemberOnceInRankOrder) {
  for_each_size([](std::size_t size, const auto& views) {
    for (const auto& [rank, view] : views) {
      Group held{(rank - 5) / 3, 1};
      for (const Level& level : view.levels()) {
        ASSERT_EQ(level.parts[level.own_part].first, held.first);
        ASSERT_EQ(level.parts[level.own_part].size, held.size);
        held = {level.parts.front().first, 0};
        for (std::size_t part = 0; part < level.parts.size(); ++part) {
          ASSERT_EQ(level.parts[part].first, held.first + held.size);
          ASSERT_LT((level.sources[part] - 5) / 3 - level.parts[part].first,
                    level.parts[part].size);
          held.size += level.parts[part].size;
        }
      }
      ASSERT_EQ(held.size, size);
    }
  });
}

TEST_F(Butterflies, HaveAReceiveForEverySend) {
  for_each_size([](std::size_t, const auto& views) {
    std::multiset<std::tuple<Rank, Rank, std::uint64_t, std::uint64_t>> sent;
    auto received = sent;
    for (const auto& [rank, view] : views) {
      for (const Level& level : view.levels()) {
        for (const Rank target : level.targets) sent.emplace(rank, target, 0, 0);
        for (const Rank source : level.sources) {
          if (source != rank) received.emplace(source, rank, 0, 0);
        }
        for (const auto& [peer, part, slice] : level.given)
          sent.emplace(rank, peer, slice.first, slice.end);
        for (const auto& [peer, part, slice] : level.taken)
          received.emplace(peer, rank, slice.first, slice.end);
      }
    }
    ASSERT_EQ(sent, received);
  });
}

TEST_F(Butterflies, MoveNearlyAsFewBytesAsARing) {
  for_each_size([](std::size_t size, const auto& views) {
    for (const auto& [rank, view] : views) {
      std::uint64_t given = 0;
      std::uint64_t taken = 0;
      for (const Level& level : view.levels()) {
        for (const auto& transfer : level.given) given += size_of(transfer.slice);
        for (const auto& transfer : level.taken) taken += size_of(transfer.slice);
      }
      const std::uint64_t ring = 2 * (size - 1) * block;
      ASSERT_EQ(given, ring / 2);
      ASSERT_LE(given + taken, ring + ring / 20);
      if (size == 1) continue;
      const Butterfly::Slice last = view.levels().back().kept;
      ASSERT_EQ(size_of(last), block);
      ASSERT_EQ(view.members()[view.owners()[last.first / block]], rank);
    }
  });
}

TEST_F(Butterflies, TakeHalfAsManyRoundsAsRecursiveDoubling) {
  for_each_size([](std::size_t size, const auto& views) {
    for (const auto& [rank, view] : views) {
      ASSERT_LE(view.levels().size(), (std::bit_width(size - 1) + 1) / 2);
    }
  });
}

}  // namespace
}  // namespace landfall::collectives
