#include "protocol/messaging/revocation_relay.hpp"

#include "protocol/health/health.hpp"
#include "protocol/messaging/revocations.hpp"

namespace landfall::protocol {
namespace {

/// Dialling more peers than this at once would be a storm.
constexpr Rank most_told_singly = 64;
/// The rest of a burst waits in the log, where it takes little room.
constexpr std::size_t most_for_health = 16384;

/// It does not grow with this rank's timeout, since the others lose it by theirs.
Duration long_absence(const Config& config) { return 56 * config.pace(); }

}  // namespace

void RevocationRelay::note_flooded() {
  if (flooded_ + 1 == log_.size()) ++flooded_;
}

/// A run of absences does not prolong the doubt, or a large job would never hear.
void RevocationRelay::review_absences() {
  const std::uint32_t absences = context_.presence.absences();
  if (std::exchange(absences_, absences) != absences && context_.now() >= in_doubt_until_) doubt();
}

bool RevocationRelay::is_in_doubt() {
  // The process may have been stopped since this turn began.
  const bool is_absent = context_.presence.is_absent(context_.host.clock());
  review_absences();
  return is_absent || context_.now() < in_doubt_until_;
}

/// That is time for a heartbeat to cross the job, and for the notices that it prompts to come back.
void RevocationRelay::doubt() { in_doubt_until_ = context_.now() + 30 * context_.config.pace(); }

bool RevocationRelay::is_silent(const Peer& peer) const {
  return peer.suspected_since <= context_.now() - long_absence(context_.config);
}

/// A replacement starts with every peer live, while each of them holds it as lost.
bool RevocationRelay::is_in_session_with(const Peer& peer) const {
  return peer.is_live() && context_.peers.has_admitted(context_.self().member, peer);
}

RevocationRelay::Census RevocationRelay::take_census() const {
  Census census;
  for (const Peer& peer : context_.peers.look_at_all()) {
    if (context_.is_self(peer) || peer.has_left || peer.member.is_vacancy()) continue;
    if (peer.session == 0) {
      census.has_newcomer = census.has_newcomer || !peer.is_suspected();
    } else if (is_in_session_with(peer)) {
      ++(is_silent(peer) ? census.silent : census.in_touch);
      if (census.in_touch > most_told_singly) break;  // The rest could change no decision.
    } else {
      ++census.lost;
      if (!peer.is_suspected()) ++census.lost_and_running;
    }
  }
  return census;
}

bool RevocationRelay::Census::shows_isolation() const {
  // Only a flood reaches a newcomer, and that comes before sparing ranks that may well be dead.
  const Rank apart = has_newcomer ? lost_and_running : silent + lost;
  return in_touch <= most_told_singly && in_touch < apart;
}

void RevocationRelay::review_isolation() {
  if (is_isolated()) doubt();
}

void RevocationRelay::take_turn(bool is_tick) {
  if (is_tick) review_absences();
  if (flooded_ < log_.size() && (is_tick || considered_ < log_.size())) pass_on(most_for_health);
}

void RevocationRelay::handle_closing() {
  if (flooded_ < log_.size()) pass_on(SIZE_MAX);
}

void RevocationRelay::pass_on(std::size_t most_on_their_way) {
  considered_ = log_.size();
  const Census census = take_census();
  if (census.shows_isolation()) doubt();
  // A closing rank cannot wait for a silence or its own doubt to end.
  const bool is_closing = context_.sessions.is_closing();
  const bool are_few = census.in_touch + (is_closing ? census.silent : 0) <= most_told_singly;
  if (!is_in_doubt() || (is_closing && !are_few)) return flood(most_on_their_way);
  if (!are_few) return;
  for (const Peer& peer : context_.peers.look_at_all()) {
    if (context_.is_self(peer) || peer.has_left || (is_silent(peer) && !is_closing)) continue;
    // Two replacements that joined together need no readmission, and only a call shows that.
    // Nor may anything else show that a rank which has connected has got its answer.
    if (is_in_session_with(peer) || peer.member.generation > 0 || peer.counters().connections > 0)
      revocations_.tell(context_.peer(peer.rank()));
  }
}

void RevocationRelay::flood(std::size_t most_on_their_way) {
  const std::size_t room = most_on_their_way - std::min(most_on_their_way, on_their_way_->load());
  const std::size_t count = std::min(log_.size() - flooded_, room);
  if (count == 0) return;
  std::vector<Revocation> batch;
  batch.reserve(count);
  while (batch.size() < count) batch.push_back(log_.at(flooded_++));
  *on_their_way_ += count;
  auto revoke_all = [batch = std::move(batch), on_their_way = on_their_way_](Health& health) {
    for (const Revocation& revocation : batch) health.revoke(revocation);
    *on_their_way -= batch.size();
  };
  context_.tell_health(std::move(revoke_all));
}

}  // namespace landfall::protocol
