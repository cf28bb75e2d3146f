// Stated bounds that are passed, and stated limits that are off.

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "landfall/collectives.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(MemoryBound, HoldsForOpenOffers) {
  constexpr std::size_t budget = 128 * mib;
  constexpr Rank ranks = 8;
  Scenario job(
      {.ranks = ranks, .configure = [](Options& options) { options.early_budget_bytes = budget; }});
  job.start([&](Node& node) {
    if (node.rank() != 0) {
      job.await("ready");
      static const std::array<char, 8> record{};
      for (Tag each = node.rank(); each < budget / 480; each += ranks)
        node.send(0, each, record, {});
      job.linger("sent");
    }
    node.ready_queue().push(Batch(Job::from([&] { job.linger("busy"); })));
    job.await("busy");
    node.on_offer({}, [](const Offer&) {});
    const std::size_t before = resident_bytes();
    job.mark("ready");
    job.await("sent", ranks - 1);
    std::this_thread::sleep_for(4s);
    {
      const KnownIssue issue("MiB more");
      EXPECT_LE((peak_resident_bytes() - before) / mib, budget / mib + 18)
          << "MiB more are resident";
    }
    job.linger("checked");
  });
  job.await("checked");
  job.kill(ranks_between(0, ranks));
}

TEST(HeavyMemoryBound, HoldsUnderABurstOfRevocations) {
  constexpr ChannelId count = 2'000'000;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    const std::size_t before = resident_bytes();
    const auto last = receive(node.channel(count), node.rank(), tag, 0);
    if (node.rank() == 0) node.subscribe(tag, {}, [](Message) {});
    for (Tag each = 0; node.rank() == 0 && each < 100; ++each) node.receive(1, each, {}, {});
    job.meet("ready", 3);
    const std::string reason(200, 'r');
    for (ChannelId id = 1; node.rank() == 1 && id <= count; ++id) node.channel(id).revoke(reason);
    EXPECT_THAT(last.wait(), FailedWith(ErrorCode::revoked));
    job.meet("revoked", 3);
    if (node.rank() == 1) return;
    const KnownIssue issue("MiB more");
    const std::size_t about = 17 + std::size_t{32} * count / mib;
    EXPECT_LE((peak_resident_bytes() - before) / mib, about * 3 / 2) << "MiB more are resident";
  });
}

/// `rows` are those of a graph for one rank. The manual allows a quarter more, and the program.
void expect_replay_within(std::size_t memory_mib, const std::string& rows) {
  const TemporaryFolder folder;
  const std::string graph = folder.path() / "graph.csv";
  std::ofstream(graph) << "task,rank,work_us,bytes,inputs\n" << rows;
  const std::string report =
      launch::run_command({LANDFALL_COMMAND, "replay", graph, "--json", "--workers=1",
                           "--normal-priority", fmt::format("--memory={}MiB", memory_mib)});
  const std::string key = "\"peak_rss_mb\":";
  const std::size_t at = report.find(key);
  ASSERT_NE(at, std::string::npos) << report;
  const KnownIssue issue("MiB at the peak");
  EXPECT_LE(std::stoul(report.substr(at + key.size())), memory_mib * 5 / 4 + 48)
      << "MiB at the peak";
}

TEST(ReplayMemory, HoldsForTilesThatGrow) {
  std::string rows = "0,0,0,8,\n";
  for (std::size_t task = 1; task < 20; ++task) {
    rows += fmt::format("{},0,0,{},{}\n", task, (64 + 2 * task) * mib, task - 1);
  }
  expect_replay_within(210, rows);
}

TEST(ReplayMemory, HoldsForRecordsWhoseSizeChangesByPhase) {
  std::string rows = "0,0,0,0,\n";
  for (std::size_t phase = 0, barrier = 0; phase < 20; ++phase) {
    const std::size_t size = 4 * kib + 128 * phase;
    const std::size_t end = barrier + 1 + 6 * mib / size;
    std::string inputs;
    for (std::size_t task = barrier + 1; task < end; ++task) {
      rows += fmt::format("{},0,0,{},{}\n", task, size, barrier);
      inputs += fmt::format("{} ", task);
    }
    rows += fmt::format("{},0,0,0,{}\n", end, inputs);
    barrier = end;
  }
  expect_replay_within(8, rows);
}

TEST(CopyLimit, AllowsExactlyHalfOfTheBudget) {
  Nodes nodes(1);
  const Bytes half(Options{}.copy_budget_bytes / 2);
  const KnownIssue issue("too_large");
  EXPECT_EQ(nodes[0].send_copy(0, tag, half), ErrorCode::ok);
}

TEST(CopyLimit, CallsTheLargestSizeTooLarge) {
  Nodes nodes(1);
  const char byte = 0;
  const KnownIssue issue("bad_alloc|no_room");
  EXPECT_NO_THROW(EXPECT_EQ(nodes[0].send_copy(0, tag, {&byte, SIZE_MAX}), ErrorCode::too_large));
}

TEST(MulticastLoad, IsAtMostOneAndAHalfTilesForEachReceiver) {
  constexpr Rank ranks = 12;
  constexpr std::size_t size = 384 * kib;
  Nodes nodes(ranks);
  std::vector<Bytes> tiles(ranks, Bytes(size));
  const Completions done;
  for (Rank rank = 1; rank < ranks; ++rank) {
    nodes[rank].collectives().receive_multicast(0, Sources::any(), tag, tiles[rank], done);
  }
  std::this_thread::sleep_for(1s);
  nodes[0].collectives().multicast(Sources::any(), tag, tiles[0], done);
  for (Rank rank = 0; rank < ranks; ++rank) EXPECT_THAT(done.next(), Succeeded());
  const KnownIssue issue("bytes were sent");
  for (Rank rank = 1; rank < ranks; ++rank) {
    std::uint64_t sent = 0;
    for (const PeerSnapshot& peer : inspect(nodes[rank]).peers) sent += peer.counters.bytes_sent;
    EXPECT_LE(sent, size * 3 / 2 + 4 * kib) << "bytes were sent by rank " << rank;
  }
}

}  // namespace
}  // namespace landfall::test
