#include "collectives/relay_plan.hpp"

namespace landfall::collectives {
namespace {

constexpr std::size_t relay_fan_out = 3;

/// Above the largest eager size, so that chunks are pulled into the tile and use no early budget.
constexpr std::size_t min_chunk_bytes = 128 << 10;
/// Few enough to post all at once, and enough that filling the pipeline takes little of the time.
constexpr std::size_t max_chunks = 256;

std::size_t divide_up(std::size_t total, std::size_t each) { return (total + each - 1) / each; }

}  // namespace

Chunking::Chunking(std::size_t tile_bytes)
    : tile_bytes_(tile_bytes),
      chunk_bytes_(std::max(min_chunk_bytes, divide_up(tile_bytes, max_chunks))) {}

std::size_t Chunking::chunks_in(std::size_t stripe) const {
  return (divide_up(tile_bytes_, chunk_bytes_) + stripe_count - 1 - stripe) / stripe_count;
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
