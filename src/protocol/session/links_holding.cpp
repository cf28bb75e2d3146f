// Decides which output may wait a moment for more to join it, and so save a packet.
//
// A patient confirmation may. So may a patient record, if it crosses a long path to a rank whose
// workers have many tasks waiting. That rank is short of CPU and not of input, and pays for each
// packet. Over a short path the wait would be many times the hop.

#include <algorithm>
#include <limits>

#include "protocol/messaging/messaging.hpp"
#include "protocol/session/links.hpp"

namespace landfall::protocol {
namespace {

// So many are worth a packet of their own.
constexpr std::size_t most_held_confirms = 24;
constexpr std::size_t most_held_bytes = 48 << 10;

bool can_wait(const Operation& send) {
  return send.eager && (send.patient || !send.is_inner) &&
         send.priority != std::numeric_limits<std::int32_t>::max();
}

/// Whether the frames from `first` on are all records that can wait. Each of those is one frame.
bool are_records_that_can_wait(const Peer& peer, std::uint64_t first) {
  std::uint64_t end = peer.stream.sent;
  const auto& sends = peer.out.in_flight;
  for (auto send = sends.rbegin(); end > first; ++send) {
    if (send == sends.rend() || send->sequence != --end || !can_wait(*send)) return false;
  }
  return true;
}

}  // namespace

void Links::note_pause(Duration pause, Time end) {
  if (pause >= Patience::longest_wait / 2) turn_->backlog_until = end + Patience::longest_wait;
}

bool Links::could_hold_output(Peer& peer) {
  Link& link = *peer.link;
  const auto& frames = peer.stream.unsent;
  const bool is_holding = link.held_until != never;
  link.held_confirms = (is_holding ? link.held_confirms : 0) + frames.size();
  // With none unconfirmed, it may be one of a chain. After a long pause it has waited already.
  const bool records_may_wait = link.peer_has_backlog && peer.out.has_unconfirmed() &&
                                context_.wall_time() >= turn_->backlog_until;
  const bool has_any = peer.out.has_output() ? records_may_wait : is_holding || !frames.empty();
  return has_any && link.held_confirms <= most_held_confirms && link.synced && !link.retiring &&
         !link.ack_owed && !peer.abandoned_link && is_undisturbed(peer) &&
         std::ranges::all_of(frames, [](const wire::Frame& frame) { return frame.patient != 0; });
}

bool Links::may_hold(const Peer& peer, std::uint64_t first_message, std::size_t bytes) const {
  return !peer.link->ping_owed && !peer.out.has_output() &&
         peer.link->held_bytes() + bytes <= most_held_bytes &&
         are_records_that_can_wait(peer, first_message);
}

void Links::hold_output(Link& link, std::span<std::byte> frames) {
  link.hold(link.seal(frames));
  if (link.held_until != never) return;
  link.held_until = context_.wall_time() + Patience::longest_wait;
  turn_->holding_confirms.push_back(link);
}

}  // namespace landfall::protocol
