#include "protocol/base/shards.hpp"

#include <algorithm>
#include <bit>

namespace landfall::protocol {
namespace {

/// Enough for a busy peer to get a shard nearly to itself.
constexpr unsigned slices_for_a_shard = 8;

unsigned slice_bits_for(unsigned shards, Rank job_size) {
  return std::bit_width(std::max(std::min(slices_for_a_shard * shards, job_size), 1U) - 1);
}

}  // namespace

Shards::Shards(unsigned count, Rank job_size)
    : count_(count), slice_bits_(slice_bits_for(count, job_size)) {}

Shards& Shards::none() {
  static Shards shards(0, 1);
  return shards;
}

bool Shards::enter() {
  if (std::exchange(locals_[this_threads_].is_guarded, true)) return false;
  mutex_.lock();
  return true;
}

void Shards::leave() {
  mutex_.unlock();
  locals_[this_threads_].is_guarded = false;
}

void Shards::assign(std::span<const ShardIndex> owners) {
  is_split_ = !owners.empty();
  for (unsigned slice = 0; slice < slices(); ++slice)
    owners_[slice] = is_split_ ? owners[slice] : whole_node;
}

void Shards::recall() {
  are_lent_ = false;
  is_node_wanted_ = false;
  for (ShardIndex shard = 1; shard <= count_; ++shard) {
    std::ranges::move(locals_[shard].errands, std::back_inserter(locals_[whole_node].errands));
    locals_[shard].errands.clear();
  }
}

/// One at a time, since a copy in one of them may never end.
void Shards::run_errands() {
  for (auto& errands = locals_[whole_node].errands; !errands.empty();) {
    Function<void()> errand = std::move(errands.front());
    errands.pop_front();
    errand();
  }
}

}  // namespace landfall::protocol
