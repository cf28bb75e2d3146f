// Reads the control connections, and hands each frame to the part that it concerns.

#include <cerrno>
#include <system_error>

#include "protocol/messaging/messaging.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"

namespace landfall::protocol {
namespace {

using wire::FrameType;

constexpr std::size_t bytes_in_a_read = 256 << 10;
/// Where a block is expected, a read takes only this much beyond what it has a place for.
constexpr std::size_t bytes_before_a_block = 2 << 10;
/// Once a turn has read this much, each further socket gets only a little, so that it stays short.
constexpr std::size_t bytes_in_a_turn = 128 << 10;
constexpr std::size_t bytes_in_a_group = 1 << 20;
constexpr std::size_t bytes_in_a_long_turn = 32 << 10;
/// A turn's cost is in its frames as well, and a full buffer of the smallest takes milliseconds.
constexpr std::size_t frames_in_a_read = 512;

/// No ordinary message, nor its answer, is a reason to keep posting threads from writing.
bool leaves_the_lane_open(const wire::Frame& frame) {
  using enum FrameType;
  return frame.type == eager || frame.type == announce || frame.type == bundled ||
         frame.type == push || frame.type == ack ||
         (frame.type == confirm && frame.code == ErrorCode::ok);
}

Pacer::Path path_to(const Peer& peer) {
  constexpr std::size_t bytes_of_a_full_path = 32 << 10;
  const bool is_clear = peer.out.window.count() <= peer.out.usual_limit() / 4;
  if (!peer.out.has_unsent()) return is_clear ? Pacer::Path::clear : Pacer::Path::ordinary;
  if (peer.link->socket().undelivered_bytes() >= bytes_of_a_full_path) return Pacer::Path::full;
  return is_clear ? Pacer::Path::dry : Pacer::Path::ordinary;
}

/// It follows all of a read, which may hold later acknowledgements than the answer.
void set_pace(Peer& peer, bool has_tiles, Time now) {
  Pacer& pacer = peer.link->pacer;
  peer.out.pace = pacer.handle_answer(peer.out.usual_limit(), path_to(peer), now);
  const bool could_gain =
      !has_tiles && !peer.link->share.is_small() && !peer.link->declines_overflow;
  peer.out.overflows =
      peer.link->overflow_trial.review({.at = now,
                                        .confirmed_bytes = peer.counters().bytes_sent,
                                        .is_full = pacer.is_filling(),
                                        .stays_full = pacer.stays_full(now) && could_gain,
                                        .overflows = peer.out.overflows});
}

}  // namespace

bool Links::handle_socket(Token token, bool readable) {
  const auto found = by_token_.find(token);
  if (found == by_token_.end()) return false;
  if (!context_.shards.may_touch(found->second->rank())) return true;  // It has just changed hands.
  turn_->in_service = found->second;
  mark_dirty(*turn_->in_service);
  if (readable) read_stream(*turn_->in_service);
  turn_->in_service = nullptr;
  return true;
}

void Links::read_stream(Peer& peer) {
  const Token token = peer.link->token();
  // While the clock bounds the turn, a stream's bytes do not count against it.
  for (const std::size_t bytes_before = turn_->bytes_read;; turn_->bytes_read = bytes_before) {
    const std::uint64_t frames_before = peer.stream.received;
    read(peer);
    if (!peer.link || peer.link->token() != token ||
        !turn_->long_turn.goes_on_after(turn_->bytes_read - bytes_before,
                                        peer.stream.received - frames_before))
      return;
  }
}

bool Links::has_read_enough() const {
  return turn_->bytes_read >= (turn_->is_group ? bytes_in_a_group : bytes_in_a_turn);
}

void Links::read(Peer& peer) {
  while (read_once(peer) && !has_read_enough()) {
  }
}

bool Links::read_once(Peer& peer) {
  if (peer.link->awaits_node) return false;
  const Token token = peer.link->token();
  const auto is_gone = [&] { return !peer.link || peer.link->token() != token; };
  std::span<const std::byte> bytes;
  const std::size_t most = has_read_enough() ? bytes_in_a_long_turn : bytes_in_a_read;
  std::size_t asked = 0;
  const Moved moved = read_bytes(peer, most, bytes, asked);
  if (moved.error != 0) {
    by_node(peer, [this, &peer, error = moved.error] {
      break_link(peer, std::generic_category().message(error));
    });
  }
  if (moved.error != 0 || moved.bytes == 0) return false;
  turn_->bytes_read += moved.bytes;
  peer.link->share.add(moved.bytes, turn_->all_bytes);
  peer.link->got_bytes = true;

  // Whatever was posted before these bytes came is put in place for them, or counted as ahead.
  context_.host.run_posted();
  if (is_gone()) return false;
  adopt(peer, peer.lane.collect());
  const std::uint64_t received = peer.stream.received;
  const std::span<const std::byte> rest = take_frames(peer, bytes);
  context_.shards.note_load(peer.rank(), peer.stream.received - received, moved.bytes);
  if (is_gone() || peer.link->awaits_node) return false;
  Link& link = *peer.link;
  link.keep(rest);
  if (const std::uint64_t frames = peer.stream.received - received; frames > 0)
    link.frame_bytes = std::max((bytes.size() - rest.size()) / frames, sizeof(wire::Frame));
  const bool was_full = moved.bytes == asked;
  // A turn writes to every peer, so one that has fallen behind takes more at a time.
  if (turn_->is_group ? turn_->bytes_read > 2 * bytes_in_a_turn
                      : was_full && most == bytes_in_a_long_turn)
    expect_a_group();
  if (was_full && !link.pushed && asked == bytes_before_a_block) link.carries_blocks = false;
  const bool goes_on = was_full && (link.pushed || asked == bytes_before_a_block);
  const bool is_stream = !link.carries_blocks && !turn_->is_group && moved.bytes > asked / 2;
  if (!goes_on || has_read_enough())
    turn_->more_to_read = turn_->more_to_read || was_full || is_stream;
  return goes_on;
}

Moved Links::read_bytes(Peer& peer, std::size_t most_bytes, std::span<const std::byte>& bytes,
                        std::size_t& asked_bytes) {
  Link& link = *peer.link;
  const std::span<std::byte> scratch(*turn_->read_buffer);
  if (link.pushed) {
    Moved moved;
    const auto read = [&](std::span<std::byte> place) {
      place = place.first(std::min(place.size(), most_bytes));
      const bool is_end = place.size() == link.pushed->left_bytes();
      const std::array parts{iovec_of(place), iovec_of(scratch.first(bytes_before_a_block))};
      asked_bytes = place.size() + (is_end ? bytes_before_a_block : 0);
      moved = link.socket().read(std::span(parts).first(is_end ? 2 : 1));
      return std::min(moved.bytes, place.size());
    };
    // A buffer that has just gone bad takes nothing from the socket.
    const auto placed = messaging_.inbox().fetches().read_pushed(peer, *link.pushed, read);
    if (placed && moved.error != EFAULT) {
      bytes = scratch.first(moved.bytes - *placed);
      return moved;
    }
    // `Connection::read` would keep a few bytes back, as the start of a header.
    asked_bytes = std::min(most_bytes, link.pushed->left_bytes() + bytes_before_a_block);
    const iovec into = iovec_of(scratch.first(asked_bytes));
    moved = link.socket().read({&into, 1});
    bytes = scratch.first(moved.bytes);
    return moved;
  }
  const bool expects_a_block =
      link.carries_blocks && link.partial_bytes_read() < sizeof(wire::Frame);
  const std::size_t usual_bytes =
      expects_a_block ? bytes_before_a_block : frames_in_a_read * link.frame_bytes;
  asked_bytes = std::min(most_bytes, usual_bytes);
  return link.read(scratch, bytes, asked_bytes);
}

wire::Parsed Links::next_frame(Peer& peer, std::span<const std::byte>& bytes) {
  using Status = wire::Parsed::Status;
  Link& link = *peer.link;
  if (!link.pushed) {
    if (bytes.size() < sizeof(wire::Frame)) return {};
    const auto header = wire::load<wire::Frame>(bytes);
    if (header.type != FrameType::push) {
      const wire::Parsed parsed = link.parse(bytes);
      if (parsed.status != Status::incomplete) bytes = bytes.subspan(parsed.length());
      if (header.type == FrameType::eager) link.carries_blocks = false;
      return parsed;
    }
    if (!link.verify(header) || header.size > wire::max_eager_bytes) return {Status::corrupt};
    bytes = bytes.subspan(sizeof header);
    link.pushed = PushedFrame{.header = header};
    link.carries_blocks = true;
  }
  const auto piece = bytes.first(std::min(bytes.size(), link.pushed->left_bytes()));
  bytes = bytes.subspan(piece.size());
  if (!piece.empty()) messaging_.inbox().fetches().take_pushed(peer, *link.pushed, piece);
  if (link.pushed->left_bytes() > 0) return {};
  const PushedFrame frame = *std::exchange(link.pushed, std::nullopt);
  return {frame.is_intact() ? Status::whole : Status::corrupt, frame.header};
}

std::span<const std::byte> Links::take_frames(Peer& peer, std::span<const std::byte> bytes) {
  const bool is_self = context_.is_self(peer);
  const bool is_shard = context_.shards.are_lent();
  // The node's posts may include the receives for these frames.
  if (is_shard && (!is_settled(peer) || context_.host.has_posts_for_the_node())) {
    leave_to_node(peer, bytes);
    return {};
  }
  Lookahead::Frames scout(messaging_.lookahead(), peer.rank(), bytes);
  for (wire::Position own = 0; is_self || peer.link; ++own) {
    scout.step();
    if (is_shard && !peer.link->pushed && bytes.size() >= sizeof(wire::Frame) &&
        messaging_.needs_the_node(wire::load<wire::Frame>(bytes))) {
      leave_to_node(peer, bytes);
      break;
    }
    const wire::Parsed parsed = is_self ? wire::parse(bytes, own) : next_frame(peer, bytes);
    if (parsed.status == wire::Parsed::Status::incomplete) break;
    if (is_self) bytes = bytes.subspan(parsed.length());

    bool sound = parsed.status == wire::Parsed::Status::whole;
    if (!leaves_the_lane_open(parsed.frame)) recall(peer);
    if (sound && wire::is_numbered(parsed.frame.type)) {
      ++peer.stream.received;
      if (!is_self) {
        peer.link->last_used = context_.now();
        peer.link->flowing_since = never;
        if (parsed.frame.type == FrameType::confirm) note_confirm(peer, parsed.frame.id);
      }
      sound = handle_frame(peer, parsed.frame, parsed.payload);
    } else if (sound && parsed.frame.type == FrameType::loss && !is_self) {
      const auto why =
          parsed.payload.first(std::min(parsed.payload.size(), wire::max_reason_bytes));
      sessions_.handle_loss_notice(peer, peer.session,
                                   {reinterpret_cast<const char*>(why.data()), why.size()});
    } else if (sound) {
      sound = take_link_frame(peer, parsed.frame);
    }
    if (!sound && peer.link) {
      by_node(peer, [this, &peer] {
        context_.reporter.note_corruption(peer.rank());
        break_link(peer, "a frame arrived corrupt");
      });
      if (is_shard) break;
    }
  }
  if (peer.link && peer.link->pacer.is_answered(peer.stream.acknowledged))
    set_pace(peer, messaging_.has_tiles(), context_.wall_time());
  return bytes;
}

bool Links::handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload) {
  if (frame.type > FrameType::leave) return false;
  if (frame.type == FrameType::revoke) return messaging_.revocations().handle_frame(frame, payload);
  if (frame.type == FrameType::leave) {
    messaging_.settle_receives();
    sessions_.handle_leave(peer, frame);
  } else if (peer.is_live()) {
    messaging_.handle_frame(peer, frame, payload);
  }
  return true;
}

