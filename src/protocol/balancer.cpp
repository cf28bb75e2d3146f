#include "protocol/balancer.hpp"

#include <algorithm>
#include <numeric>

namespace landfall::protocol {
namespace {

/// A shorter burst is over before shards could help.
constexpr Duration shortest_span = 10ms;
/// After a merge under load, whatever caused it is likely to come again.
constexpr Duration shortest_rest = 50ms;
constexpr Duration longest_rest = 3200ms;

// As parts of one thread's time.
constexpr double splits_above = 0.5;
constexpr double merges_below = 0.35;
/// While the node has the shards, they all wait.
constexpr double most_for_the_node = 0.25;
/// With this much work done, a merge would slow the engine whatever the node's part.
constexpr double beyond_one_thread = 1.25;
/// In a row. A thread that loses its core to a mover spoils one span, and a merge then costs a rest
/// of up to seconds.
constexpr unsigned spans_before_a_merge = 4;

}  // namespace

std::vector<ShardIndex> Balancer::share_out() const {
  if (shards_.count() == 0) return {};
  std::vector<unsigned> slices(loads_.size());
  std::iota(slices.begin(), slices.end(), 0);
  std::ranges::stable_sort(slices, std::greater{},
                           [this](unsigned slice) { return loads_[slice]; });
  std::vector<std::uint64_t> sums(shards_.count());
  // Idle slices may wake up, so they are spread too.
  const std::uint64_t least = 1 + std::reduce(loads_.begin(), loads_.end()) / (32 * loads_.size());
  std::vector<ShardIndex> owners(loads_.size());
  for (const unsigned slice : slices) {
    const auto lowest = std::ranges::min_element(sums);
    *lowest += std::max(loads_[slice], least);
    owners[slice] = 1 + static_cast<ShardIndex>(lowest - sums.begin());
  }
  return owners;
}

std::uint64_t Balancer::highest_load(std::span<const ShardIndex> owners) const {
  std::vector<std::uint64_t> sums(1 + shards_.count());
  for (std::size_t slice = 0; slice < owners.size(); ++slice) sums[owners[slice]] += loads_[slice];
  return std::ranges::max(sums);
}

void Balancer::note_merge(Time now) {
  if (config_.always_splits) return;
  shards_.set_wanted(false);
  const bool was_brief = now - not_before_ < 10 * shortest_rest;
  rest_ = was_brief ? std::clamp(2 * rest_, shortest_rest, longest_rest) : shortest_rest;
  not_before_ = now + rest_;
}

bool Balancer::review(Time now) {
  if (config_.always_splits) shards_.set_wanted(true);
  // While it is split, the node's turns are rare, and a short span would judge one of them.
  if (now - since_ < (shards_.is_split() ? 5 : 1) * shortest_span) return false;
  const std::chrono::duration<double> span = now - std::exchange(since_, now);
  const double node = std::exchange(busy_.of_node(), {}) / span;
  double all = node;
  busy_.for_each([&](Duration& busy) { all += std::exchange(busy, {}) / span; });
  for (unsigned slice = 0; slice < loads_.size(); ++slice)
    loads_[slice] = loads_[slice] / 2 + shards_.take_load(slice);

  if (!config_.always_splits) {
    // Bundles serve a lone stream better.
    const bool is_spread =
        std::ranges::max(loads_) < std::reduce(loads_.begin(), loads_.end()) * 4 / 5;
    shards_.set_wanted(is_spread && now >= not_before_ &&
                       all > (shards_.is_split() ? merges_below : splits_above));
    const bool is_held_up =
        shards_.is_split() && node > most_for_the_node && all < beyond_one_thread;
    spans_held_up_ = is_held_up ? spans_held_up_ + 1 : 0;
    if (spans_held_up_ >= spans_before_a_merge) note_merge(now);
  }
  if (!shards_.are_wanted()) return false;
  std::vector<ShardIndex> better = share_out();
  // A slice that moves leaves its cache behind.
  if (highest_load(better) >= highest_load(owners_) * 7 / 8) return false;
  owners_ = std::move(better);
  return true;
}

}  // namespace landfall::protocol
