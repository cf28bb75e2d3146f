#include "landfall/report.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Snapshot snapshot_of(Rank size) {
  Snapshot snapshot{.rank = 2};
  for (Rank rank = 0; rank < size; ++rank) snapshot.peers.push_back({.rank = rank});
  PeerCounters& counters = snapshot.peers[1].counters;
  counters.messages_sent = 6;
  counters.bytes_sent = (1ULL << 53) + 1;
  counters.send_latency.buckets[3] = 2;
  counters.send_latency.buckets[10] = 3;
  counters.send_latency.buckets.back() = 1;
  counters.send_latency.sum = 40'500ms;
  return snapshot;
}

TEST(Json, StaysShortWhenEveryPeerIsAwaited) {
  Snapshot snapshot = snapshot_of(1000);
  for (PeerSnapshot& peer : snapshot.peers) peer.pending_receives = peer.rank == 2 ? 0 : 1;
  const std::string text = to_json(snapshot);
  EXPECT_LT(text.size(), 1000);
  EXPECT_EQ(nlohmann::json::parse(text)["receiving_from"].dump(), "[[0,1],[3,999]]");
}

TEST(Prometheus, HistogramsAreCumulativeAndInSeconds) {
  const std::string text = to_prometheus(snapshot_of(3));
  for (const std::string sample :
       {R"(_bucket{rank="2",peer="1",le="4e-06"} 0)", R"(_bucket{rank="2",peer="1",le="8e-06"} 2)",
        R"(_bucket{rank="2",peer="1",le="0.001024"} 5)",
        R"(_bucket{rank="2",peer="1",le="+Inf"} 6)", R"(_sum{rank="2",peer="1"} 40.5)",
        R"(_count{rank="2",peer="1"} 6)"}) {
    EXPECT_THAT(text, HasSubstr("\nlandfall_send_latency_seconds" + sample + '\n'));
  }
  EXPECT_THAT(text, HasSubstr(R"(landfall_sent_bytes_total{rank="2",peer="1"} 9007199254740993)"));
}

TEST(Prometheus, LeavesOutPeersWithoutHistory) {
  EXPECT_EQ(to_prometheus(snapshot_of(1000)), to_prometheus(snapshot_of(3)));
}

TEST(Prometheus, EverySeriesStandsOnceUnderItsFamily) {
  Snapshot snapshot = snapshot_of(4);
  snapshot.peers[3].state = PeerState::lost;
  std::istringstream lines(to_prometheus(snapshot));
  std::set<std::string> seen;
  std::string family;
  for (std::string line; std::getline(lines, line);) {
    EXPECT_TRUE(seen.insert(line.substr(0, line.rfind(' '))).second) << line;
    if (line.starts_with("# TYPE ")) family = line.substr(7, line.rfind(' ') - 7);
    if (line.starts_with('#')) continue;
    EXPECT_THAT(line, testing::MatchesRegex(
                          family + R"((_bucket|_sum|_count)?\{([a-z]+="[^"]+",?)+\} [0-9.e-]+)"));
  }
  EXPECT_TRUE(seen.contains(R"(landfall_peer_state{rank="2",peer="3",state="lost"})"));
}

TEST(Prometheus, TotalsAreFewSeriesInAJobOfAnySize) {
  Snapshot snapshot = snapshot_of(1000);
  for (PeerSnapshot& peer : snapshot.peers) peer.counters = snapshot.peers[1].counters;
  snapshot.peers[3].state = PeerState::lost;
  const std::string text = to_prometheus_totals(snapshot);
  EXPECT_LT(std::ranges::count(text, '{'), 100);
  EXPECT_THAT(text, HasSubstr("landfall_messages_sent_total{rank=\"2\"} 6000\n"));
  EXPECT_THAT(text, HasSubstr(R"(_bucket{rank="2",le="8e-06"} 2000)"));
  EXPECT_THAT(text, HasSubstr(R"(landfall_peers{rank="2",state="lost"} 1)"));
}

TEST(LatencySum, HoldsAYearOfFiftyThousandSendsInFlight) {
  using Seconds = std::chrono::duration<double>;
  EXPECT_GT(Seconds(decltype(Histogram::sum)::max()), 50'000 * Seconds(std::chrono::years(1)));
}

}  // namespace
}  // namespace landfall
