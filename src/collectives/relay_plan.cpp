#include "collectives/relay_plan.hpp"

#include <algorithm>

namespace landfall::collectives {
namespace {

constexpr std::size_t relay_fan_out = 3;

constexpr std::size_t chunk_growth_bytes = 128;
/// Above the largest eager size, so that chunks are pulled into the tile and use no early budget.
constexpr std::size_t min_chunk_bytes = (128 << 10) + chunk_growth_bytes;

}  // namespace

Chunking::Chunking(std::size_t tile_bytes)
    : tile_bytes_(tile_bytes),
      first_chunk_bytes_(
          std::max(min_chunk_bytes, tile_bytes / stripe_count / max_chunks_in_stripe)) {
  // The last chunk takes the remainder too, so it is never the shortest.
  while (length_of_first(chunks_in_stripe_ + 1) <= tile_bytes / stripe_count) ++chunks_in_stripe_;
}

std::size_t Chunking::length_of_first(std::size_t chunks) const {
  return chunks * first_chunk_bytes_ + chunk_growth_bytes * chunks * (chunks - 1) / 2;
}

std::size_t Chunking::start_of(std::size_t stripe, std::size_t index) const {
  if (index == chunks_in_stripe_) return tile_bytes_ * (stripe + 1) / stripe_count;
  return tile_bytes_ * stripe / stripe_count + length_of_first(index);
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
