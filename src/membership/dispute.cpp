#include "membership/dispute.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::membership {
namespace {

/// A cut needs two rounds, and one that heals meanwhile needs more. Links that come and go without
/// end must not hold off the next view for good.
constexpr unsigned most_rounds = 5;

/// Past so many, a rank's newer gaps count as one step, and so seem younger than they are.
constexpr std::size_t most_steps = 8;

/// For each rank, how many gaps it has either way, with the ranks that stay.
class Degrees {
 public:
  /// `lost` is by rank.
  Degrees(std::vector<const RankSet*> lost, const RankSet& staying)
      : lost_(std::move(lost)), counts_(lost_.size()) {
    std::vector<Rank> ranks = staying.ranks();
    std::erase_if(ranks, [this](Rank rank) { return lost_[rank]->empty(); });
    accusers_ = std::move(ranks);
    count(staying, 1);
  }

  [[nodiscard]] std::int64_t of(Rank rank) const { return counts_[rank]; }
  void remove(const RankSet& going) {
    count(going, -1);
    std::erase_if(accusers_, [&](Rank rank) { return going.contains(rank); });
  }

 private:
  void count(const RankSet& others, std::int64_t sign) {
    std::vector<const RankSet*> theirs;
    for (const Rank rank : accusers_) {
      counts_[rank] += sign * static_cast<std::int64_t>(lost_[rank]->count_shared(others));
      if (others.contains(rank)) theirs.push_back(lost_[rank]);
    }
    if (theirs.empty()) return;
    const auto tally = RankSet::tally(theirs, static_cast<Rank>(counts_.size()));
    for (Rank rank = 0; rank < counts_.size(); ++rank) counts_[rank] += sign * tally[rank];
  }

  std::vector<const RankSet*> lost_;
  std::vector<Rank> accusers_;
  std::vector<std::int64_t> counts_;
};

}  // namespace

bool Gaps::note(RankSet lost, Clock::time_point now) {
  if (lost == all()) return false;
  keep_only(lost);
  if (lost == all()) return true;
  if (steps_.size() == most_steps) steps_.pop_back();
  steps_.push_back({now, std::move(lost)});
  return true;
}

void Gaps::keep_only(const RankSet& ranks) {
  for (Step& step : steps_) step.lost &= ranks;
  std::erase_if(steps_, [](const Step& step) { return step.lost.empty(); });
  const auto is_same = [](const Step& one, const Step& other) { return one.lost == other.lost; };
  steps_.erase(std::unique(steps_.begin(), steps_.end(), is_same), steps_.end());
}

const RankSet& Gaps::since(Clock::time_point time) const {
  static const RankSet none;
  const auto later = std::ranges::upper_bound(steps_, time, {}, &Step::since);
  return later == steps_.begin() ? none : std::prev(later)->lost;
}

std::vector<Rank> fewest_to_retire(std::span<const Gaps> gaps, RankSet among,
                                   Clock::time_point confirmed_since,
                                   absl::FunctionRef<bool(Rank)> is_heard) {
  std::vector<RankSet> recent(gaps.size());
  std::vector<const RankSet*> all_sets;
  std::vector<const RankSet*> recent_sets;
  for (Rank rank = 0; rank < gaps.size(); ++rank) {
    const RankSet& confirmed = gaps[rank].since(confirmed_since);
    all_sets.push_back(&gaps[rank].all());
    if (&confirmed != all_sets.back()) (recent[rank] = gaps[rank].all()) -= confirmed;
    recent_sets.push_back(&recent[rank]);
  }
  Degrees all(std::move(all_sets), among);
  Degrees unconfirmed(std::move(recent_sets), among);

  for (std::vector<Rank> retired;;) {
    std::vector<std::tuple<std::int64_t, bool, Rank>> worst;
    for (const Rank rank : among.ranks()) {
      if (all.of(rank) > unconfirmed.of(rank))
        worst.emplace_back(all.of(rank), !is_heard(rank), rank);
    }
    if (worst.empty()) return retired;
    // A retirement changes only the counts of that rank's opponents, so one side of a cut can go
    // before anything is counted again.
    RankSet going;
    RankSet opposed;
    for (std::ranges::make_heap(worst); !worst.empty(); worst.pop_back()) {
      std::ranges::pop_heap(worst);
      const Rank rank = std::get<2>(worst.back());
      if (opposed.contains(rank) || gaps[rank].all().intersects(going)) break;
      going.insert(retired.emplace_back(rank));
      opposed |= gaps[rank].all();
    }
    all.remove(going);
    unconfirmed.remove(going);
    among -= going;
  }
}

std::vector<Rank> Dispute::settle(const Standing& standing,
                                  absl::FunctionRef<std::vector<Rank>(Clock::time_point)> choose) {
  const auto open_round = [&](unsigned count) {
    round_ = standing.fresh_name;
    rounds_ = count;
    opened_at_ = standing.now;
    has_changed_ = false;
  };
  if (!standing.has_gaps) {
    round_ = 0;
  } else if (round_ == 0) {
    open_round(1);
  } else if (!standing.have_all_answered) {
    return {};
  } else if (has_changed_ && rounds_ < most_rounds) {
    open_round(rounds_ + 1);
  } else if (standing.now - opened_at_ >= standing.patience) {
    std::vector<Rank> retired = choose(opened_at_);
    if (retired.empty()) open_round(1);
    return retired;
  }
  return {};
}

}  // namespace landfall::membership
