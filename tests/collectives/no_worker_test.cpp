// No worker runs on any rank until the last callback has been queued.

#include <pthread.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <set>

#include "tests/collectives/gate.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr Rank size = 5;
constexpr Tag tag = 3;
const Sources everyone = Sources::any();

std::string name_of_this_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return name.data();
}

std::size_t count_sum_threads() {
  std::size_t count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    count += name == "lf-sum" ? 1 : 0;
  }
  return count;
}

/// The parameter is the number of elements.
class WithNoWorker : public testing::TestWithParam<std::size_t> {
 protected:
  /// Each rank must queue one job, which is its callback.
  std::vector<Transfer> run(const auto& post) {
    for (Gate& gate : gates_) gate.shut();
    auto posted = on_each(size, [&](Rank rank) { return post(nodes_[rank].collectives(), rank); });
    for (Gate& gate : gates_) EXPECT_TRUE(gate.comes_to_hold(1));
    for (Rank rank = 0; rank < size; ++rank) {
      // It needs no worker either, and must not wait for the callback to start.
      EXPECT_THAT(block_on([&](auto then) { nodes_[rank].drain(std::move(then)); }), Succeeded());
    }
    for (Gate& gate : gates_) {
      const std::vector<Job*> jobs = gate.take();
      EXPECT_EQ(jobs.size(), 1);
      Gate::run(jobs);
    }
    for (const Transfer& each : posted) EXPECT_FALSE(each.stays_pending({}));
    return posted;
  }

  static std::vector<int> all(Rank value) { return std::vector<int>(GetParam(), value); }
  static Counts counts() { return Counts(size, GetParam() / size); }

  std::array<Gate, size> gates_;
  Nodes nodes_{size, [](Options& options) { options.log_level = LogLevel::error; }, 1, queues()};

 private:
  std::map<Rank, ReadyQueue*> queues() {
    std::map<Rank, ReadyQueue*> all;
    for (Rank rank = 0; rank < size; ++rank) all[rank] = &gates_[rank];
    return all;
  }
};

