#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "landfall/snapshot.hpp"
#include "protocol/messaging/flows.hpp"
#include "protocol/session/express_lane.hpp"
#include "protocol/session/sequencer.hpp"

namespace landfall::protocol {

/// A session's current control connection.
struct Link : Connection {
  explicit Link(Connection&& connection) : Connection(std::move(connection)) {}

  [[nodiscard]] std::uint64_t ping_id() const { return last_ping.time_since_epoch().count(); }

  bool sync_sent = false;
  bool synced = false;  ///< The peer has said where its stream stands.
  bool ack_owed = false;
  bool ping_owed = false;
  bool pong_owed = false;
  bool retiring = false;
  bool bye_sent = false;
  bool bye_received = false;
  std::uint64_t news_told = 0;
  std::uint64_t acknowledged_bytes = 0;  ///< By TCP, at the last tick that looked.
  std::uint64_t pong_id = 0;             ///< Of the peer's last ping.
  Time last_ping{};
  Time attached_at{};
  Time last_used{};
  std::size_t held_confirms = 0;
  Time held_until = never;  ///< While confirmations wait for a ride.
};

/// The evidence on whether a peer is alive.
struct Vitals {
  Time heard_at{};
  Time given_time_at{};
  Time asked_at = never;   ///< The first probe that is still unanswered.
  Time stuck_at = never;   ///< Since when frames have gone unacknowledged.
  Time pinged_at = never;  ///< The first ping that no pong has followed.
  /// Counts of frames that are still unacknowledged, each with when its acknowledgement was due.
  std::vector<std::pair<std::uint64_t, Time>> due_by{};
  std::uint64_t acknowledged_on = 0;  ///< The count of connections when nothing was last stuck.
  std::uint32_t trickling_links = 0;  ///< Those since then that were given time to trickle.
  Time needed_at = never;
  Time unvouched_at = never;
  Time unreported_at = never;
  bool probing = false;       ///< Keeps a connection in order to hear from it.
  bool spot_checked = false;  ///< It must show once that the path to it works.
  bool made_headway = false;  ///< Since the last tick.
  bool reconnected = false;   ///< Since nothing was last stuck.
  bool was_busy = false;      ///< Likewise.
  bool watched = false;
  bool broke = false;  ///< Its connection failed, and it has not answered since.
  std::uint8_t refusals = 0;
};

/// A claim that any rank may raise, and only one that raised it withdraws. The newest version wins.
struct Rumour {
  std::uint32_t version = 0;
  bool raised_here = false;

  [[nodiscard]] bool stands() const { return version % 2 == 1; }

  /// Each returns whether there is something new to tell.
  bool set(bool holds) {
    const bool was_raised_here = std::exchange(raised_here, holds);
    return stands() != holds && (holds || was_raised_here) && hear(version + 1);
  }
  bool hear(std::uint32_t heard) {
    return std::exchange(version, std::max(version, heard)) < heard;
  }
};

/// What the job as a whole has heard of a peer.
struct Reputation {
  Rumour doubt;             ///< A neighbour gets no answer from it.
  Rumour complaint;         ///< Another rank gets none.
  std::uint64_t stamp = 0;  ///< When the news of it last changed, on this node's count of changes.
  bool departed = false;
  bool is_watcher = false;  ///< A fixed neighbour in the overlay.
  bool vouched = true;      ///< Linked to this node by a chain of neighbours that nobody doubts.

  [[nodiscard]] bool doubted() const { return doubt.stands(); }
};

/// All that a node keeps about one rank, itself included. Each part of the engine has its share.
struct Peer : Flows {
  wire::Member member;
  PeerState state = PeerState::live;
  bool leave_sent = false;
  bool leave_received = false;
  bool unadmitted = false;  ///< Its application has yet to readmit this node.
  bool was_met = false;     ///< This process of it has spoken to this node since it joined.
  bool dialling = false;
  bool dial_is_fresh = false;  ///< Its dial waits in line, with no clock running.
  std::uint8_t failed_dials = 0;
  std::uint32_t revocations_told = 0;
  std::uint64_t session = 1;
  std::uint64_t session_offered = 0;
  CauseRef cause;    ///< Why the session ended.
  CauseRef trouble;  ///< What last went wrong with a connection.

  Sequencer stream;
  std::unique_ptr<Link> link;
  std::unique_ptr<Link> abandoned_link;  ///< Kept while a posting thread is still writing to it.
  ExpressLane lane;
  Vitals vitals;
  Reputation reputation;
  PeerCounters counters;

  ListHook attended;
  ListHook dirty;
  ListHook linked;
  ListHook holding_confirms;
  ListHook in_the_news;

  [[nodiscard]] Rank rank() const { return member.rank; }
  [[nodiscard]] bool is_live() const { return state == PeerState::live; }
};

static_assert(sizeof(Peer) < 1024, "an idle peer must stay cheap");

}  // namespace landfall::protocol
