#include "membership/dispute.hpp"

#include <algorithm>
#include <optional>
#include <tuple>

namespace landfall::membership {
namespace {

/// A cut needs two rounds, and one that heals meanwhile needs more. Links that come and go without
/// end must not hold off the next view for good.
constexpr unsigned most_rounds = 5;

/// Takes the rank with the most gaps, until none is left that was known at `confirmed_since`.
std::vector<Rank> fewest_to_retire(std::span<const Gap> gaps, Rank size,
                                   Clock::time_point confirmed_since,
                                   const std::function<bool(Rank)>& is_heard) {
  struct End {
    Rank other;
    bool is_confirmed;
  };
  struct Party {
    std::vector<End> ends;
    // Of the gaps to those that stay.
    unsigned count = 0;
    unsigned confirmed = 0;
    bool is_silent = false;
    bool is_retired = false;
  };
  std::vector<Party> parties(size);
  for (const Gap& gap : gaps) {
    const bool is_confirmed = gap.since <= confirmed_since;
    for (const auto& [one, other] : {std::pair(gap.from, gap.to), std::pair(gap.to, gap.from)}) {
      parties[one].ends.push_back({other, is_confirmed});
      ++parties[one].count;
      parties[one].confirmed += is_confirmed ? 1 : 0;
    }
  }
  for (Rank rank = 0; rank < size; ++rank) parties[rank].is_silent = !is_heard(rank);

  for (std::vector<Rank> retired;;) {
    std::optional<std::tuple<unsigned, bool, Rank>> worst;
    for (Rank rank = 0; rank < size; ++rank) {
      const Party& party = parties[rank];
      if (!party.is_retired && party.confirmed > 0)
        worst = std::max(worst, std::optional(std::tuple(party.count, party.is_silent, rank)));
    }
    if (!worst) return retired;
    Party& party = parties[retired.emplace_back(std::get<2>(*worst))];
    party.is_retired = true;
    for (const End& end : party.ends) {
      --parties[end.other].count;
      parties[end.other].confirmed -= end.is_confirmed ? 1 : 0;
    }
  }
}

}  // namespace

std::vector<Rank> Dispute::settle(std::span<const Gap> gaps, Rank size, const Standing& standing,
                                  const std::function<bool(Rank)>& is_heard) {
  const auto open_round = [&](unsigned count) {
    round_ = standing.fresh_name;
    rounds_ = count;
    opened_at_ = standing.now;
    has_changed_ = false;
  };
  if (gaps.empty()) {
    round_ = 0;
  } else if (round_ == 0) {
    open_round(1);
  } else if (!standing.have_all_answered) {
    return {};
  } else if (has_changed_ && rounds_ < most_rounds) {
    open_round(rounds_ + 1);
  } else if (standing.now - opened_at_ >= standing.patience) {
    std::vector<Rank> retired = fewest_to_retire(gaps, size, opened_at_, is_heard);
    if (retired.empty()) open_round(1);
    return retired;
  }
  return {};
}

}  // namespace landfall::membership
