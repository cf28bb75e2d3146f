#include "protocol/health/topology.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

namespace landfall::protocol {
namespace {

constexpr std::size_t searched_in_a_tick = 20;
/// A rank that runs has answered by then, unless its host is starved.
constexpr Duration head_start = 30ms;
constexpr Rank fewest_askers = 32;
/// Beyond that, fixed distances leave too many hops between some ranks.
constexpr Rank largest_regular_job = 1024;

/// One step along a permutation of the ranks that `key` names, or back. It is a Feistel network,
/// which is applied until it gives a rank.
Rank shuffled(Rank rank, Rank size, unsigned key, bool is_forward) {
  constexpr unsigned rounds = 4;
  const unsigned half = (std::bit_width(size - 1) + 1) / 2;
  do {
    std::array<Rank, 2> halves{rank >> half, rank & ((1U << half) - 1)};
    for (unsigned step = 0; step < rounds; ++step) {
      const unsigned round = is_forward ? step : rounds - 1 - step;
      std::uint64_t hash =
          (halves[1 - round % 2] << 8 | (key * rounds + round)) * 0x9E37'79B9'7F4A'7C15U;
      hash = (hash ^ hash >> 32) * 0x9E37'79B9'7F4A'7C15U;
      halves[round % 2] ^= static_cast<Rank>(hash >> (64 - half));
    }
    rank = halves[0] << half | halves[1];
  } while (rank >= size);
  return rank;
}

}  // namespace

Topology::Topology(const Config& config, const AwakeClock& clock, const Roster& roster,
                   const FailureDetector& detector)
    : config_(config),
      clock_(clock),
      roster_(roster),
      detector_(detector),
      neighbours_(neighbours_of(config.rank, roster.size(), config.watched_each_way)),
      contacts_(roster.size(), {.changed_at = clock.awake()}) {
  for (const Rank rank : neighbours_) {
    contacts_[rank].is_neighbour = true;
    // The lower rank of a pair goes first, so that their dials seldom cross.
    const bool waits = rank < config.rank && roster.self().generation == 0;
    if (waits) contacts_[rank].next_dial = clock.awake() + 2 * config.pace();
  }
}

std::vector<Rank> Topology::neighbours_of(Rank rank, Rank size, unsigned each_way) {
  std::set<Rank> neighbours;
  Rank distance = 0;
  for (unsigned i = 0; i < each_way; ++i) {
    if (i > 0 && size > largest_regular_job) {
      neighbours.insert({shuffled(rank, size, i, true), shuffled(rank, size, i, false)});
      continue;
    }
    distance = std::max(distance + 1, static_cast<Rank>(std::pow(size / 2, 1.0 * i / each_way)));
    if (distance > size / 2) break;
    neighbours.insert({(rank + distance) % size, (rank + size - distance) % size});
  }
  neighbours.erase(rank);
  return {neighbours.begin(), neighbours.end()};
}

unsigned Topology::ticks_between_heartbeats() const {
  const Rank size = roster_.size();
  if (size > largest_regular_job) return 4;
  Rank longest_step = 1;
  for (const Rank rank : neighbours_) {
    const Rank distance = (rank + size - config_.rank) % size;
    longest_step = std::max(longest_step, std::min(distance, size - distance));
  }
  return std::clamp(16 / std::max(size / 2 / longest_step, 1U), 1U, 4U);
}

std::size_t Topology::missing_neighbours() const {
  return std::ranges::count_if(neighbours_, [this](Rank rank) {
    const Contact& contact = contacts_[rank];
    return roster_.has_left(rank) || detector_.is_suspected(rank) ||
           (!contact.is_linked && clock_.awake() - contact.changed_at >= 10 * config_.pace());
  });
}

void Topology::handle_tick(std::size_t substitutes, Duration patience,
                           absl::FunctionRef<std::uint64_t()> random) {
  plan_.clear();
  if (substitutes < missing_neighbours()) plan_substitute(random());
  std::vector<Rank> awaited;
  for (const Rank rank : detector_.doubtful()) {
    // Calls would only add to the load that makes its proofs late, so they wait as long as they
    // can.
    const bool is_only_late =
        detector_.is_suspected(rank) &&
        detector_.silence_of(rank) < (detector_.is_unheard(rank) ? patience : 25 * config_.tick());
    if (detector_.is_awaited(rank) && detector_.is_worth_asking(rank) && !is_only_late &&
        (!do_all_await_all_ || is_to_ask(config_.rank, rank, roster_.size())))
      awaited.push_back(rank);
  }
  std::rotate(awaited.begin(), std::ranges::upper_bound(awaited, config_.rank), awaited.end());
  plan_longest_undialled(std::move(awaited), 1);
  plan_search();
}

/// Calls from a whole large job would bury a host that is only late, and a few get the same proof.
bool Topology::is_to_ask(Rank rank, Rank suspect, Rank size) {
  return (rank + size - suspect) % size % std::max<Rank>(size / fewest_askers, 1) == 0;
}

void Topology::plan_longest_undialled(std::vector<Rank> ranks, std::size_t most) {
  std::erase_if(ranks, [this](Rank rank) { return !is_due(rank); });
  std::ranges::stable_sort(ranks, {}, [this](Rank rank) { return contacts_[rank].dialled_at; });
  plan_.insert(plan_.end(), ranks.begin(),
               ranks.begin() + std::ptrdiff_t(std::min(most, ranks.size())));
}

/// A survivor that the heartbeats do not reach lies above some rank that they do, with only
/// suspects between. So each rank searches that gap alone, and a slow job has no gaps to search.
void Topology::plan_search() {
  std::vector<Rank> recent;
  std::vector<Rank> long_gone;
  for (Rank distance = 1; distance < roster_.size(); ++distance) {
    const Rank rank = ahead(distance);
    if (roster_.has_left(rank)) {
      // It may come back, and find this process only by its call, since a replacement may move.
      if (roster_.self().generation > 0 && detector_.is_unheard(rank)) long_gone.push_back(rank);
      continue;
    }
    if (!detector_.is_unheard(rank)) break;
    (detector_.is_long_gone(rank) ? long_gone : recent).push_back(rank);
  }
  plan_longest_undialled(std::move(long_gone), 1);
  plan_longest_undialled(std::move(recent), searched_in_a_tick);
}

void Topology::plan_substitute(std::uint64_t random) {
  std::vector<Rank> running;
  for (Rank distance = 1; distance < roster_.size(); ++distance) {
    const Rank rank = ahead(distance);
    if (is_due(rank) && !is_neighbour(rank) && !roster_.has_left(rank) &&
        !detector_.is_suspected(rank)) {
      running.push_back(rank);
    }
  }
  if (!running.empty()) plan_.push_back(running[random % running.size()]);
}

bool Topology::could_be_heir(Rank rank) const {
  return rank != config_.rank && !roster_.has_left(rank) && !contacts_[rank].was_refused &&
         detector_.silence_of(rank) < config_.longest_hiccup();
}

bool Topology::could_find_heir() const {
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    if (could_be_heir(rank)) return true;
  }
  return false;
}

