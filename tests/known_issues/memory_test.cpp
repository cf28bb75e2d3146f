// Stated bounds that are passed.

#include <fmt/format.h>

#include <fstream>

#include "tests/cluster/resources.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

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

}  // namespace
}  // namespace landfall::test
