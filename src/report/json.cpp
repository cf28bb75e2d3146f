#include <nlohmann/json.hpp>

#include "landfall/report.hpp"
#include "report/state_name.hpp"

namespace landfall {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t most_troubled_peers = 32;

/// Takes ranks in rising order.
class Ranges {
 public:
  void add(Rank rank) {
    if (ranges_.empty() || ranges_.back()[1] + 1 != rank) ranges_.push_back({rank, rank});
    ranges_.back()[1] = rank;
  }
  [[nodiscard]] Json json() const { return ranges_; }

 private:
  std::vector<std::array<Rank, 2>> ranges_;
};

template <typename Predicate>
Json peers_where(const Snapshot& snapshot, Predicate predicate) {
  Ranges ranges;
  for (const PeerSnapshot& peer : snapshot.peers) {
    if (predicate(peer)) ranges.add(peer.rank);
  }
  return ranges.json();
}

Json describe(const PendingOperation& operation) {
  Ranges peers;
  for (const Rank rank : operation.peers) peers.add(rank);
  const char* const kind = operation.is_send ? "send" : "receive";
  return {{"kind", operation.is_get ? "get" : kind},
          {"peers", peers.json()},
          {"channel", operation.channel},
          {"tag", operation.tag},
          {"collective", operation.is_collective},
          {"bytes", operation.size},
          {"label", operation.label},
          {"stage", operation.stage},
          {"age_ms", operation.age.count()}};
}

Json troubled_peers(const Snapshot& snapshot) {
  Json peers = Json::array();
  for (const PeerSnapshot& peer : snapshot.peers) {
    const bool is_sound = peer.state == PeerState::live && peer.unanswered_for.count() == 0;
    if (is_sound || peer.state == PeerState::left) continue;
    peers.push_back({{"rank", peer.rank},
                     {"address", peer.address},
                     {"state", report::state_name(peer.state)},
                     {"unanswered_ms", peer.unanswered_for.count()}});
    if (peers.size() == most_troubled_peers) break;
  }
  return peers;
}

Json totals(const Snapshot& snapshot) {
  const auto sum = [&](std::uint64_t PeerCounters::*counter) {
    std::uint64_t total = 0;
    for (const PeerSnapshot& peer : snapshot.peers) total += peer.counters.*counter;
    return total;
  };
  return {{"messages_sent", sum(&PeerCounters::messages_sent)},
          {"bytes_sent", sum(&PeerCounters::bytes_sent)},
          {"messages_received", sum(&PeerCounters::messages_received)},
          {"bytes_received", sum(&PeerCounters::bytes_received)},
          {"failures", sum(&PeerCounters::failures)},
          {"corrupt_frames", sum(&PeerCounters::corrupt_frames)},
          {"refusals", sum(&PeerCounters::refusals)}};
}

Json describe(const ProgressUsage& usage) {
  constexpr std::chrono::milliseconds unit(1);
  return {{"cpu_ms", usage.running / unit}, {"wait_ms", usage.waiting / unit}};
}

}  // namespace

std::string to_json(const Snapshot& snapshot) {
  using Peer = const PeerSnapshot&;
  Json oldest = Json::array();
  for (const PendingOperation& operation : snapshot.oldest) oldest.push_back(describe(operation));
  const Json report{
      {"rank", snapshot.rank},
      {"generation", snapshot.generation},
      {"pending_operations", snapshot.pending_operations},
      {"quiet_ms", snapshot.quiet_for ? Json(snapshot.quiet_for->count()) : Json()},
      {"early_bytes", snapshot.early_bytes},
      {"early_bytes_peak", snapshot.early_bytes_peak},
      {"early_budget_bytes", snapshot.early_budget_bytes},
      {"sockets", snapshot.sockets},
      {"sockets_peak", snapshot.sockets_peak},
      {"sending_to", peers_where(snapshot, [](Peer peer) { return peer.pending_sends > 0; })},
      {"receiving_from",
       peers_where(snapshot, [](Peer peer) { return peer.pending_receives > 0; })},
      {"early_from", peers_where(snapshot, [](Peer peer) { return peer.early_bytes > 0; })},
      {"lost", peers_where(snapshot, [](Peer peer) { return peer.state == PeerState::lost; })},
      {"left", peers_where(snapshot, [](Peer peer) { return peer.state == PeerState::left; })},
      {"troubled_peers", troubled_peers(snapshot)},
      {"totals", totals(snapshot)},
      {"progress", describe(snapshot.progress)},
      {"oldest", std::move(oldest)}};
  // A label is cut to length, perhaps in the middle of a character.
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace landfall
