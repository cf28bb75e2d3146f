#include "protocol/health/overlay.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

using wire::FrameType;

/// Enough for any frame, and for all frames of the largest job's heartbeat.
constexpr std::size_t buffer_bytes = wire::max_eager_bytes + (16 << 10);
/// The most that a connection holds back ahead of a heartbeat, or writes in one turn.
constexpr std::size_t most_bytes_at_once = 16 << 10;
/// In hops. It may lead back to where it began.
constexpr std::uint32_t longest_detour = 64;

/// Visits each value, which the visit may erase.
void for_each_erasing(auto& map, auto visit) {
  for (auto next = map.begin(); next != map.end();) visit((next++)->second);
}

}  // namespace

Overlay::Overlay(const Config& config, AwakeClock& clock, HealthHost& host, const Roster& roster,
                 Topology& topology, Gossip& gossip, Listener& listener)
    : config_(config),
      clock_(clock),
      host_(host),
      roster_(roster),
      topology_(topology),
      gossip_(gossip),
      listener_(listener),
      read_buffer_(std::make_unique_for_overwrite<std::byte[]>(buffer_bytes)),
      write_buffer_(std::make_unique_for_overwrite<std::byte[]>(buffer_bytes)) {}

wire::FrameWriter Overlay::writer() {
  return wire::FrameWriter({write_buffer_.get(), buffer_bytes});
}

Overlay::Link* Overlay::link_to(Rank rank) {
  for (auto& [token, link] : links_) {
    if (link.rank() == rank) return &link;
  }
  return nullptr;
}

bool Overlay::is_new(const Link& link) const {
  return clock_.awake() - link.opened_at < 10 * config_.pace();
}

void Overlay::add(Rank rank, Connection connection, bool was_dialled, Time greeted_at) {
  // Of two dials that crossed, both ends keep the lower rank's.
  const Link* const other = link_to(rank);
  if (other != nullptr && is_new(*other) && other->life == roster_[rank].life &&
      other->was_dialled != was_dialled && other->was_dialled == (config_.rank < rank)) {
    return;
  }
  drop(rank);
  const Token token = connection.token();
  links_.emplace(
      token, Link{.connection = std::move(connection),
                  .conversation = {.peer = rank, .greeted_at = greeted_at},
                  .life = roster_[rank].life,
                  .was_dialled = was_dialled,
                  .opened_at = clock_.awake(),
                  .heard_at = clock_.awake(),
                  .echoed_at = clock_.awake(),
                  // Ranks that all beat at once would make each hop take a whole period.
                  .next_heartbeat = clock_.wall() + period() * host_.random_nonce().front() / 256});
  topology_.note_linked(rank);
  listener_.handle_linked(rank, true);
}

void Overlay::drop(Rank rank) {
  if (const Link* link = link_to(rank)) {
    links_.erase(link->connection.token());
    topology_.note_unlinked(rank);
    listener_.handle_linked(rank, false);
  }
}

void Overlay::drop_all() {
  while (!links_.empty()) drop(links_.begin()->second.rank());
}

void Overlay::close(Link& link) {
  link.connection.hang_up();
  drop(link.rank());
}

void Overlay::break_off(Link& link) {
  const Rank rank = link.rank();
  const bool was_heard = link.conversation.their_stamp != 0;
  const bool was_unprovoked = link.connection.socket().was_break_unprovoked();
  drop(rank);
  if (was_heard) listener_.handle_broken(rank, was_unprovoked);
}

bool Overlay::close_a_spare() {
  for (auto& [token, link] : links_) {
    if (topology_.is_neighbour(link.rank()) || is_new(link)) continue;
    close(link);
    return true;
  }
  return false;
}

bool Overlay::is_substitute(const Link& link) const {
  return !topology_.is_neighbour(link.rank()) && !roster_.has_left(link.rank()) &&
         clock_.awake() - link.heard_at < config_.suspect_after();
}

std::size_t Overlay::substitutes() const {
  return std::ranges::count_if(links_, [this](auto& entry) { return is_substitute(entry.second); });
}

void Overlay::for_each(absl::FunctionRef<void(const Gossip::Conversation&, Duration)> visit) const {
  for (const auto& [token, link] : links_) visit(link.conversation, clock_.awake() - link.heard_at);
}

void Overlay::handle_tick() {
  const bool is_closing = roster_.has_left(config_.rank);
  const Link* newest_own = nullptr;
  for (const auto& [token, link] : links_) {
    if (link.was_dialled && is_substitute(link)) newest_own = &link;
  }
  for_each_erasing(links_, [&](Link& link) {
    const Duration silence = clock_.awake() - link.heard_at;
    if (link.next_heartbeat <= clock_.wall() + config_.pace() / 2) {
      link.next_heartbeat = clock_.wall() + period();
      // The peer may have a longer timeout, and beat too slowly for this node's.
      beat(link, silence > period() + config_.pace());
    }
    const bool is_dead_end = !topology_.is_neighbour(link.rank()) && silence > config_.lose_after();
    // The newest stays, since it may be a bridge to other survivors.
    const bool is_surplus = is_substitute(link) && link.was_dialled && !is_new(link) &&
                            !is_closing &&
                            (&link != newest_own || topology_.missing_neighbours() == 0) &&
                            substitutes() > topology_.missing_neighbours();
    topology_.set_stalled(link.rank(), is_stalled(link));
    if (is_dead_end || is_surplus) close(link);
  });
}

