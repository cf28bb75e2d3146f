#include "protocol/health/failure_detector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace landfall::protocol {
namespace {

/// A member listens for as long as it lives. The repeats give news of a close time to come.
constexpr std::uint8_t refusals_that_prove_a_crash = 4;
/// A long timeout is for a process that is stopped, and must not hide one that has been killed.
constexpr Duration longest_refusal = 5600ms;

/// It repeats after four minutes, and a proof is looked at within seconds of its coming.
Proofs::Label label_for(Time time) {
  return static_cast<Proofs::Label>(time.time_since_epoch() / wire::age_unit);
}

}  // namespace

FailureDetector::FailureDetector(const Config& config, const AwakeClock& clock, Rank size)
    : config_(config),
      clock_(clock),
      proofs_(size),
      peers_(size, {.running_at = clock.awake(),
                    .surely_running_at = clock.awake(),
                    .spoke_at = clock.awake()}) {
  proofs_.set_all(clock.awake());
}

void FailureDetector::set_awaited(Rank rank, Epoch epoch, Time since) {
  peers_[rank].epoch = epoch;
  // A pause of this process since then would put it further back than it was.
  peers_[rank].awaited_since = std::max(
      clock_.to_awake(since), clock_.awake() - std::clamp(clock_.since_last_pause(),
                                                          3 * config_.tick(), 20 * config_.tick()));
}

void FailureDetector::note_running(Rank rank, Time at, Duration doubt) {
  Peer& peer = peer_at(rank);
  peer.spoke_at = std::max(peer.spoke_at, clock_.to_awake(at));
  peer.proved_at = std::max(peer.proved_at, at);
  take_proof(peer, at, doubt);
}

void FailureDetector::note_heartbeats(const Proofs& proofs) {
  proofs_.merge(proofs, clock_.wall() - clock_.awake(), label_for(clock_.awake()));
}

FailureDetector::Peer& FailureDetector::peer_at(Rank rank) {
  Peer& peer = peers_[rank];
  const Time proof = proofs_.of(rank);
  peer.spoke_at = std::max(peer.spoke_at, proof);
  // Across a cut of one direction, proofs come until the next heartbeat goes unanswered.
  const Duration doubt = 3 * config_.pace();
  peer.surely_running_at = std::max(peer.surely_running_at, proof - doubt);
  // The last proof of a dead peer goes round for minutes, and may come again with less rounding.
  const Duration least_news = peer.was_suspected ? config_.pace() / 2 : Duration::zero();
  if (proof <= peer.running_at + least_news) return peer;
  take_proof(peer, clock_.to_wall(proof), doubt);
  peer.heard_at -= static_cast<Proofs::Label>(label_for(clock_.awake()) - proofs_.label_of(rank)) *
                   wire::age_unit;
  return peer;
}

void FailureDetector::take_proof(Peer& peer, Time at, Duration doubt) {
  peer.surely_running_at = std::max(peer.surely_running_at, clock_.to_awake(at) - doubt);
  if (clock_.to_awake(at) > peer.running_at) {
    peer.running_at = clock_.to_awake(at);
    peer.heard_at = clock_.awake();
    peer.was_heard = true;
  }
  if (at >= peer.broken_at) peer.broken_at = never;
}

void FailureDetector::note_progress(Rank rank, Time at, bool shows_both_ways) {
  // Only a steady flow needs acknowledgements, and so shows that the path works both ways.
  Peer& peer = peer_at(rank);
  const Duration steady = 15 * config_.tick();
  const Duration gap = at - std::exchange(peer.moved_at, at);
  // On a slow link, a few needless retransmissions make a gap. It is no part of the flow, but
  // does not end it.
  if (gap > steady) peer.flowed_for = {};
  if (gap <= 6 * config_.tick()) {
    peer.flowed_for += gap;
    shows_both_ways = shows_both_ways || peer.flowed_for >= steady;
  }
  // A stopped peer's kernel still sends what was queued. A call shows that, so one goes first.
  const bool was_asked =
      clock_.to_awake(at) - peer.spoke_at > config_.suspect_after() + 3 * config_.pace();
  if (!shows_both_ways || !was_asked) return;
  peer.proved_at = std::max(peer.proved_at, at - steady);
  take_proof(peer, at - steady);
}

/// The end of a cut or a pause brings a few slow answers too, but not a steady run of them.
void FailureDetector::note_round_trip(Duration took) {
  const Time now = clock_.awake();
  const bool is_steady = now - std::exchange(sampled_at_, now) < 6 * config_.pace();
  if (took < config_.pace() || !is_steady) slow_since_ = now;
  const bool is_lasting = now - slow_since_ >= 10 * config_.pace();
  round_trip_ = std::min(took, is_lasting ? 20 * config_.tick() : round_trip_);
}

