// Reductions of a tile to its owner.

#include <sys/mman.h>

#include <map>

#include "landfall/coroutine.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Tag tag = 5;
const Sources everyone = Sources::any();

/// Numbers of elements: none, offered whole, up a binary tree, and along a chain.
class TileSum : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr Rank size = 6;
  const std::size_t count_ = GetParam();
  Nodes nodes_{size, {}, 2};
};
INSTANTIATE_TEST_SUITE_P(, TileSum, testing::Values(0, 100, 40'001, 300'001),
                         testing::PrintToStringParamName());

TEST_P(TileSum, TakesTheOwnerAndThenTheContributorsInRankOrder) {
  constexpr Rank owner = 3;
  const auto runs_of = [&](Rank rank) {
    const Rank place = rank == owner ? 0 : rank + (rank < owner);
    return std::vector(count_, RankRun{place, place, 0});
  };
  const auto posted = on_each(size, [&](Rank rank) {
    Collectives& group = nodes_[rank].collectives();
    return rank == owner ? reduce(group, everyone, tag, runs_of(rank), join_runs)
                         : contribute(group, owner, tag, runs_of(rank), join_runs);
  });
  for (Rank rank = 0; rank < size; ++rank) {
    EXPECT_TRUE(result_of<RankRun>(posted[rank]) ==
                (rank == owner ? std::vector(count_, RankRun{0, size - 1, 0}) : runs_of(rank)));
  }
}

TEST_P(TileSum, HasTheSameBitsInWhateverOrderRanksPostSeveral) {
  struct Post {
    Rank owner;
    Rank rank;
  };
  // Each rank owns a tile, to which all but its successor contribute.
  const auto contributors_to = [](Rank owner) {
    std::vector<Rank> ranks;
    for (Rank step = 2; step < size; ++step) ranks.push_back((owner + step) % size);
    return ranks;
  };
  std::vector<Post> posts;
  for (Rank owner = 0; owner < size; ++owner) {
    posts.push_back({owner, owner});
    for (const Rank rank : contributors_to(owner)) posts.push_back({owner, rank});
  }
  std::map<Rank, std::vector<double>> first_sums;
  for (unsigned run = 0; run < 3; ++run) {
    std::ranges::shuffle(posts, std::mt19937(run));
    std::vector<Transfer> posted;
    for (const auto [owner, rank] : posts) {
      Collectives& group = nodes_[rank].collectives();
      const std::vector<double> values = ragged(count_, owner * size + rank);
      posted.push_back(rank == owner ? reduce(group, Sources::of(contributors_to(owner)), tag,
                                              values, Reduce::sum)
                                     : contribute(group, owner, tag, values, Reduce::sum));
    }
    for (std::size_t index = 0; index < posts.size(); ++index) {
      const std::vector<double> sum = result_of<double>(posted[index]);
      if (posts[index].rank != posts[index].owner) continue;
      EXPECT_TRUE(first_sums.try_emplace(posts[index].owner, sum).first->second == sum);
    }
  }
}

TEST_P(TileSum, MatchesInOrderAndApartFromAMulticastWithItsTag) {
  const Transfer spread = multicast(nodes_[0].collectives(), 1, tag, pattern(100));
  std::vector<Transfer> sums;
  for (const int value : {1, 10}) {
    const std::vector values(count_, value);
    sums.push_back(reduce(nodes_[0].collectives(), Sources::of({1, 2}), tag, values, Reduce::sum));
    for (const Rank rank : {1, 2})
      contribute(nodes_[rank].collectives(), 0, tag, values, Reduce::sum);
  }
  EXPECT_TRUE(result_of<int>(sums[0]) == std::vector(count_, 3));
  EXPECT_TRUE(result_of<int>(sums[1]) == std::vector(count_, 30));
  EXPECT_TRUE(receive_multicast(nodes_[1].collectives(), 0, 1, tag, 100).holds(100));
  EXPECT_THAT(spread.wait(), Succeeded());
}

TEST_P(TileSum, FailsWhenAContributorPassesSomethingElse) {
  const std::vector<int> usual(count_);
  ChannelId channel = 0;
  const auto against = [&](const auto& odd, Reduce how) {
    Collectives owner(nodes_[0].channel(++channel));
    Collectives other(nodes_[1].channel(channel));
    contribute(other, 0, tag, odd, how);
    const Completion done = reduce(owner, Sources::of({1, 2}), tag, usual, Reduce::sum).wait();
    EXPECT_THAT(done, FailedOrRevokedWith(ErrorCode::invalid_argument));
    return done.error.message;
  };
  EXPECT_THAT(against(std::vector<int>(count_ + 1), Reduce::sum), HasSubstr("passed"));
  EXPECT_THAT(against(std::vector<int>(7), Reduce::sum), HasSubstr("passed"));
  EXPECT_THAT(against(std::vector<float>(count_), Reduce::sum), HasSubstr("type or operation"));
  EXPECT_THAT(against(usual, Reduce::max), HasSubstr("type or operation"));
}

