#include "collectives/relay_plan.hpp"

#include <algorithm>

namespace landfall::collectives {
namespace {

constexpr std::size_t relay_fan_out = 3;

/// Above the largest eager size, so that chunks are pulled into the tile and use no early budget.
constexpr std::size_t min_chunk_bytes = 128 << 10;
/// Few enough to post all at once, and enough that filling the pipeline takes little of the time.
constexpr std::size_t max_chunks = 256;
constexpr std::size_t chunk_growth_bytes = 64;

}  // namespace

Chunking::Chunking(std::size_t tile_bytes)
    : tile_bytes_(tile_bytes),
      first_chunk_bytes_(std::max(min_chunk_bytes, tile_bytes / max_chunks)) {
  while (start_of(chunk_count_) < tile_bytes) ++chunk_count_;
}

std::size_t Chunking::start_of(std::size_t number) const {
  const std::size_t growth = chunk_growth_bytes * number * (number - 1) / 2;
  return std::min(tile_bytes_, number * first_chunk_bytes_ + growth);
}

std::size_t Chunking::chunks_in(std::size_t stripe) const {
  return (chunk_count_ + stripe_count - 1 - stripe) / stripe_count;
}

Feeders RelayPlan::add(Rank receiver) {
  Feeders feeders;
  feeders.fill(root_);
  for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
    if (vacancies_[stripe].empty()) continue;
    feeders[stripe] = vacancies_[stripe].front();
    vacancies_[stripe].pop_front();
  }
  auto& scarcest = *std::ranges::min_element(vacancies_, {}, std::ranges::size);
  scarcest.insert(scarcest.end(), relay_fan_out, receiver);
  return feeders;
}

void RelayPlan::retire(Rank receiver) {
  for (auto& vacancies : vacancies_) std::erase(vacancies, receiver);
}

}  // namespace landfall::collectives
