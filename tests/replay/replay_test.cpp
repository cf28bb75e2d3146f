#include "replay/run/replay.hpp"

#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "landfall/block_on.hpp"
#include "replay/graph/patterns.hpp"
#include "replay/graph/shapes.hpp"
#include "replay/messaging/landfall_messenger.hpp"
#include "replay/messaging/team.hpp"
#include "replay/plan/plan.hpp"
#include "tests/replay/graphs.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Runs `body(messenger, scheduler)` as each rank of a job in this process. Returns the futures.
template <typename Body>
auto on_ranks(Rank ranks, unsigned workers, Body body) {
  const test::TemporaryFolder folder;
  std::vector<std::future<std::invoke_result_t<Body, Messenger&, Scheduler&>>> results(ranks);
  for (Rank rank = 0; rank < ranks; ++rank) {
    results[rank] = std::async(std::launch::async, [&, rank] {
      Scheduler scheduler({.workers = workers, .worker_class = WorkerClass::normal});
      LandfallMessenger messenger(
          scheduler, {.rank = rank, .size = ranks, .job_dir = folder.path(), .interface = "lo"});
      return body(messenger, scheduler);
    });
  }
  for (const auto& result : results) result.wait();
  return results;
}

Report run(const Graph& graph, Rank ranks, unsigned workers, const Window& window = {}) {
  const Plan plan(graph, {.ranks = ranks, .cores = workers});
  auto reports = on_ranks(ranks, workers, [&](Messenger& messenger, Scheduler& scheduler) {
    return run_part(plan.part(messenger.rank()), messenger, scheduler, {.window = window});
  });
  const Report report = reports.front().get();
  for (Rank rank = 1; rank < ranks; ++rank) EXPECT_EQ(reports[rank].get().digest, report.digest);
  return report;
}

TEST(Replay, DigestIgnoresRanksWorkersAndWindow) {
  for (const ShapeInfo& shape : shapes()) {
    SCOPED_TRACE(shape.name);
    const Graph graph = generate(Recipe{std::string(shape.name), 5, 400, 1, 0.02, 0.01});
    const std::uint64_t digest = run(graph, 1, 1).digest;
    EXPECT_EQ(run(graph, 5, 2).digest, digest);
    EXPECT_EQ(run(graph, 3, 2, {.memory_bytes = 1, .receives = 1, .bulk_sends = 1}).digest, digest);
    EXPECT_EQ(run(graph, 3, 2, {.receives = 1, .sends = 1}).digest, digest);
  }
}

TEST(Replay, HostsOfDifferentSizesRelayTheSameBlocksOrRefuseToStart) {
  const Graph graph =
      graph_of("0,0,1,2000000,\n1,1,100000,0,0\n2,2,1,0,0\n3,1,100000,0,\n4,1,100000,0,\n");
  const auto run_with = [&](Plan::Planners planners) {
    return on_ranks(3, 1,
                    [&](Messenger& messenger, Scheduler& scheduler) {
                      const Plan plan(graph, {3, messenger.rank() == 2 ? 1U : 8U, 2.4e8}, planners);
                      return run_part(plan.part(messenger.rank()), messenger, scheduler, {}).digest;
                    })
        .front()
        .get();
  };
  EXPECT_EQ(run_with(Plan::Planners::each_host), run(graph, 1, 1).digest);
  EXPECT_THAT([&] { run_with(Plan::Planners::one); },
              ThrowsMessage<Exception>(HasSubstr("the same --cores")));
}

TEST(Replay, PopularTilesAreRelayedAndGiveTheSameDigest) {
  const Graph graph =
      generate(PatternRecipe{.name = "popular-tiles", .ranks = 6, .bytes = 16 << 20});
  const std::uint64_t digest = run(graph, 1, 1).digest;
  EXPECT_EQ(run(graph, 6, 2, {.memory_bytes = 1, .receives = 1, .bulk_sends = 1}).digest, digest);

  const Plan plan(graph, {.ranks = 6});
  auto sent = on_ranks(6, 1, [&](Messenger& messenger, Scheduler& scheduler) {
    EXPECT_EQ(run_part(plan.part(messenger.rank()), messenger, scheduler, {}).digest, digest);
    const Node& node = dynamic_cast<LandfallMessenger&>(messenger).node();
    std::uint64_t bytes = 0;
    for (const auto& peer :
         block_on<Snapshot>([&](auto then) { node.inspect(std::move(then)); }).peers)
      bytes += peer.counters.bytes_sent;
    return bytes;
  });
  EXPECT_LT(sent.front().get(), plan.totals().bytes);
}

