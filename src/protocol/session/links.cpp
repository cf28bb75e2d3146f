#include "protocol/session/links.hpp"

#include <cerrno>

#include "protocol/health/health.hpp"
#include "protocol/messaging/messaging.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/urgent/pipes.hpp"

namespace landfall::protocol {
namespace {

using wire::FrameType;

/// Each may cost a system call. The rest go first in the next turn.
constexpr int flushes_in_a_turn = 48;
/// The peer keeps control frames until they are acknowledged.
constexpr std::uint64_t max_unreported_frames = FrameWindow::acknowledge_every;

bool has_output(const Peer& peer) {
  return !peer.stream.unsent.empty() || (peer.out.has_output() && !peer.leave_sent);
}

}  // namespace

std::unique_ptr<Links::Buffer> Links::make_buffer() {
  return std::make_unique_for_overwrite<Buffer>();
}

Links::Links(const NodeContext& context, Sessions& sessions, Connector& connector,
             Messaging& messaging, Signs& signs)
    : context_(context),
      sessions_(sessions),
      connector_(connector),
      messaging_(messaging),
      signs_(signs),
      neighbours_(Topology::neighbours_of(context.config.rank, context.size(),
                                          context.config.watched_each_way)) {}

void Links::abandon_turn(ShardIndex shard) {
  Turn& turn = turn_[shard];
  turn.abandoned_buffers = {std::exchange(turn.read_buffer, make_buffer()),
                            std::exchange(turn.write_buffer, make_buffer())};
  turn.dirty.splice(turn.dirty.begin(), turn.flushing);
  if (turn.in_service == nullptr) return;
  // The frames in the buffers are gone, just as if their connection had lost them.
  Peer& peer = *std::exchange(turn.in_service, nullptr);
  hang_up(peer);
  if (!context_.is_self(peer)) return;
  peer.stream.acknowledge(peer.stream.received);
  peer.stream.rewind();
  messaging_.outbox().rewind(peer, peer.stream.sent);
}

void Links::attach(Peer& peer, Connection connection, bool was_dialled) {
  hang_up(peer);
  peer.link = std::make_unique<Link>(peer, std::move(connection));
  peer.link->last_used = peer.link->attached_at = context_.now();
  peer.link->was_dialled = was_dialled;
  peer.link->path_round_trip = peer.link->socket().round_trip();
  peer.link->is_short = peer.link->path_round_trip <= context_.config.bundles.longest_round_trip;
  by_token_[peer.link->token()] = &peer;
  turn_->linked.push_back(*peer.link);
  follow_owner(*peer.link);
  ++peer.counters().connections;
  sessions_.pipes().prepare_for(peer.rank());
}

bool Links::insist_on_own_link(Peer& peer) {
  if (!peer.link || !peer.link->was_dialled || peer.link->retiring || peer.link->awaits_pong)
    return false;
  recall(peer);
  mark_dirty(peer);
  return peer.link->ping_owed = peer.link->awaits_pong = true;
}

void Links::hang_up(Peer& peer) {
  recall(peer);
  if (peer.link && peer.lane.is_closed()) peer.link->hang_up();
  peer.stall.set_overdue(std::nullopt);  // Nothing can overtake what was given up on purpose.
  drop(peer);
}

void Links::tell_of_loss(Peer& peer, std::string_view why) {
  recall(peer);
  if (!peer.link || !peer.lane.is_closed()) return;
  why = why.substr(0, wire::max_reason_bytes);
  std::array<std::byte, sizeof(wire::Frame) + wire::max_reason_bytes> space{};
  wire::FrameWriter writer(space);
  writer.add({.type = FrameType::loss, .size = why.size()}, std::as_bytes(std::span(why)));
  peer.link->hold(peer.link->seal(writer.bytes()));
  peer.link->write();
}

void Links::drop(Peer& peer) {
  mark_dirty(peer);
  if (!peer.link) return;
  recall(peer);
  // A record that takes seconds to cross may be hit every time. Chunks get across in small steps.
  if (peer.link->is_trickling) peer.out.pulls_large = true;
  by_token_.erase(peer.link->token());
  peer.link->linked.unlink();
  peer.link->active.unlink();
  peer.link->holding_confirms.unlink();
  if (peer.link->retiring) --retiring_;
  if (!peer.lane.is_closed() && !peer.abandoned_link) {
    peer.link->socket().shut_down();
    peer.abandoned_link = std::move(peer.link);
  }
  peer.link.reset();
  sessions_.pipes().drop(peer.rank());
  messaging_.handle_link_dropped(peer);
}

void Links::acknowledge(Peer& peer) {
  if (!peer.link) return;
  peer.link->ack_owed = true;
  mark_dirty(peer);
}

void Links::send(Peer& peer, const wire::Frame& frame) {
  peer.stream.unsent.push_back(frame);
  mark_dirty(peer);
}

void Links::mark_dirty(Peer& peer) {
  assert(context_.shards.may_touch(peer.rank()));
  if (!peer.dirty.is_linked()) turn_->dirty.push_back(peer);
}

void Links::mark_all_dirty() {
  for (const Link& link : turn_->linked) {
    recall(link.peer);
    mark_dirty(link.peer);
  }
}

void Links::recall(Peer& peer) {
  if (peer.lane.is_closed()) return;
  mark_dirty(peer);
  adopt(peer, peer.lane.recall());
  if (peer.lane.is_closed()) peer.abandoned_link.reset();
}

void Links::adopt(Peer& peer, Batch sends) {
  while (auto* const send = static_cast<Operation*>(sends.pop())) {
    messaging_.adopt(*send);
    peer.link->last_used = context_.now();
    peer.link->held_until = never;
    peer.link->holding_confirms.unlink();
  }
}

ExpressLane::Entry Links::claim_lane(Operation& send, ExpressLane::Space& space,
                                     ExpressLane::Parcel& parcel) {
  using Entry = ExpressLane::Entry;
  // Even if it must wait for the engine, this thread's next send may not.
  messaging_.outbox().pusher().note_posted(send, send.posted_at);
  Peer* const peer = context_.peers.find(send.peer());
  if (peer == nullptr) return Entry::refused;
  ExpressLane& lane = peer->lane;
  const bool is_eager = send.size <= context_.config.eager_bytes;
  if (!lane.is_open(send.posted_at) ||
      !(is_eager ? lane.has_room_for(send.size) : lane.has_room_for_head(send.size)))
    return Entry::refused;
  // The copy comes first, since the send may complete at any moment after the claim.
  wire::FrameWriter writer(space);
  if (!messaging_.outbox().lay_out_express(send, writer)) return Entry::refused;
  parcel.frames = writer.bytes();
  std::optional<ExpressLane::Pledge> pledge;
  if (send.is_bound) {
    pledge.emplace(lane);
    if (send.epoch != peer->in.epoch) return Entry::refused;
  }
  // A head needs the engine at once, for the rest of its frames.
  if (const Entry entry = lane.enter(send, parcel, is_eager); entry != Entry::writer) return entry;
  if (!a_lane_was_used_.load()) a_lane_was_used_.store(true);
  if (is_eager && turn_.of_node().next_look.load() != never) {
    lane.admit_a_passenger();
  } else {
    lane.close_after_write();
  }
  return Entry::writer;
}

void Links::recall_used_lanes() {
  if (context_.shards.are_lent() || !a_lane_was_used_.exchange(false)) return;
  for (const Link& link : turn_->linked) {
    if (link.peer.lane.was_used()) recall(link.peer);
  }
}

bool Links::is_undisturbed(const Peer& peer) const {
  return peer.is_live() && !sessions_.end_cause() && messaging_.revocations().are_known_to(peer) &&
         !messaging_.outbox().holds_sends();
}

/// It looks only while messages are on their way, so an idle node has no timer for this.
void Links::probe_tails() {
  const Time now = context_.wall_time();
  // Either a posting thread sees this and wakes the engine, or its send is found here.
  turn_->next_look = never;
  bool must_look_again = !context_.shards.are_lent() && a_lane_was_used_.load();
  recall_used_lanes();
  // TCP's own timer is then as quick, and every message would get a ping.
  if (connector_.slowness() > TailProbe::slowest_turn) return;
  for (Link& link : turn_->active) {
    Peer& peer = link.peer;
    const Sequencer& stream = peer.stream;
    const std::uint64_t awaited =
        peer.out.has_unconfirmed() ? messaging_.outbox().end_of(peer.out.in_flight.back()) : 0;
    const auto waited = link.tail_probe.look(awaited, stream.acknowledged, now);
    if (!waited) continue;
    must_look_again = true;
    const Socket& socket = peer.link->socket();
    // A posting thread in the lane holds the socket's lock.
    if (*waited < TailProbe::look_every || peer.lane.was_used() ||
        *waited < 2 * socket.round_trip())
      continue;
    link.tail_probe.finish();
    peer.link->ping_owed = true;
    mark_dirty(peer);
  }
  if (must_look_again) look_soon();
}

void Links::look_soon() {
  if (turn_->next_look.load(std::memory_order_relaxed) == never)
    turn_->next_look = context_.wall_time() + TailProbe::look_every;
}

void Links::flush() {
  if (turn_->next_look.load(std::memory_order_relaxed) <= context_.wall_time()) probe_tails();
  while (confirms_held_until() <= context_.wall_time()) {
    Peer& peer = turn_->holding_confirms.front().peer;
    recall(peer);
    peer.link->holding_confirms.unlink();
    peer.link->held_until = never;
    mark_dirty(peer);
  }

  turn_->flushing.swap(turn_->dirty);
  for (int n = 0; n < flushes_in_a_turn && !turn_->flushing.empty(); ++n) {
    turn_->in_service = &turn_->flushing.front();
    recall(*turn_->in_service);
    turn_->flushing.pop_front();
    flush(*turn_->in_service);
  }
  turn_->in_service = nullptr;
  turn_->dirty.splice(turn_->dirty.begin(), turn_->flushing);
}

Time Links::deadline() const {
  return std::min(confirms_held_until(), turn_->next_look.load(std::memory_order_relaxed));
}

Time Links::confirms_held_until() const {
  return turn_->holding_confirms.empty() ? never : turn_->holding_confirms.front().held_until;
}

void Links::flush(Peer& peer) {
  if (context_.shards.are_lent() && !is_settled(peer))
    return context_.shards.by_node([this, &peer] { mark_dirty(peer); });
  wire::FrameWriter writer(*turn_->write_buffer);
  if (context_.is_self(peer)) {
    if (!peer.is_live()) peer.stream = {};
    if (!peer.is_live()) return;
    write_stream(peer, writer);
    wire::seal_all(writer.bytes(), 0);
    take_frames(peer, writer.bytes());
    if (messaging_.usher().owes_a_delivery()) context_.ledger.deliver(context_.host);
    peer.stream.acknowledge(peer.stream.sent);
    messaging_.handle_acknowledged(peer);
    if (has_output(peer)) mark_dirty(peer);
    return;
  }
  if (!peer.link) {
    if (!is_wanted(peer)) return;
    peer.stall.note_owed(context_.now());
    return connector_.dial_control(peer.rank());
  }
  if (!peer.link->active.is_linked()) turn_->active.push_back(*peer.link);
  if (peer.has_undelivered()) peer.stall.note_owed(context_.now());

  Link& link = *peer.link;
  // A posting thread that is inside the lane will ask for another flush when it leaves.
  if (!peer.lane.is_closed() && !peer.abandoned_link) return link.await_writable(false);
  const bool was_blocked = link.held_until == never && link.holds_output();
  int error = link.held_until == never ? link.write() : 0;
  if (error == 0 && (!link.holds_output() || link.held_until != never)) {
    const bool could_hold = could_hold_output(peer);
    const std::uint64_t after_confirms = peer.stream.sent + peer.stream.unsent.size();
    if (!std::exchange(link.sync_sent, true)) {
      const bool is_troubled = peer.stall.started_at() != never;
      report_hold_up(peer, is_troubled ? peer.stall.started_at() : peer.stall.owed_since(),
                     is_troubled);
      writer.add(link_frame(peer, FrameType::sync));
    }
    const std::uint64_t sent_before = peer.stream.sent;
    if (link.synced && !link.retiring) write_stream(peer, writer);
    if (!peer.out.overflows)
      link.overflow_trial.note_end(context_.wall_time(), std::as_const(peer).counters().bytes_sent);
    if (link.synced &&
        link.pacer.wants_ping(peer.out.window.count(), peer.out.usual_limit(), was_blocked)) {
      link.pacer.note_ping(peer.stream.sent, link.socket().round_trip(),
                           link.socket().queueing_delay(), context_.wall_time());
      link.ping_owed = true;
    }
    const bool hold = could_hold && may_hold(peer, after_confirms, writer.bytes().size());
    write_link_frames(peer, writer);
    context_.shards.note_load(peer.rank(), peer.stream.sent - sent_before, writer.bytes().size());
    link.share.add(writer.bytes().size(), turn_->all_bytes);
    if (hold) {
      hold_output(link, writer.bytes());
    } else {
      link.held_until = never;
      peer.link->holding_confirms.unlink();
      error = link.write(link.seal(writer.bytes()));
      if (turn_->long_turn.goes_on_after(writer.bytes().size(), peer.stream.sent - sent_before) &&
          error == 0 && !link.holds_output() && has_output(peer)) {
        peer.dirty.unlink();
        turn_->flushing.push_back(peer);
      }
    }
  }
  // Reading finds a close, after any `hang_up` that excuses it, however many turns that takes.
  link.write_failed = error != 0 && error != EPIPE && error != ECONNRESET;
  if (error != 0) return link.await_writable(false);
  after_write(peer);
}

void Links::write_stream(Peer& peer, wire::FrameWriter& writer) {
  Sequencer& stream = peer.stream;
  const std::uint64_t sent_before = stream.sent;
  messaging_.revocations().tell(peer);
  auto frame = stream.unsent.begin();
  for (; frame != stream.unsent.end() && writer.has_room(); ++frame) {
    messaging_.revocations().write(*frame, writer);
    stream.unacknowledged.push_back({stream.sent++, *frame});
  }
  stream.unsent.erase(stream.unsent.begin(), frame);
  if (peer.is_live() && !peer.leave_sent) messaging_.outbox().write(peer, writer);
  sessions_.send_leave_if_due(peer);

  if (stream.sent != sent_before && peer.link) peer.link->last_used = context_.now();
}

void Links::write_link_frames(Peer& peer, wire::FrameWriter& writer) {
  Link& link = *peer.link;
  const std::uint64_t unreported = peer.stream.received - peer.stream.reported;
  const auto has_news = [&] {
    return unreported > 0 ||
           messaging_.inbox().fetches().invitation_for(peer) != peer.in.invitation;
  };
  FrameType type = FrameType::ack;
  if (link.retiring && link.synced && !link.bye_sent) {
    type = FrameType::bye;
  } else if (std::exchange(link.ping_owed, false)) {
    type = FrameType::ping;
  } else if (!link.ack_owed &&
             (writer.bytes().empty() ? unreported < max_unreported_frames : !has_news())) {
    return;
  }
  writer.add(link_frame(peer, type));
  link.bye_sent = link.bye_sent || type == FrameType::bye;
  link.ack_owed = false;
}

wire::Frame Links::link_frame(Peer& peer, FrameType type) const {
  peer.stream.reported = peer.stream.received;
  peer.in.invitation = messaging_.inbox().fetches().invitation_for(peer);
  return {.type = type,
          .patient = static_cast<std::uint16_t>(peer.in.invitation.bundling),
          .channel = EagerAllowance::share_among(by_token_.size()),
          .tag = Tag{peer.in.invitation.share_kib} << 10,
          .id = peer.link->unfinished_bytes(),
          .size = peer.stream.reported,
          .priority = std::exchange(peer.link->held_up_ms, 0),
          .extra = (peer.in.invitation.may_push ? wire::may_push_heads : 0U) |
                   (peer.link->share.is_small() ? wire::one_of_many : 0U) |
                   (context_.wall_time() < turn_->backlog_until ? wire::has_backlog : 0U) |
                   (messaging_.has_tiles() ? wire::moves_tiles : 0U)};
}

void Links::after_write(Peer& peer) {
  Link& link = *peer.link;
  if (link.last_used == context_.now()) {
    if (peer.out.has_unconfirmed()) look_soon();
    peer.link->linked.unlink();
    turn_->linked.push_back(*peer.link);
  }
  const bool blocked = link.holds_output() && link.held_until == never;
  link.await_writable(blocked);
  if (blocked || !link.synced) return;

  if (link.retiring) {
    if (!link.bye_sent || link.ack_owed) return mark_dirty(peer);
    if (link.bye_received && peer.stream.acknowledged == peer.stream.sent) drop(peer);
  } else if (has_output(peer) || link.ack_owed || link.ping_owed) {
    mark_dirty(peer);
  } else if (peer.leave_sent && peer.leave_received) {
    mark_retiring(link);
    mark_dirty(peer);
  } else if (!context_.shards.is_split() && is_undisturbed(peer) && peer.out.allows_express() &&
             !link.peer_has_backlog && peer.lane.is_closed()) {
    peer.lane.lend(link, peer.out.express_credit(), messaging_.outbox().room_for(peer),
                   messaging_.outbox().pusher().longest_head(peer));
  }
}

bool Links::is_wanted(const Peer& peer) const {
  if (sessions_.is_closing() && peer.unadmitted) return false;
  if (peer.state == PeerState::readmitting) return !peer.member.is_vacancy();
  if (peer.state == PeerState::left) return sessions_.is_closing() && peer.stream.unsettled();
  return peer.is_live() && sessions_.has_business_with(peer);
}

void Links::retire_spare_links() {
  const Time idle_since = context_.now() - context_.config.retire_after();
  const Time had_its_turn = context_.now() - context_.config.pace();
  for (auto next = turn_->linked.begin(); next != turn_->linked.end();) {
    Peer& peer = (next++)->peer;
    Link& link = *peer.link;
    const bool is_short = connector_.excess_sockets() > retiring_;
    if (!is_short && link.last_used > idle_since) return;
    // These few stay for good, so that a small job never has to dial again. On a detour they
    // would tie up a relay's sockets.
    if (!is_short && std::ranges::binary_search(neighbours_, peer.rank()) &&
        connector_.routes().route_to(peer.rank(), peer.member.life).kind != Route::Kind::detour) {
      continue;
    }
    if (peer.is_suspected()) {
      if (is_short || !is_wanted(peer)) hang_up(peer);
    } else if (!link.retiring && link.synced &&
               (!has_output(peer) ||
                (connector_.is_exhausted() && link.attached_at < had_its_turn))) {
      retire(peer);
    }
  }
}

void Links::retire(Peer& peer) {
  recall(peer);
  mark_retiring(*peer.link);
  mark_dirty(peer);
}

void Links::mark_retiring(Link& link) {
  if (!std::exchange(link.retiring, true)) ++retiring_;
}

}  // namespace landfall::protocol
