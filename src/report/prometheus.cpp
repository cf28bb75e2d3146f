#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>

#include "landfall/report.hpp"
#include "report/state_name.hpp"

namespace landfall {
namespace {

using Seconds = std::chrono::duration<double>;

struct Counter {
  std::string_view name;
  std::uint64_t PeerCounters::*field;
  std::string_view help;
};

constexpr std::array counters{
    Counter{"messages_sent_total", &PeerCounters::messages_sent,
            "Messages that the peer confirmed."},
    Counter{"sent_bytes_total", &PeerCounters::bytes_sent, "Payload that the peer confirmed."},
    Counter{"messages_received_total", &PeerCounters::messages_received, "Messages received."},
    Counter{"received_bytes_total", &PeerCounters::bytes_received, "Payload received."},
    Counter{"failures_total", &PeerCounters::failures, "Operations that ended in an error."},
    Counter{"connections_total", &PeerCounters::connections, "Control connections made."},
    Counter{"corrupt_frames_total", &PeerCounters::corrupt_frames, "Frames with a bad checksum."},
    Counter{"refusals_total", &PeerCounters::refusals, "Times that the early budget was full."},
};

/// Leaving out the rest keeps a job's series in step with its traffic, not with its size squared.
bool has_history(const PeerSnapshot& peer) {
  return peer.state != PeerState::live || peer.connected || peer.unanswered_for.count() > 0 ||
         peer.pending_sends + peer.pending_receives + peer.early_bytes > 0 ||
         std::ranges::any_of(counters,
                             [&](const Counter& c) { return peer.counters.*c.field > 0; });
}

PeerSnapshot sum_of(const std::vector<PeerSnapshot>& peers) {
  PeerSnapshot sum;
  Histogram& latency = sum.counters.send_latency;
  for (const PeerSnapshot& peer : peers) {
    sum.unanswered_for = std::max(sum.unanswered_for, peer.unanswered_for);
    sum.pending_sends += peer.pending_sends;
    for (const Counter& counter : counters)
      sum.counters.*counter.field += peer.counters.*counter.field;
    std::ranges::transform(latency.buckets, peer.counters.send_latency.buckets,
                           latency.buckets.begin(), std::plus{});
    latency.sum += peer.counters.send_latency.sum;
  }
  return sum;
}

class Exposition {
 public:
  explicit Exposition(const Snapshot& snapshot) : rank_(snapshot.rank) {
    for (const PeerSnapshot& peer : snapshot.peers) {
      if (has_history(peer)) peers_.push_back(&peer);
    }
  }

  /// Its series have no label `peer`.
  Exposition(Rank rank, const PeerSnapshot& sum) : rank_(rank), peers_{&sum}, names_peers_(false) {}

  void node_gauge(std::string_view name, std::uint64_t value, std::string_view help) {
    node_value(name, "gauge", value, help);
  }

  void node_seconds(std::string_view name, Seconds total, std::string_view help) {
    node_value(name, "counter", total.count(), help);
  }

  template <typename Getter>
  void for_peers(std::string_view name, std::string_view type, Getter get, std::string_view help) {
    begin(name, type, help);
    for (const PeerSnapshot* peer : peers_) sample(name, *peer, "", std::invoke(get, *peer));
  }

  void states() {
    begin("peer_state", "gauge", "1 for the state that the peer is in.");
    for (const PeerSnapshot* peer : peers_) {
      sample("peer_state", *peer, fmt::format(",state=\"{}\"", report::state_name(peer->state)), 1);
    }
  }

  void state_counts(const std::vector<PeerSnapshot>& peers) {
    begin("peers", "gauge", "How many ranks are in each state, this one included.");
    for (std::size_t i = 0; i < report::state_names.size(); ++i) {
      sample("peers", {}, fmt::format(",state=\"{}\"", report::state_names[i]),
             std::ranges::count(peers, static_cast<PeerState>(i), &PeerSnapshot::state));
    }
  }

  void traffic() {
    for (const Counter& counter : counters) {
      for_peers(
          counter.name, "counter",
          [&](const PeerSnapshot& peer) { return peer.counters.*counter.field; }, counter.help);
    }
    begin("send_latency_seconds", "histogram", "From posting a send to its confirmation.");
    for (const PeerSnapshot* peer : peers_) {
      if (peer->counters.messages_sent > 0 || !names_peers_) latency(*peer);
    }
  }

  std::string take() { return std::move(text_); }