bool Overlay::handle_socket(Token token, bool readable) {
  const auto found = links_.find(token);
  if (found == links_.end()) return false;
  if (readable) read(found->second);
  return true;
}

void Overlay::read(Link& link) {
  std::span<const std::byte> bytes;
  const Moved moved = link.connection.read({read_buffer_.get(), buffer_bytes}, bytes);
  if (moved.error != 0) return break_off(link);
  // The process may have been stopped since the turn began, and these bytes have come meanwhile.
  clock_.advance(host_.clock());
  if (moved.bytes > 0) link.heard_at = clock_.awake();

  while (roster_.is_current(link.rank(), link.life)) {
    const wire::Parsed parsed = link.connection.parse(bytes);
    if (parsed.status == wire::Parsed::Status::incomplete) return link.connection.keep(bytes);
    if (parsed.frame.type == FrameType::hang_up) break;
    if (parsed.status == wire::Parsed::Status::corrupt || !take(link, parsed)) {
      listener_.handle_corruption(link.rank());
      break;
    }
    bytes = bytes.subspan(parsed.length());
  }
  drop(link.rank());
}

bool Overlay::take(Link& link, const wire::Parsed& parsed) {
  if (parsed.frame.type != FrameType::loss) {
    const Time echoed = link.conversation.echoed;
    const bool is_sound =
        gossip_.read(link.conversation, parsed.frame, parsed.payload, clock_.wall());
    if (link.conversation.echoed > echoed) link.echoed_at = clock_.awake();
    return is_sound;
  }
  if (parsed.payload.size() < sizeof(wire::Notice)) return false;
  auto notice = wire::load<wire::Notice>(parsed.payload);
  const auto text = parsed.payload.subspan(sizeof notice);
  if (std::max(notice.from, notice.to) >= roster_.size() || text.size() > wire::max_reason_bytes)
    return false;
  const std::string_view why(reinterpret_cast<const char*>(text.data()), text.size());
  if (notice.to == config_.rank) {
    listener_.handle_notice(notice, why);
  } else if (notice.hops_left-- > 0) {
    relay(notice, why, &link);
  }
  return true;
}

bool Overlay::is_stalled(const Link& link) const {
  return clock_.awake() - link.echoed_at > period() + 7 * config_.pace();
}

/// Each of the others has its turn, since one may know no better way than through this rank.
Overlay::Link& Overlay::detour_around(Link& avoided, const Link* came_on) {
  auto next = links_.upper_bound(last_detour_);
  for (std::size_t seen = 0; seen < links_.size(); ++seen, ++next) {
    if (next == links_.end()) next = links_.begin();
    if (is_stalled(next->second) || &next->second == came_on) continue;
    last_detour_ = next->first;
    return next->second;
  }
  return avoided;
}

/// A notice that cannot go on is dropped, since its author repeats it.
void Overlay::relay(wire::Notice notice, std::string_view why, const Link* came_on) {
  const std::optional<Rank> hop = gossip_.next_hop_to(notice.to);
  Link* link = hop ? link_to(*hop) : nullptr;
  // The newest proofs may come on a connection that carries nothing back, or through a rank that
  // has such a one, and has sent the notice this way round.
  if (link != nullptr &&
      (link == came_on || (is_stalled(*link) && clock_.awake() - link->heard_at < 2 * period()))) {
    link = &detour_around(*link, came_on);
    notice.hops_left = std::min(notice.hops_left, longest_detour);
  }
  if (link != nullptr) hold(*link, notice, why);
}

void Overlay::tell_all(wire::Notice::Kind kind, std::uint64_t session) {
  for (auto& [token, link] : links_)
    hold(link, {roster_.self().life, link.life, session, config_.rank, link.rank(), kind}, {});
}

void Overlay::hold(Link& link, const wire::Notice& notice, std::string_view why) {
  if (link.connection.held_bytes() > most_bytes_at_once) return;
  std::string payload(reinterpret_cast<const char*>(&notice), sizeof notice);
  payload += why;
  wire::FrameWriter frame = writer();
  frame.add({.type = FrameType::loss, .size = payload.size()}, std::as_bytes(std::span(payload)));
  link.connection.hold(link.connection.seal(frame.bytes()));
}

Duration Overlay::period() const { return topology_.ticks_between_heartbeats() * config_.pace(); }

void Overlay::beat(Link& link, bool wants_reply) {
  link.conversation.owes_heartbeat = true;
  if (wants_reply || roster_.has_left(config_.rank)) link.conversation.wants_reply = true;
}

void Overlay::send_heartbeats() {
  for (auto& [token, link] : links_) beat(link, false);
}

void Overlay::flush() {
  for_each_erasing(links_, [this](Link& link) { flush(link); });
}

void Overlay::flush(Link& link) {
  if (!roster_.is_current(link.rank(), link.life)) return drop(link.rank());
  Connection& connection = link.connection;
  bool has_more = true;
  while (has_more && connection.held_bytes() < most_bytes_at_once) {
    wire::FrameWriter frames = writer();
    has_more = gossip_.write(link.conversation, clock_.wall(), frames);
    connection.hold(connection.seal(frames.bytes()));
  }
  // An error shows on the reading side too, after any last words that are still unread.
  const int error = connection.write();
  connection.await_writable(error == 0 && (has_more || connection.holds_output()));
}

}  // namespace landfall::protocol