std::optional<Rank> Topology::next_heir() const {
  std::optional<Rank> best;
  for (Rank distance = roster_.size() - 1; distance > 0; --distance) {
    const Rank rank = ahead(distance);
    if (!could_be_heir(rank) || !is_due(rank)) continue;
    if (!best || contacts_[rank].dialled_at < contacts_[*best].dialled_at) best = rank;
  }
  return best;
}

std::optional<Rank> Topology::next_dial() {
  for (const Rank rank : neighbours_) {
    if (is_due(rank) && !roster_.has_left(rank)) return rank;
  }
  std::erase_if(crash_checks_, [this](Rank rank) {
    return !detector_.may_have_crashed(rank) || detector_.is_long_gone(rank) ||
           roster_.has_left(rank);
  });
  for (const Rank rank : crash_checks_) {
    if (is_due(rank)) return rank;
  }
  if (is_seeking_heir_ && next_heir_dial_ <= clock_.awake()) {
    if (const auto heir = next_heir()) return heir;
    next_heir_dial_ = clock_.awake() + head_start;
  }
  while (!plan_.empty() && !is_due(plan_.front())) plan_.pop_front();
  return plan_.empty() ? std::nullopt : std::optional(plan_.front());
}

Time Topology::deadline() const {
  Time deadline = is_seeking_heir_ ? next_heir_dial_ : never;
  for (const Rank rank : neighbours_) {
    if (!roster_.has_left(rank)) deadline = std::min(deadline, contacts_[rank].due());
  }
  for (const Rank rank : crash_checks_) deadline = std::min(deadline, contacts_[rank].due());
  return plan_.empty() ? deadline : clock_.awake();
}

void Topology::note_dial(Rank rank) {
  Contact& contact = contacts_[rank];
  contact.is_dialling = true;
  contact.dialled_at = clock_.awake();
  contact.backoff.note_failure();  // Until its connection has lasted.
  const int most_ticks = detector_.is_long_gone(rank) ? 10 : 3;
  contact.next_dial = clock_.awake() + contact.backoff.delay(most_ticks * config_.pace());
  if (is_seeking_heir_) next_heir_dial_ = clock_.awake() + head_start;
  std::erase(plan_, rank);
}

void Topology::note_dial_ended(Rank rank, bool was_refused) {
  contacts_[rank].is_dialling = false;
  contacts_[rank].was_refused = was_refused;
  if (was_refused) next_heir_dial_ = {};
}

void Topology::note_linked(Rank rank) {
  Contact& contact = contacts_[rank];
  contact.is_linked = true;
  contact.is_stalled = false;
  contact.was_refused = false;
  contact.changed_at = clock_.awake();
}

void Topology::note_unlinked(Rank rank) {
  Contact& contact = contacts_[rank];
  contact.is_linked = false;
  if (clock_.awake() - contact.changed_at >= config_.pace()) contact.backoff.reset();
  contact.changed_at = clock_.awake();
}

void Topology::note_replaced(Rank rank) {
  Contact& contact = contacts_[rank];
  contact.backoff.reset();
  contact.next_dial = {};
  contact.was_refused = false;
}

}  // namespace landfall::protocol
