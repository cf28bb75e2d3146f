#include "replay/graph/builder.hpp"

#include <algorithm>
#include <bit>

#include "common/random.hpp"

namespace landfall::replay {
namespace {

/// 5 GB/s: what one core fills or checks while its neighbours do the same.
constexpr std::uint64_t bytes_per_us = 5'000;

std::uint64_t scaled(std::uint64_t value, double scale, std::uint64_t least, std::uint64_t most) {
  return static_cast<std::uint64_t>(std::clamp(
      static_cast<double>(value) * scale, static_cast<double>(least), static_cast<double>(most)));
}

}  // namespace

Builder::Builder(const Recipe& recipe, const TaskSink& sink)
    : recipe_(recipe), sink_(sink), random_state_(common::mix(recipe.seed)) {
  for (Rank rank = 0; rank < ranks(); ++rank) {
    owners_.push_back(rank);
    const Rank own_hub = hub(group_of(rank));
    if (rank == std::min(own_hub + group_size / 2, ranks() - 1)) owners_.push_back(own_hub);
  }
}

Output Builder::add(Rank rank, std::uint64_t work_us, std::uint64_t bytes,
                    std::span<const Output> inputs) {
  if (full()) return {};
  if (bytes > record_bytes)
    bytes = scaled(bytes, recipe_.block_scale, record_bytes, max_block_bytes);
  std::uint64_t touched_bytes = bytes;
  rows_.clear();
  for (const Output& input : inputs) {
    if (input.bytes == 0) continue;
    rows_.push_back(input.row);
    touched_bytes += input.bytes;
  }
  std::ranges::sort(rows_);
  rows_.erase(std::unique(rows_.begin(), rows_.end()), rows_.end());
  work_us = scaled(work_us, recipe_.work_scale, 0, max_work_us / 2) + touched_bytes / bytes_per_us;
  sink_({.id = added_, .rank = rank, .work_us = work_us, .bytes = bytes}, rows_);
  return {static_cast<Row>(added_++), bytes};
}

void Builder::add_checkpoint() {
  const Rank store = hub(below(hubs()));
  add(store, 1'000, record_bytes, {add(member_near(store), 1'000, largest_tile_bytes, {})});
}

std::uint64_t Builder::below(std::uint64_t limit) { return common::mix(random_state_++) % limit; }

std::uint64_t Builder::size_between(std::uint64_t least, std::uint64_t most) {
  const std::uint64_t octave = least << below(std::countr_zero(most / least));
  return octave + below(octave);
}

std::uint64_t Builder::lanes() const {
  const std::uint64_t plenty = std::max<std::uint64_t>(256, 32 * owners_.size());
  return std::max<std::uint64_t>(owners_.size(), std::min(tasks() / 32, plenty));
}

Rank Builder::member_near(Rank hub) {
  return (hub + 1 + below(std::clamp<Rank>(ranks() - 1, 1, group_size - 1))) % ranks();
}

}  // namespace landfall::replay
