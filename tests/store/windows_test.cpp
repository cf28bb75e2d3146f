// What askers can make an owner hold, and that their windows hold up no get for good.

#include <gmock/gmock.h>

#include "tests/store/simulated_network.hpp"
#include "tests/support/payload.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

constexpr int window = 4608;  // In a small job.

struct Askers {
  explicit Askers(Rank size, const StoreOptions& options = {}, std::uint64_t seed = 1)
      : random(seed), network(random, size, 1) {
    for (Rank rank = 0; rank < size; ++rank)
      network.machine(rank).open(options, store::Cache::make_pool(options));
  }

  void publish(BlockName name) {
    store::Directory& directory = network.machine(name.owner).directory();
    if (!directory.contains(name.key))
      directory.publish(name.key, name.key + 1, {bytes, network.on_release([] {})});
  }
  GetId get(Rank rank, BlockName name, std::int32_t priority = 0) {
    network.machine(rank).gets().start(
        GetId{++posted}, {&name, 1}, priority,
        [this](const Completion& done, const std::vector<Pinned>&) { ++ends[done.error.code]; });
    return GetId{posted};
  }
  /// Until nothing is left to do.
  void run() {
    while (network.run_next()) {
      most_grants = std::max(most_grants, network.machine(0).peers().waiting_grants());
      most_operations = std::max(most_operations, network.pending_operations());
    }
  }

  Bytes bytes = pattern(4100);
  std::uint64_t posted = 0;
  std::map<ErrorCode, int> ends;
  std::size_t most_grants = 0;  ///< That have waited at rank 0.
  std::size_t most_operations = 0;
  sim::Random random;
  SimulatedNetwork network;
};

TEST(AskWindows, BoundTheGrantsThatAnOwnerKeepsWaiting) {
  Askers job(2);
  job.publish({0, 0});
  for (int count = 0; count < 4 * window; ++count) job.get(1, {0, 0});
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, 4 * window)));
  EXPECT_LE(job.most_grants, window);
}

TEST(AskWindows, OfManyRanksShareWhatAnOwnerHasUnderWay) {
  constexpr Rank askers = 64;
  constexpr int gets = 500;
  Askers job(askers + 1);
  for (Rank rank = 1; rank <= askers; ++rank) {
    for (int count = 0; count < gets; ++count) job.get(rank, {0, 0});
  }
  job.run();
  job.publish({0, 0});
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, askers * gets)));
  EXPECT_LT(job.most_operations, askers * gets / 3);
}

TEST(AskWindows, ALongRunOfPublishesTellsARankToAskAgainInTurn) {
  constexpr BlockKey keys = 20'000;
  Askers job(2, {.waiting_gets = 0});
  job.bytes = {};
  for (BlockKey key = 0; key < keys; ++key) job.get(1, {0, key});
  job.run();
  for (BlockKey key = 0; key < keys; ++key) {
    job.publish({0, key});
    job.network.run_for({});
  }
  EXPECT_LT(job.network.pending_operations(), window + 10);
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, keys)));
}

TEST(AskWindows, AreNotFilledByKeysThatAreNotPublished) {
  Askers job(2);
  job.publish({0, 0});
  for (int count = 0; count < 2 * window; ++count) job.get(1, {0, 1});
  job.get(1, {0, 0});
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, 1)));
}

TEST(AskWindows, EndWithTheirSessionAlthoughNoGetIsLeft) {
  Askers job(2);
  job.publish({0, 0});
  for (int count = 0; count < window; ++count)
    job.network.machine(1).gets().cancel(job.get(1, {0, 0}));
  job.network.end_session(0, 1, 1ms);
  job.network.run_for(10s);
  job.get(1, {0, 0});
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, 1), Pair(ErrorCode::cancelled, window)));
}

TEST(AskWindows, LetAnOwnerAskDuringAStreamOfGrants) {
  constexpr int stream = 8 * window;
  Askers job(2);
  job.publish({0, 0});
  job.publish({1, 0});
  for (int count = 0; count < stream; ++count) job.get(1, {0, 0});
  while (job.network.machine(0).peers().waiting_grants() < window / 4)
    ASSERT_TRUE(job.network.run_next());
  for (int count = 0; count < 2; ++count) job.get(0, {1, 0});
  while (job.network.machine(0).snapshot().pending_gets > 0) ASSERT_TRUE(job.network.run_next());
  EXPECT_LT(job.ends[ErrorCode::ok], 2 * window);
  job.run();
  EXPECT_THAT(job.ends, ElementsAre(Pair(ErrorCode::ok, stream + 2)));
}

TEST(AskWindows, LeaveNoGetPendingBetweenRanksThatAskEachOther) {
  constexpr BlockKey keys = 4;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Askers job(2, {.waiting_gets = seed % 2 == 0 ? 100U : 1U << 18}, seed);
    for (int step = 0; step < 12; ++step) {
      const Rank rank = job.random.below(2);
      const BlockName name{1 - rank, job.random.below(keys)};
      const auto priority = static_cast<std::int32_t>(job.random.below(3));
      for (std::uint64_t count = job.random.below(2 * window); count > 0; --count) {
        const GetId id = job.get(rank, name, priority);
        if (job.random.one_in(50)) job.network.machine(rank).gets().cancel(id);
      }
      if (job.random.one_in(2)) job.publish(name);
      if (job.random.one_in(6)) job.network.end_session(0, 1, job.random.spread(1ms, 2s));
      job.network.run_for(job.random.spread(10us, 5s));
    }
    for (BlockKey key = 0; key < 2 * keys; ++key) job.publish({key < keys ? 0U : 1U, key % keys});
    job.run();
    for (const Rank rank : {0, 1}) {
      EXPECT_EQ(job.network.machine(rank).snapshot().pending_gets, 0) << "seed " << seed;
      EXPECT_TRUE(job.network.machine(rank).peers().is_idle()) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace landfall::test
