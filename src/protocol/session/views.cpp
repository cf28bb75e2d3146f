#include "protocol/session/views.hpp"

#include <fmt/format.h>

#include "protocol/base/view_channels.hpp"
#include "protocol/health/health.hpp"
#include "protocol/messaging/messaging.hpp"
#include "protocol/session/sessions.hpp"

namespace landfall::protocol {

void Views::start(Function<void()> on_change) {
  on_change_ = std::move(on_change);
  context_.tell_health(std::mem_fn(&Health::note_that_all_await_all));
}

void Views::follow_log(std::span<const wire::Member> holders) {
  has_met_a_keeper_ = true;
  for (const wire::Member& holder : holders) {
    if (!holder.is_changed()) continue;
    const Peer& peer = context_.peer(holder.rank);
    const wire::Member vacancy = wire::vacancy_behind(holder);
    // One that has left is as good as gone, and its sends must still be able to settle.
    if (peer.state != PeerState::left || vacancy.generation > peer.member.generation)
      sessions_.learn(vacancy);
    if (!holder.is_vacancy() && holder.supersedes(sessions_.newest_process_of(peer)))
      sessions_.note_joiner(holder, /*heard_at=*/{});
  }
  // A replacement's `join` may return on the next report, so no completion may be left to follow.
  context_.ledger.deliver(context_.host);
}

void Views::abort(int status) {
  context_.tell_health([status](Health& health) { health.abort(status); });
}

void Views::enter(std::uint64_t number, std::span<const wire::Member> holders) {
  end("a later view has begun");
  follow_log(holders);
  context_.ledger.excuse_views_before(number);
  number_ = number;
  context_.peers.note_admission_by_all();
  is_over_ = false;
  broken_lives_.clear();
  departing_lives_.clear();
  returned_at_.clear();
  for (const wire::Member& holder : holders) {
    if (context_.peers.look_at(holder.rank).is_out_of_view != holder.is_vacancy()) {
      context_.peer(holder.rank).is_out_of_view = holder.is_vacancy();
      messaging_.inbox().matcher().sets().note_change(holder.rank);
    }
    const Peer& peer = context_.peers.look_at(holder.rank);
    const bool has_newcomer = !peer.member.is_vacancy() && peer.member.supersedes(holder);
    const bool is_as_logged =
        holder.is_vacancy() ? !peer.is_live() && !has_newcomer
                            : peer.member.life == holder.life && (peer.is_live() || peer.has_left);
    if (is_as_logged) continue;
    broken_lives_.insert(holder.life);
    end_soon(fmt::format("rank {} changed as it began", holder.rank));
  }
  for (ChannelId i = 0; i < channels_in_a_view; ++i)
    handle_revocation(first_channel_of_view(number) + i);
  if (has_work()) take_turn();
}

void Views::end(const std::string& why) {
  if (std::exchange(is_over_, true)) return;
  const std::string reason =
      fmt::format("view {} is over: {}", number_, due_end_.empty() ? why : due_end_);
  due_end_.clear();
  for (ChannelId i = 0; i < channels_in_a_view; ++i)
    messaging_.revocations().revoke(first_channel_of_view(number_) + i, context_.self().rank(),
                                    reason);
  tell_of_change();
}

void Views::tell_of_change() {
  if (is_over_ && are_used()) on_change_();
}

void Views::end_soon(std::string why) {
  if (!is_over_ && due_end_.empty()) due_end_ = std::move(why);
}

void Views::handle_loss(const Peer& peer, bool was_live) {
  lost_lives_[peer.rank()] = peer.member.life;
  tell_of_change();
  if (!was_live) return;
  broken_lives_.insert(peer.member.life);
  end_soon(fmt::format("rank {}: {}", peer.rank(), peer.cause->text));
}

void Views::handle_restart(Peer& peer) {
  peer.is_out_of_view = false;
  tell_of_change();
  end_soon(fmt::format("rank {} has a new process", peer.rank()));
}

void Views::handle_revocation(ChannelId channel) {
  if (is_over_ || view_of(channel) != number_) return;
  if (const CauseRef cause = messaging_.revocations().cause_for(channel)) end_soon(cause->text);
}

void Views::follow_round(std::uint64_t round) {
  if (!are_used() || std::exchange(round_, round) == round) return;
  unproven_.reset();
  context_.tell_health([round](Health& health) { health.ask_about_all(round); });
}

void Views::handle_proofs(std::uint64_t round, std::vector<Rank> unproven) {
  if (round != round_) return;
  unproven_ = std::move(unproven);
  on_change_();
}

bool Views::has_every_verdict(std::span<const wire::Member> holders,
                              const wire::ViewReport& report) const {
  return unproven_ && std::ranges::all_of(*unproven_, [&](Rank rank) {
           const Peer& peer = context_.peers.look_at(rank);
           // Nothing is awaited of a process that has not introduced itself.
           return holders[rank].is_vacancy() || peer.member.life != holders[rank].life ||
                  peer.has_left || report.unreachable.contains(rank);
         });
}

void Views::take_stock(std::span<const wire::Member> holders, bool is_asking,
                       wire::ViewReport& report) {
  // First, so that no fresh session can carry a message of a view that has lost others.
  if (is_asking) end("it has asked for the next view");
  report.is_over = are_used() && is_over_ && report.view == number_;
  report.peer_timeout_ms = static_cast<std::uint32_t>(context_.config.peer_timeout / 1ms);
  // A commit waits for every member that has not closed, and so does a new keeper.
  const bool names_the_closed = !are_used() || (report.commit && !is_asking);
  for (const wire::Member& holder : names_the_closed ? holders : holders.first(0)) {
    const Peer& peer = context_.peers.look_at(holder.rank);
    if (!holder.is_vacancy() && peer.member.life == holder.life && peer.has_left)
      report.closed.insert(holder.rank);
  }
  report.knows_more = std::ranges::any_of(holders, [this](const wire::Member& holder) {
    return context_.peers.member_of(holder.rank).supersedes(holder);
  });
  if (has_met_a_keeper_ && !report.knows_more) report.acknowledgement = sessions_.acknowledgement();
  if (are_used() && is_over_) list_the_missing(holders, is_asking, report);
  if (has_every_verdict(holders, report)) report.answered_round = round_;
}

void Views::list_the_missing(std::span<const wire::Member> holders, bool is_asking,
                             wire::ViewReport& report) {
  report.is_ready = is_asking && !has_operations();
  for (const wire::Member& holder : holders) {
    if (holder.is_vacancy()) continue;
    if (is_asking) {
      report.is_ready = reach(holder, report) && report.is_ready;
      continue;
    }
    // Without the losses of the busy ranks, the first to ask would seem to be the one at fault.
    const Peer& peer = context_.peers.look_at(holder.rank);
    if (!peer.is_live() && peer.is_suspected() && has_lost(holder))
      report.unreachable.insert(holder.rank);
  }
  for (const wire::Member& holder : holders) {
    if (!holder.is_vacancy() && broken_lives_.contains(holder.life))
      report.broken.insert(holder.rank);
  }
  report.has_missed_most = has_missed_most_of(holders);
}

bool Views::has_missed_most_of(std::span<const wire::Member> holders) const {
  const Duration lately = wire::time_to_return(context_.config.peer_timeout);
  int missed_over_heard = 0;
  for (const wire::Member& holder : holders) {
    if (holder.is_vacancy()) continue;
    const auto back = returned_at_.find(holder.rank);
    const bool is_back = back != returned_at_.end() && context_.now() - back->second < lately;
    missed_over_heard += is_back || context_.peers.look_at(holder.rank).is_suspected() ? 1 : -1;
  }
  return missed_over_heard > 0;
}

bool Views::has_lost(const wire::Member& holder) const {
  const auto lost = lost_lives_.find(holder.rank);
  return lost != lost_lives_.end() && lost->second == holder.life;
}

/// A few ranks call a silent peer, and their heartbeats tell the rest once it answers.
bool Views::leaves_to_others(const Peer& peer) const {
  return peer.state == PeerState::lost && !peer.has_left && peer.is_suspected() &&
         has_lost(peer.member) &&
         !Topology::is_to_ask(context_.self().rank(), peer.rank(), context_.size());
}

bool Views::reach(const wire::Member& holder, wire::ViewReport& report) {
  const Peer& peer = context_.peers.look_at(holder.rank);
  if (holder.supersedes(peer.member)) {
    await_newcomer(holder);
  } else if (peer.member.life != holder.life || leaves_to_others(peer)) {
    report.unreachable.insert(holder.rank);
  } else if (peer.has_left) {
    report.closed.insert(holder.rank);
  } else if (peer.is_live()) {
    // A verdict that is nearly due would end the next view as it begins, even if the peer is back.
    return peer.suspected_since > context_.now() - context_.config.lose_after() / 2;
  } else if (peer.state != PeerState::lost || !messaging_.has_leftovers(holder.rank)) {
    sessions_.begin_readmission(context_.peer(holder.rank));
    if (context_.peer(holder.rank).is_live()) return true;
    // One that answers "not yet" is only busy, and a new one has yet to be tried in full.
    if (!peer.unadmitted && has_lost(holder)) report.unreachable.insert(holder.rank);
  }
  return false;
}

/// Calls would only slow its `join`. But if it has died there, only calls can show that.
void Views::await_newcomer(const wire::Member& holder) {
  Newcomer& newcomer = newcomers_[holder.rank];
  if (std::exchange(newcomer.life, holder.life) != holder.life) {
    // Each waits for the later ones, and calls from all ranks would only crowd out its own.
    for (auto& [rank, each] : newcomers_) each.since = context_.now();
  }
  // The log's word of it comes only once its entry is backed.
  const bool is_known = !holder.supersedes(sessions_.newest_process_of(context_.peer(holder.rank)));
  if (is_known && context_.now() - newcomer.since > context_.config.peer_timeout &&
      !joiners_.contains(holder.rank))
    sessions_.learn(holder);
}

bool Views::has_operations() const {
  if (number_ == 0) return false;
  Ledger& ledger = context_.ledger;
  for (ChannelId i = 0; i < channels_in_a_view; ++i) {
    if (ledger.has_untaken_on(first_channel_of_view(number_) + i)) return true;
  }
  return ledger.is_any_pending(
      [this](const Operation& operation) { return view_of(operation.channel) == number_; });
}

}  // namespace landfall::protocol
