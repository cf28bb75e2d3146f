#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "landfall/snapshot.hpp"
#include "protocol/base/incarnation.hpp"
#include "protocol/messaging/flows.hpp"
#include "protocol/session/express_lane.hpp"
#include "protocol/session/overflow_trial.hpp"
#include "protocol/session/pacer.hpp"
#include "protocol/session/sequencer.hpp"
#include "protocol/session/stream_stall.hpp"
#include "protocol/session/tail_probe.hpp"
#include "protocol/session/traffic_share.hpp"

namespace landfall::protocol {

struct Peer;

/// A session's current control connection.
struct Link : Connection {
  Link(Peer& its_peer, Connection&& connection)
      : Connection(std::move(connection)), peer(its_peer) {}

  /// Of the frame that is under way.
  [[nodiscard]] std::size_t unfinished_bytes() const {
    return pushed ? sizeof(wire::Frame) + pushed->arrived : partial_bytes_read();
  }

  Peer& peer;
  std::optional<PushedFrame> pushed;
  bool carries_blocks = false;  ///< The last payload was pushed, and the next is likely to be.
  bool was_dialled = false;
  bool is_short = false;  ///< Enough for bundles.
  bool sync_sent = false;
  bool synced = false;  ///< The peer has said where its stream stands.
  bool ack_owed = false;
  bool ping_owed = false;
  bool awaits_pong = false;       ///< Any frame about the connection will do.
  bool got_bytes = false;         ///< Since the last tick.
  bool is_trickling = false;      ///< A frame is under way, and takes seconds to cross.
  bool is_stalled = false;        ///< It is worth trying a second connection.
  bool has_confirmed = false;     ///< Some message, which may be ahead of its acknowledgement.
  bool has_announced = false;     ///< Some message, since a trouble in which one was lost.
  bool declines_overflow = true;  ///< The peer does, because of its own `share` or its tiles.
  bool peer_has_backlog = false;  ///< As it last said, if the path is long.
  bool write_failed = false;
  bool awaits_node = false;  ///< A shard has read something that only the node can deal with.
  bool retiring = false;
  bool bye_sent = false;
  bool bye_received = false;
  Time attached_at{};
  Time last_used{};
  std::size_t frame_bytes = sizeof(wire::Frame);  ///< The mean, in the last read that had any.
  // Ticks keep these.
  Time waiting_since = never;     ///< For an answer of any kind, with none since.
  Time unreported_since = never;  ///< Since when this node has owed an acknowledgement.
  Time lane_held_since = never;   ///< By a posting thread that should have left it.
  Time flowing_since = never;     ///< One frame has been coming since, with no stall.
  Time heard_at{};
  std::uint64_t acknowledged_bytes = 0;  ///< By TCP, at the last tick that looked.
  std::uint64_t completed_bytes = 0;     ///< Of the peer's messages both ways, at that tick.
  std::int32_t held_up_ms = 0;           ///< For the next frame about the connection.
  Duration first_round_trip{};           ///< In its handshake, with both ends' waits for a core.
  Duration path_round_trip{};            ///< The same as TCP measured it, without them.
  // What the peer has said of this end's stream, in acknowledgements or by relay.
  std::uint64_t partial_bytes = 0;  ///< Of the frame that is under way.
  Time partial_since = never;
  Time arriving_since = never;  ///< Whole frames, with no stall since.
  Time asked_at{};
  Time unmoved_until{};            ///< Nothing new had arrived by then.
  std::uint64_t marked_frame = 0;  ///< It was not yet written at `marked_at`, on the host's clock.
  Time marked_at = never;

  std::size_t held_confirms = 0;
  Time held_until = never;  ///< While output waits for more to join it.
  TailProbe tail_probe;
  Pacer pacer;
  OverflowTrial overflow_trial;
  TrafficShare share;

  ListHook linked;
  ListHook active;
  ListHook holding_confirms;
};

/// All that a node keeps about one rank, itself included. Each part of the engine has its share.
struct Peer : Flows {
  wire::Member member;
  PeerState state = PeerState::live;
  bool leave_sent = false;
  bool leave_received = false;
  bool unadmitted = false;       ///< Its application has yet to readmit this node.
  bool has_left = false;         ///< It is known to have begun closing.
  bool is_out_of_view = false;   ///< A view has left it out, so `Sources::any()` does too.
  bool had_fresh_start = false;  ///< Its stall has been excused, with no acknowledgement since.
  bool has_synced = false;  ///< On some connection. An answer that it never got is no admission.
  bool is_untried = false;  ///< A replacement, with no word yet about its first session.
  bool awaits_farewell = false;  ///< From this closing node, even with nothing else to say.
  std::uint32_t revocations_told = 0;
  std::uint64_t session = 1;
  std::uint64_t session_offered = 0;
  CauseRef cause;  ///< Why the session ended.
  StreamStall stall;
  Time suspected_since = never;
  Time unattended_since = never;  ///< Unadmitted, by an application that cannot hear of this node.

  Sequencer stream;
  std::unique_ptr<Link> link;
  std::unique_ptr<Link> abandoned_link;  ///< Kept while a posting thread is still writing to it.
  ExpressLane lane;
  std::unique_ptr<PeerCounters> counted;  ///< Made on first use, since most peers stay idle.

  ListHook dirty;

  [[nodiscard]] Rank rank() const { return member.rank; }
  [[nodiscard]] bool is_live() const { return state == PeerState::live; }
  PeerCounters& counters() {
    return *(counted ? counted : counted = std::make_unique<PeerCounters>());
  }
  [[nodiscard]] const PeerCounters& counters() const {
    static const PeerCounters none;
    return counted ? *counted : none;
  }
  [[nodiscard]] bool is_suspected() const { return suspected_since != never; }
  /// Whether a frame for it is unwritten or unacknowledged.
  [[nodiscard]] bool has_undelivered() const {
    return stream.unsettled() || (out.has_output() && !leave_sent);
  }
};

static_assert(sizeof(Peer) <= 696, "an idle peer must stay cheap: see `IdleMemory`");

}  // namespace landfall::protocol