TEST(TileSums, OnlyReadAContributorsMemoryAndReportABadTile) {
  for (const std::size_t size : {4 * kib, 4 * mib}) {
    Nodes nodes(3);
    void* const memory = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const std::span zeros(static_cast<int*>(memory), size / sizeof(int));
    const std::vector ones(zeros.size(), 1);
    const Completions done;
    nodes[1].collectives().contribute(0, tag, std::span<const int>(zeros), Reduce::sum, done);
    contribute(nodes[2].collectives(), 0, tag, ones, Reduce::sum);
    EXPECT_THAT(result_of<int>(reduce(nodes[0].collectives(), everyone, tag, ones, Reduce::sum)),
                Each(2));
    EXPECT_THAT(done.next(), Succeeded());

    contribute(nodes[2].collectives(), 0, tag, ones, Reduce::sum);
    nodes[0].collectives().reduce(2, tag, zeros, Reduce::sum, done);
    EXPECT_THAT(done.next(), FailedWith(ErrorCode::invalid_argument));
    munmap(memory, size);
  }
}

TEST(TileSums, WithNoContributorKeepTheTileAndRefuseBadArguments) {
  Nodes nodes(2);
  const auto on = [&](ChannelId id) { return Collectives(nodes[0].channel(id)); };
  const std::vector seven{7};
  EXPECT_THAT(result_of<int>(reduce(nodes[0].collectives(), 0, tag, seven, Reduce::sum)),
              ElementsAre(7));
  const Completions refused;
  on(1).contribute(0, tag, seven, Reduce::sum, refused);
  on(2).contribute(2, tag, seven, Reduce::sum, refused);
  on(3).contribute(1, max_reduce_tag + 1, seven, Reduce::sum, refused);
  for (int call = 0; call < 3; ++call)
    EXPECT_THAT(refused.next(), FailedWith(ErrorCode::invalid_argument));
}

TEST(TileSums, FailEverywhereInTimeWhenAContributorIsLost) {
  Scenario job({.ranks = 5});
  job.start([&](Node& node) {
    const std::vector ones(mib, 1);
    for (int round = 0;; ++round) {
      const Transfer sum = node.rank() == 0
                               ? reduce(node.collectives(), everyone, tag, ones, Reduce::sum)
                               : contribute(node.collectives(), 0, tag, ones, Reduce::sum);
      if (round == 2) job.mark("busy");
      const Completion& done = sum.wait();
      if (done.ok()) {
        EXPECT_TRUE(result_of<int>(sum) == std::vector(mib, node.rank() == 0 ? 5 : 1));
        continue;
      }
      EXPECT_THAT(done, FailedOrRevokedWith(ErrorCode::peer_lost));
      EXPECT_TRUE(job.fails_in_time(done, done.error.code));
      return job.meet("done", 4);
    }
  });
  job.await("busy", 5);
  job.kill(2);
}

Detached sum_in_every_way(Collectives& group, Rank rank, Inbox<std::vector<int>> result) {
  const Counts counts{1, 1};
  std::vector<int> values(2, 1);
  bool is_ok = (co_await async_barrier(group)).ok();
  is_ok &= (co_await async_allreduce(group, values, Reduce::sum)).ok();
  is_ok &= (co_await async_reduce_scatter(group, values, counts, Reduce::sum)).ok();
  values[rank] += static_cast<int>(rank);
  is_ok &= (co_await async_all_gather(group, values, counts)).ok();
  const Pending last = rank == 0 ? async_reduce(group, 1, tag, values, Reduce::sum)
                                 : async_contribute(group, 0, tag, values, Reduce::sum);
  is_ok &= (co_await last).ok();
  EXPECT_TRUE(is_ok);
  result(values);
}

TEST(Sums, CanBeAwaited) {
  Nodes nodes(2);
  const std::array<Inbox<std::vector<int>>, 2> results;
  for (const Rank rank : {0, 1}) sum_in_every_way(nodes[rank].collectives(), rank, results[rank]);
  EXPECT_THAT(results[0].next(), ElementsAre(8, 10));
  EXPECT_THAT(results[1].next(), ElementsAre(4, 5));
}

}  // namespace
}  // namespace landfall::test