 private:
  void node_value(std::string_view name, std::string_view type, auto value, std::string_view help) {
    begin(name, type, help);
    fmt::format_to(out(), "landfall_{}{{rank=\"{}\"}} {}\n", name, rank_, value);
  }

  void latency(const PeerSnapshot& peer) {
    const Histogram& histogram = peer.counters.send_latency;
    std::uint64_t count = 0;
    for (std::size_t i = 0; i < histogram.buckets.size(); ++i) {
      count += histogram.buckets[i];
      const bool is_last = i + 1 == histogram.buckets.size();
      const double bound_s = Seconds(std::chrono::microseconds(1LL << i)).count();
      sample("send_latency_seconds_bucket", peer,
             is_last ? ",le=\"+Inf\"" : fmt::format(",le=\"{}\"", bound_s), count);
    }
    sample("send_latency_seconds_sum", peer, "", Seconds(histogram.sum).count());
    sample("send_latency_seconds_count", peer, "", count);
  }

  void begin(std::string_view name, std::string_view type, std::string_view help) {
    fmt::format_to(out(), "# HELP landfall_{0} {1}\n# TYPE landfall_{0} {2}\n", name, help, type);
  }

  template <typename Number>
  void sample(std::string_view name, const PeerSnapshot& peer, std::string_view more_labels,
              Number value) {
    const std::string peer_label = names_peers_ ? fmt::format(",peer=\"{}\"", peer.rank) : "";
    fmt::format_to(out(), "landfall_{}{{rank=\"{}\"{}{}}} {}\n", name, rank_, peer_label,
                   more_labels, value);
  }

  std::back_insert_iterator<std::string> out() { return std::back_inserter(text_); }

  Rank rank_;
  std::vector<const PeerSnapshot*> peers_;
  bool names_peers_ = true;
  std::string text_;
};

void describe_node(const Snapshot& snapshot, Exposition& page) {
  page.node_gauge("generation", snapshot.generation, "0 at first, higher after each restart.");
  page.node_gauge("pending_operations", snapshot.pending_operations, "Posted and not complete.");
  page.node_gauge("early_bytes", snapshot.early_bytes, "Held for messages without a receive.");
  page.node_gauge("early_peak_bytes", snapshot.early_bytes_peak, "The most that was held.");
  page.node_gauge("early_budget_bytes", snapshot.early_budget_bytes, "The most that may be held.");
  page.node_gauge("sockets", snapshot.sockets, "Open sockets.");
  page.node_gauge("sockets_peak", snapshot.sockets_peak, "The most that were open.");
  page.node_seconds("progress_cpu_seconds_total", snapshot.progress.running,
                    "CPU time of the control thread and the movers.");
  page.node_seconds("progress_wait_seconds_total", snapshot.progress.waiting,
                    "Time that they waited for a core.");
}

}  // namespace

std::string to_prometheus(const Snapshot& snapshot) {
  using Peer = const PeerSnapshot&;
  Exposition page(snapshot);
  describe_node(snapshot, page);
  page.states();
  page.for_peers(
      "peer_connected", "gauge", [](Peer peer) { return peer.connected ? 1 : 0; },
      "1 while a control connection is open.");
  page.for_peers(
      "peer_unanswered_seconds", "gauge",
      [](Peer peer) { return Seconds(peer.unanswered_for).count(); },
      "How long a probe has waited for its answer.");
  page.for_peers("peer_pending_sends", "gauge", &PeerSnapshot::pending_sends, "Sends that wait.");
  page.for_peers("peer_pending_receives", "gauge", &PeerSnapshot::pending_receives,
                 "Receives that wait.");
  page.for_peers("peer_early_bytes", "gauge", &PeerSnapshot::early_bytes,
                 "The peer's share of the early bytes.");
  page.traffic();
  return page.take();
}

std::string to_prometheus_totals(const Snapshot& snapshot) {
  const PeerSnapshot sum = sum_of(snapshot.peers);
  Exposition page(snapshot.rank, sum);
  describe_node(snapshot, page);
  page.state_counts(snapshot.peers);
  page.node_gauge("pending_sends", sum.pending_sends, "Sends that wait.");
  page.for_peers(
      "unanswered_seconds", "gauge",
      [](const PeerSnapshot& all) { return Seconds(all.unanswered_for).count(); },
      "The longest that any live peer has been silent or stalled.");
  page.traffic();
  return page.take();
}

}  // namespace landfall