TEST(Replay, DigestDependsOnEveryTaskAndEdge) {
  const std::uint64_t digest = run(graph_of("0,0,0,0,\n1,0,0,8,0\n2,0,0,8,\n"), 1, 1).digest;
  for (const char* other : {"0,0,0,0,\n1,0,0,8,\n2,0,0,8,\n", "0,0,0,0,\n1,0,0,8,0\n2,0,0,9,\n",
                            "0,0,0,0,\n1,0,0,8,0\n3,0,0,8,\n", "0,0,0,0,\n1,0,0,8,0\n"}) {
    EXPECT_NE(run(graph_of(other), 1, 1).digest, digest) << other;
  }
}

TEST(Replay, TasksTakeTheirWorkAndOnlyRecordsAreTimed) {
  const Report report =
      run(graph_of("0,0,20000,4096,\n1,1,30000,4097,0\n2,0,0,0,1\n3,1,10000,0,2\n"), 3, 1);
  EXPECT_GE(report.seconds, 0.06);
  EXPECT_DOUBLE_EQ(report.worker_time.work, 0.06);
  EXPECT_EQ(report.records, 2);
  EXPECT_GT(report.record.p99_us, 0);
  EXPECT_GE(report.record_callback.max_us, report.record.max_us);
  EXPECT_EQ(report.clock_error_us, 0);
}

/// Flips a bit in one byte of each large block after the wire's checksum has passed it.
class FaultyMemory final : public Messenger {
 public:
  FaultyMemory(Messenger& inner, std::size_t byte) : inner_(inner), byte_(byte) {}

  [[nodiscard]] Rank rank() const override { return inner_.rank(); }
  [[nodiscard]] Rank size() const override { return inner_.size(); }
  void abort(std::string_view reason) override { inner_.abort(reason); }
  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    inner_.send(destination, tag, block, priority, std::move(callback));
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    inner_.receive(source, tag, buffer, priority,
                   [buffer, byte = byte_, callback = std::move(callback)](Completion done) mutable {
                     if (done.size == 1'000'001) buffer.bytes()[byte] ^= std::byte{0x80};
                     callback(std::move(done));
                   });
  }

 private:
  Messenger& inner_;
  std::size_t byte_;
};

TEST(Replay, AWrongByteFailsEveryRank) {
  const Graph graph = graph_of("40,0,0,1000001,\n41,1,0,8,40\n42,2,0,8,41\n");
  const Plan plan(graph, {.ranks = 3});
  for (const std::size_t byte : {0, 7, 8, 15, 16, 23, 24, 1'000'000}) {
    const auto run_faulty = [&](Messenger& messenger, Scheduler& scheduler) {
      FaultyMemory faulty(messenger, byte);
      run_part(plan.part(faulty.rank()), faulty, scheduler, {});
    };
    for (auto& rank : on_ranks(3, 1, run_faulty)) {
      EXPECT_THAT(
          [&] { rank.get(); },
          ThrowsMessage<Exception>(HasSubstr("task 40, from rank 0, has the wrong contents")))
          << "byte " << byte;
    }
  }
}

TEST(Replay, RanksWithDifferentGraphsRefuseToRun) {
  for (auto& rank : on_ranks(2, 1, [&](Messenger&messenger, Scheduler&scheduler) {
         const Graph graph = generate(Recipe{.ranks = 2, .tasks = 10U + messenger.rank()});
         run_part(Plan(graph, {.ranks = 2}).part(messenger.rank()), messenger, scheduler,
                  {.window{.memory_bytes = 1}});
       })) {
    EXPECT_THAT([&] { rank.get(); }, ThrowsMessage<Exception>(HasSubstr("different graphs")));
  }
}

TEST(Team, CollectivesReachEveryRankOfADeepTree) {
  constexpr Rank ranks = 12;
  for (auto& rank : on_ranks(ranks, 1, [&](Messenger&messenger, Scheduler& /*scheduler*/) {
         Team team(messenger);
         std::vector<Rank> all(messenger.rank() == 0 ? ranks : 0);
         std::iota(all.begin(), all.end(), 0);
         EXPECT_EQ(team.gather(messenger.rank()), all);
         const auto add = [](Rank& sum, Rank more) { sum += more; };
         EXPECT_EQ(team.broadcast(team.reduce(messenger.rank(), add)), 66);
         EXPECT_EQ(team.synchronize_clocks().offset.count(), 0);
         team.barrier();
       })) {
    rank.get();
  }
}

}  // namespace
}  // namespace landfall::replay