bool Links::take_link_frame(Peer& peer, const wire::Frame& frame) {
  Link& link = *peer.link;
  Sequencer& stream = peer.stream;
  if (frame.type == FrameType::hang_up) {
    // Unless it makes way for a retry from either end, the peer only wanted its socket back.
    if (link.synced && !link.is_stalled) peer.stall.set_overdue(std::nullopt);
    drop(peer);
    return true;
  }
  if (frame.type > FrameType::bye) return false;
  if (frame.size < stream.acknowledged || frame.size > stream.sent) return false;
  if (link.synced == (frame.type == FrameType::sync)) return false;
  link.awaits_pong = false;
  note_arrivals(peer, frame.size, frame.id);
  if (frame.priority != 0) take_hold_up(peer, frame.priority);
  peer.out.allowance.set_share(frame.channel, static_cast<std::uint32_t>(frame.tag));
  peer.out.push.is_invited = (frame.extra & wire::may_push_heads) != 0;
  link.declines_overflow = (frame.extra & (wire::one_of_many | wire::moves_tiles)) != 0;
  if ((frame.extra & wire::moves_tiles) != 0) peer.out.overflows = false;
  link.peer_has_backlog = (frame.extra & wire::has_backlog) != 0 && !link.is_short;
  peer.out.bundling = std::min(static_cast<Bundling>(frame.patient),
                               link.is_short ? Bundling::wanted : Bundling::for_overflow);
  if (frame.size > stream.acknowledged) {
    stream.acknowledge(frame.size);
    messaging_.handle_acknowledged(peer);
  }

  if (frame.type == FrameType::sync) {
    link.synced = peer.has_synced = true;
    peer.stall.note_sync(has_message_before(peer, stream.sent));
    stream.rewind();
    messaging_.outbox().rewind(peer, stream.sent);
    link.waiting_since = never;
    if (!peer.has_undelivered() && !is_between_attempts(peer)) {
      note_progress(peer);
      peer.stall.clear();
    }
  } else if (frame.type == FrameType::ping) {
    link.ack_owed = true;
  } else if (frame.type == FrameType::bye) {
    link.bye_received = link.ack_owed = true;
    mark_retiring(link);
  }
  return true;
}

}  // namespace landfall::protocol
