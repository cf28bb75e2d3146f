#include "replay/resume/layout.hpp"

#include <algorithm>
#include <numeric>

namespace landfall::replay {
namespace {

/// Each then has 6% more to do. More of them would mostly add connections.
constexpr std::size_t most_hands = 16;
/// In a dense graph every rank loads each of them.
constexpr std::size_t most_spread_parts = 64;

/// Even a task without work takes a moment.
std::uint64_t cost_us(const Part::Task& task) { return task.work_us + 1; }

struct Load {
  std::uint64_t work_us;
  Rank rank;

  auto operator<=>(const Load&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

/// Pours the work over the lightest ranks, until they are level.
Hands pour(std::uint64_t work_us, std::vector<Load>& loads) {
  std::ranges::partial_sort(loads, loads.begin() + std::min<long>(std::ssize(loads), most_hands));
  std::size_t count = 1;
  std::uint64_t sum = work_us + loads.front().work_us;
  for (; count < std::min(loads.size(), most_hands) && loads[count].work_us < sum / count; ++count)
    sum += loads[count].work_us;
  Hands hands;
  for (Load& load : std::span(loads).first(count)) {
    hands.push_back({load.rank, std::max<std::uint64_t>(sum / count - load.work_us, 1)});
    load.work_us = sum / count;
  }
  return hands;
}

/// The least load at which the helpers have room for all that these parts have above it.
std::uint64_t level_of(std::span<const Load> parts, std::span<const Load> helpers) {
  const auto overflows = [&](std::uint64_t level) {
    std::uint64_t excess = 0;
    std::uint64_t room = 0;
    for (const Load& part : parts) excess += std::max(part.work_us, level) - level;
    for (const Load& helper : helpers) room += level - std::min(helper.work_us, level);
    return excess > room;
  };
  std::uint64_t least = 0;
  for (std::uint64_t most = parts.front().work_us; least < most;) {
    const std::uint64_t middle = std::midpoint(least, most);
    overflows(middle) ? least = middle + 1 : most = middle;
  }
  return least;
}

/// Levels the heaviest parts with the ranks that have none. The job is as slow as the heaviest that
/// stays whole, so none is cut below that. And a gain of under 6% would be lost in messages.
void relieve(std::vector<Hands>& hands, std::span<const std::uint64_t> work_us,
             std::span<const Load> loads, std::size_t most_parts) {
  std::vector<Load> parts;
  std::vector<Load> helpers;
  for (const Load& load : loads) {
    load.rank < hands.size() ? parts.push_back({work_us[load.rank], load.rank})
                             : helpers.push_back(load);
  }
  if (parts.empty()) return;
  std::ranges::sort(parts, std::greater());
  most_parts = std::min(most_parts, most_hands * helpers.size());
  const std::uint64_t heaviest_whole = most_parts < parts.size() ? parts[most_parts].work_us : 0;
  const std::uint64_t level = std::max(
      {level_of(parts, helpers), heaviest_whole, parts.front().work_us / (most_hands + 1)});
  if (parts.front().work_us <= level + level / most_hands) return;
  for (auto [kept, part] : parts) {
    // Each takes all that it has room for, so that it talks to few others.
    while (kept > level) {
      Load& lightest = *std::ranges::min_element(helpers);
      if (lightest.work_us >= level) break;
      const std::uint64_t share = std::min(kept - level, level - lightest.work_us);
      hands[part].push_back({lightest.rank, share});
      lightest.work_us += share;
      hands[part].front().weight = kept -= share;
    }
  }
}

/// Each task goes to the hand that is furthest behind, so all have their share at all times. It
/// stays with its largest input, though, unless that hand is ahead by more than a transfer takes.
std::vector<Rank> deal_tasks(const Part& part, const Hands& hands) {
  constexpr double bytes_per_us = 1000;
  std::vector<std::uint64_t> done_us(hands.size());
  const auto progress = [&](std::size_t hand, double less_us = 0) {
    return (static_cast<double>(done_us[hand]) - less_us) / static_cast<double>(hands[hand].weight);
  };
  std::vector<Rank> chosen;
  for (BlockIndex task = 0; task < part.tasks.size(); ++task) {
    Rank best = 0;
    for (Rank hand = 1; hand < hands.size(); ++hand) {
      if (progress(hand) < progress(best)) best = hand;
    }
    const double least = progress(best);
    std::uint64_t largest = 0;
    for (const BlockIndex input : part.inputs_of(task)) {
      const std::uint64_t bytes = part.blocks[input].bytes;
      if (part.is_incoming(input) || bytes <= largest) continue;
      if (progress(chosen[input], static_cast<double>(bytes) / bytes_per_us) > least) continue;
      largest = bytes;
      best = chosen[input];
    }
    done_us[best] += cost_us(part.tasks[task]);
    chosen.push_back(best);
  }
  for (Rank& hand : chosen) hand = hands[hand].rank;
  return chosen;
}

}  // namespace

std::uint64_t work_of(const Part& part) {
  return std::transform_reduce(part.tasks.begin(), part.tasks.end(), std::uint64_t{1},
                               std::plus<>(), cost_us);
}

std::vector<Hands> deal_hands(std::span<const Rank> owners, std::vector<std::uint64_t> work_us,
                              std::span<const Rank> helpers) {
  std::vector<Hands> hands;
  std::vector<Rank> orphans;
  std::vector<Load> loads;
  std::uint64_t members_work_us = 0;
  for (Rank part = 0; part < owners.size(); ++part) {
    hands.push_back({{owners[part]}});
    if (owners[part] != part) {
      orphans.push_back(part);
    } else {
      loads.push_back({work_us[part], part});
      members_work_us += work_us[part];
    }
  }
  const std::size_t with_a_part = std::max<std::size_t>(loads.size(), 1);
  for (const Rank helper : helpers) loads.push_back({0, helper});
  // With as many orphans as members, whole parts even out well enough.
  if (orphans.size() >= loads.size() || orphans.size() > most_spread_parts) return hands;
  for (const Rank part : orphans) {
    if (work_us[part] == 0) work_us[part] = members_work_us / with_a_part + 1;
    hands[part] = pour(work_us[part], loads);
  }
  if (!helpers.empty()) relieve(hands, work_us, loads, most_spread_parts - orphans.size());
  return hands;
}

Layout::Spread::Spread(const Part& its_part, const Hands& hands)
    : part(its_part),
      consumers(part.blocks.size(), part.tasks.size(),
                [this](BlockIndex task) { return part.inputs_of(task); }),
      block_at(part.blocks.size()),
      runners(deal_tasks(part, hands)) {
  for (BlockIndex block = 0; block < part.blocks.size(); ++block)
    block_at.emplace(part.blocks[block].position, block);
}

const Layout::Spread& Layout::spread(Rank part) {
  if (const auto known = spreads_.find(part); known != spreads_.end()) return known->second;
  return spreads_.try_emplace(part, load_(part), hands_[part]).first->second;
}

std::vector<Rank> Layout::parts_of(Rank rank) const {
  std::vector<Rank> parts;
  for (Rank part = 0; part < hands_.size(); ++part) {
    if (std::ranges::count(hands_[part], rank, &Hand::rank) > 0) parts.push_back(part);
  }
  return parts;
}

Rank Layout::runner_of(Rank part, Position task) {
  if (!is_spread(part)) return hands_[part].front().rank;
  const Spread& of = spread(part);
  return of.runners.at(of.block_at.at(task));
}

std::vector<Part::Send> Layout::sends_into(Rank part, Position block) {
  const Spread& of = spread(part);
  std::vector<Part::Send> sends;
  for (const BlockIndex task : of.consumers.of(of.block_at.at(block))) {
    const Part::Block& consumer = of.part.blocks[task];
    const auto known = std::ranges::find(sends, of.runners[task], &Part::Send::destination);
    if (known == sends.end()) {
      sends.push_back({of.runners[task], consumer.priority, consumer.position});
    } else {
      known->priority = std::max(known->priority, consumer.priority);
    }
  }
  return sends;
}

}  // namespace landfall::replay
