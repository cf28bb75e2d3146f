#include "bench/fat/layout.hpp"

#include <bit>
#include <stdexcept>

#include "common/zipf.hpp"

namespace landfall::bench::fat {
namespace {

// Tags stay below 2^30, which is all that Open MPI leaves to a scenario.
constexpr Tag first_tag = Tag{1} << 29;
constexpr unsigned slot_bits = 20;
constexpr std::uint64_t rounds_in_a_tag = 256;

}  // namespace

Layout::Layout(const Parameters& p)
    : steps_ahead(p.depth / p.circulating), largest_bytes(std::max(p.bytes, p.block_bytes)) {
  if (steps_ahead == 0 || p.depth >= 1U << (slot_bits - 1)) {
    throw std::invalid_argument("--depth must be at least --circulating, and under 524,288");
  }
  if (p.one_tag() && largest_bytes != p.bytes) {
    throw std::invalid_argument("blocks on one tag must have one size");
  }
  for (unsigned blocks = 0; blocks < p.circulating; blocks += chains.back().inputs) {
    const unsigned inputs = chains.size() % 5 < 3 ? most_inputs : 1;
    chains.push_back({.first_slot = blocks * steps_ahead, .inputs = inputs});
  }

  common::SplitMix dice(p.seed);
  const common::Zipf popularity(p.senders);
  const std::uint64_t octaves = std::bit_width(largest_bytes / p.bytes);
  slots.resize(chains.back().first_slot + chains.back().inputs * steps_ahead);
  for (std::size_t index = 0; Slot & slot : slots) {
    slot.neighbour = 1 + popularity.draw(dice);
    slot.bytes = dice.log_uniform(p.bytes, largest_bytes, octaves);
    if (common::mix(index++) % p.block_every != 0) slot.bytes = p.bytes;
  }
}

Tag Layout::tag_of(SlotIndex slot) const {
  return first_tag + (slots[slot].round % rounds_in_a_tag << slot_bits) + slot;
}

}  // namespace landfall::bench::fat