void FailureDetector::note_broken_connection(Rank rank, bool was_unprovoked) {
  Peer& peer = peer_at(rank);
  if (!std::ranges::binary_search(doubtful_, rank))
    doubtful_.insert(std::ranges::lower_bound(doubtful_, rank), rank);
  if (!may_have_crashed(rank)) {
    peer.broken_at = clock_.wall();
    peer.refusals = 0;
    peer.looks_like_a_crash = false;
  }
  peer.looks_like_a_crash = peer.looks_like_a_crash || was_unprovoked;
}

bool FailureDetector::note_refused(Rank rank, bool is_certain) {
  Peer& peer = peers_[rank];
  if (!may_have_crashed(rank)) return false;
  if (peer.refusals < refusals_that_prove_a_crash) ++peer.refusals;
  const Duration needed = peer.looks_like_a_crash
                              ? std::min(config_.longest_hiccup(), longest_refusal)
                              : config_.longest_hiccup();
  const bool outlasts_a_hiccup =
      std::min(clock_.wall() - peer.broken_at, silence_of(rank)) >= needed;
  if (peer.refusals < refusals_that_prove_a_crash || !(is_certain || outlasts_a_hiccup))
    return false;
  peer.broken_at = never;
  return true;
}

void FailureDetector::note_replaced(Rank rank) { peers_[rank].broken_at = never; }

void FailureDetector::ask_about_all(std::uint64_t round) {
  unproven_ = {round, std::vector<Rank>(round == 0 ? 0 : peers_.size())};
  std::iota(unproven_.ranks.begin(), unproven_.ranks.end(), 0);
  asked_at_ = clock_.awake();
}

FailureDetector::Findings FailureDetector::poll(Time leased_since) {
  // There is time to spare for less, and a busy peer adds that much too.
  const Duration grace = round_trip_ > 10 * config_.tick() ? round_trip_ : Duration::zero();
  Findings findings;
  std::vector<Rank> ranks;
  std::ranges::set_union(proofs_.ranks_with_none_after(clock_.awake() - config_.suspect_after()),
                         doubtful_, std::back_inserter(ranks));
  doubtful_.clear();
  for (const Rank rank : ranks) {
    if (rank == config_.rank) continue;
    Peer& peer = peer_at(rank);
    if (std::exchange(peer.was_heard, false) && std::exchange(peer.was_suspected, false))
      findings.suspicion_changed.push_back(rank);
    if (is_unheard(rank) && !std::exchange(peer.was_suspected, true))
      findings.suspicion_changed.push_back(rank);
    const Time oldest = std::max(peer.surely_running_at, peer.awaited_since);
    if (is_awaited(rank) && clock_.awake() - grace - oldest >= config_.lose_after()) {
      findings.losses.push_back({rank, std::exchange(peer.epoch, not_awaited), case_against(peer)});
    }
    if (peer.was_suspected || is_worth_asking(rank) || may_have_crashed(rank))
      doubtful_.push_back(rank);
  }
  const auto has_run = [this](Rank rank) {
    return rank == config_.rank || clock_.awake() - silence_of(rank) > asked_at_;
  };
  if (std::erase_if(unproven_.ranks, has_run) > 0) findings.unproven = unproven_;
  // A little later, so that the silent peers get their own verdicts first.
  const Time limit = clock_.awake() - grace - config_.lose_after();
  if (leased_since <= limit - 5 * config_.pace()) lose_the_awaited(findings, limit);
  return findings;
}

/// A session that nothing waits for can do no harm, and is kept in case the job is heard again.
void FailureDetector::lose_the_awaited(Findings& findings, Time awaited_by) {
  for (Rank rank = 0; rank < peers_.size(); ++rank) {
    if (!is_awaited(rank) || peers_[rank].awaited_since > awaited_by) continue;
    findings.losses.push_back(
        {rank, std::exchange(peers_[rank].epoch, not_awaited),
         fmt::format("rank {} hears no majority of the job, so the rest may have replaced it. If "
                     "they are dead, say so with `landfall retire --dead`",
                     config_.rank)});
  }
}

std::string FailureDetector::case_against(const Peer& peer) const {
  const Duration silence = clock_.awake() - std::max(peer.surely_running_at, peer.awaited_since);
  return fmt::format("no answer for {:.1f} s", std::chrono::duration<double>(silence).count());
}

}  // namespace landfall::protocol