INSTANTIATE_TEST_SUITE_P(Elements, WithNoWorker, testing::Values(5, 5'000, 1'000'000));

TEST_P(WithNoWorker, Barrier) {
  EXPECT_THAT(wait_for(run([](Collectives& group, Rank) { return enter_barrier(group); })),
              Each(Succeeded()));
}

TEST_P(WithNoWorker, Allreduce) {
  for (const Transfer& sum :
       run([](Collectives&group, Rank rank) { return allreduce(group, all(rank), Reduce::sum); }))
    EXPECT_EQ(result_of<int>(sum), all(10));
}

TEST_P(WithNoWorker, AllreduceByAFunctionThatRunsAtOnce) {
  std::mutex mutex;
  std::set<std::string> threads;
  const auto add = [&](int lower, int higher) {
    if (thread_local bool is_noted = false; !std::exchange(is_noted, true)) {
      const std::scoped_lock lock(mutex);
      threads.insert(name_of_this_thread());
    }
    return lower + higher;
  };
  for (const Transfer& sum :
       run([&](Collectives&group, Rank rank) { return allreduce(group, all(rank), AtOnce(add)); }))
    EXPECT_EQ(result_of<int>(sum), all(10));
  if (GetParam() > size) {
    EXPECT_THAT(threads, ElementsAre("lf-sum"));
  }
}

TEST_P(WithNoWorker, ReduceScatter) {
  const auto sums = run([](Collectives& group, Rank rank) {
    return reduce_scatter(group, all(rank), counts(), Reduce::sum);
  });
  for (Rank rank = 0; rank < size; ++rank) {
    const std::vector<int> values = result_of<int>(sums[rank]);
    EXPECT_THAT(std::span(values).subspan(rank * counts()[0], counts()[0]), Each(10));
  }
}

TEST_P(WithNoWorker, AllGather) {
  std::vector<int> expected;
  for (Rank rank = 0; rank < size; ++rank) expected.insert(expected.end(), counts()[0], rank);
  for (const Transfer& whole :
       run([](Collectives&group, Rank rank) { return all_gather(group, all(rank), counts()); }))
    EXPECT_EQ(result_of<int>(whole), expected);
}

TEST_P(WithNoWorker, ReductionToAnOwner) {
  const auto posted = run([](Collectives& group, Rank rank) {
    return rank == 2 ? reduce(group, everyone, tag, all(rank), Reduce::sum)
                     : contribute(group, 2, tag, all(rank), Reduce::sum);
  });
  EXPECT_EQ(result_of<int>(posted[2]), all(10));
}

TEST_P(WithNoWorker, Multicast) {
  const std::size_t bytes = GetParam() * 16;
  for (const Transfer& tile : run([&](Collectives&group, Rank rank) {
         return rank == 0 ? multicast(group, everyone, tag, pattern(bytes))
                          : receive_multicast(group, 0, everyone, tag, bytes);
       }))
    EXPECT_TRUE(tile.holds(bytes));
}

TEST_P(WithNoWorker, MembersThatDisagreeFail) {
  EXPECT_THAT(wait_for(run([](Collectives& group, Rank rank) {
                return allreduce(group, all(rank), rank == 1 ? Reduce::max : Reduce::sum);
              })),
              Each(FailedOrRevokedWith(ErrorCode::invalid_argument)));
}

TEST(AProgramsFunction, RunsAndIsDestroyedOnlyOnWorkers) {
  for (const std::size_t count : {std::size_t{1}, mib}) {
    const Inbox<std::string> ends;
    Nodes nodes(2);
    std::vector<std::vector<int>> values(2, std::vector(count, 1));
    const auto post = [&](Rank rank, Callback then) {
      const std::shared_ptr<void> capture(nullptr, [=](void*) { ends(name_of_this_thread()); });
      const auto add = [capture](int lower, int higher) {
        thread_local const bool is_worker = name_of_this_thread() == "lf-worker";
        return is_worker ? lower + higher : 0;
      };
      nodes[rank].collectives().allreduce(values[rank], add, std::move(then));
    };
    post(0, {});
    EXPECT_THAT(block_on([&](auto then) { post(1, std::move(then)); }), Succeeded());
    EXPECT_THAT(drain(nodes[0]), Succeeded());
    EXPECT_THAT(values, Each(Each(2)));
    // The second may have ended before its post returned, and so on this thread.
    for (int end = 0; end < 2; ++end)
      EXPECT_THAT(ends.next(), testing::AnyOf("lf-worker", name_of_this_thread()));
  }
}

TEST(SumThreads, BeginWithTheFirstLargeSumAndEndWithTheNode) {
  Nodes nodes(2);
  const auto add_up = [&](std::size_t count) {
    for (const Transfer& sum : on_each(2, [&](Rank rank) {
           return allreduce(nodes[rank].collectives(), std::vector(count, 1), Reduce::sum);
         }))
      EXPECT_THAT(result_of<int>(sum), Each(2));
  };
  add_up(1000);
  EXPECT_EQ(count_sum_threads(), 0);
  for (int round = 0; round < 3; ++round) add_up(mib);
  EXPECT_EQ(count_sum_threads(), 2);
  for (const Rank rank : {0, 1}) EXPECT_FALSE(nodes[rank].close());
  EXPECT_TRUE(eventually([] { return count_sum_threads() == 0; }));
}

TEST(SumThreads, ThatAreHeldUpDelayCloseButNoOtherSum) {
  Nodes nodes(2);
  const Inbox<bool> entered;
  const Inbox<bool> resume;
  const auto add_slowly = [=, is_first = true](int lower, int higher) mutable {
    if (std::exchange(is_first, false)) {
      entered(true);
      resume.next();
    }
    return lower + higher;
  };
  const std::vector ones(mib, 1);
  const Transfer held = allreduce(nodes[0].collectives(), ones, AtOnce(add_slowly));
  allreduce(nodes[1].collectives(), ones, std::plus<>());
  entered.next();
  for (const Transfer& sum : on_each(
           2, [&](Rank rank) { return allreduce(nodes[rank].collectives(), ones, Reduce::sum); }))
    EXPECT_THAT(result_of<int>(sum), Each(2));

  const Inbox<bool> closed;
  const std::jthread closer([&] { closed(!nodes[0].close()); });
  EXPECT_TRUE(closed.stays_empty());
  resume(true);
  EXPECT_TRUE(closed.next());
  EXPECT_THAT(held.wait(), FailedWith(ErrorCode::closed));
}

TEST(AnOwner, AddsUpManySmallTilesInRankOrder) {
  constexpr Rank ranks = 70;
  Nodes nodes(ranks);
  const auto posted = on_each(ranks, [&](Rank rank) {
    const std::vector<RankRun> own(100, {rank, rank, 0});
    return rank == 0 ? reduce(nodes[0].collectives(), everyone, tag, own, AtOnce(&join_runs))
                     : contribute(nodes[rank].collectives(), 0, tag, own, &join_runs);
  });
  EXPECT_THAT(result_of<RankRun>(posted[0]), Each(RankRun{0, ranks - 1, 0}));
  EXPECT_THAT(wait_for(posted), Each(Succeeded()));
}

}  // namespace
}  // namespace landfall::test
