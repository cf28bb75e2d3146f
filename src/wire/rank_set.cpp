#include "wire/rank_set.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace landfall::wire {
namespace {

constexpr std::uint64_t one_in_each_byte = 0x0101'0101'0101'0101;

/// `std::popcount` is a call to a library unless the build assumes a newer processor.
std::size_t count_bits(std::uint64_t word) {
  word -= word >> 1 & 0x55 * one_in_each_byte;
  word = (word & 0x33 * one_in_each_byte) + (word >> 2 & 0x33 * one_in_each_byte);
  return ((word + (word >> 4)) & 0x0F * one_in_each_byte) * one_in_each_byte >> 56;
}

}  // namespace

void RankSet::cover(std::size_t first, std::size_t end) {
  if (empty()) first_ = static_cast<std::uint32_t>(first);
  if (first < first_) words_.insert(words_.begin(), first_ - first, 0);
  first_ = std::min(first_, static_cast<std::uint32_t>(first));
  words_.resize(std::max(end, this->end()) - first_);
}

void RankSet::trim() {
  while (!empty() && words_.back() == 0) words_.pop_back();
  const auto first = std::ranges::find_if(words_, [](std::uint64_t word) { return word != 0; });
  first_ = empty() ? 0 : first_ + static_cast<std::uint32_t>(first - words_.begin());
  words_.erase(words_.begin(), first);
}

bool RankSet::is_sound() const {
  if (empty()) return first_ == 0;
  return words_.front() != 0 && words_.back() != 0 && end() <= UINT32_MAX / 64 + 1;
}

void RankSet::insert(Rank rank) {
  cover(rank / 64, rank / 64 + 1);
  words_[rank / 64 - first_] |= std::uint64_t{1} << rank % 64;
}

RankSet& RankSet::operator|=(const RankSet& other) {
  if (other.empty()) return *this;
  cover(other.first_, other.end());
  std::ranges::transform(other.words_, std::span(words_).subspan(other.first_ - first_),
                         words_.begin() + (other.first_ - first_), std::bit_or());
  return *this;
}

RankSet& RankSet::operator&=(const RankSet& other) {
  for (std::size_t index = first_; std::uint64_t & own : words_) own &= other.word(index++);
  trim();
  return *this;
}

RankSet& RankSet::operator-=(const RankSet& other) {
  for (std::size_t index = first_; std::uint64_t & own : words_) own &= ~other.word(index++);
  trim();
  return *this;
}

bool RankSet::intersects(const RankSet& other) const {
  const std::size_t last = std::min(end(), other.end());
  for (std::size_t index = std::max(first_, other.first_); index < last; ++index) {
    if ((words_[index - first_] & other.words_[index - other.first_]) != 0) return true;
  }
  return false;
}

std::size_t RankSet::count_shared(const RankSet& other) const {
  std::size_t count = 0;
  const std::size_t last = std::min(end(), other.end());
  for (std::size_t index = std::max(first_, other.first_); index < last; ++index)
    count += count_bits(words_[index - first_] & other.words_[index - other.first_]);
  return count;
}

std::vector<Rank> RankSet::ranks() const {
  std::vector<Rank> ranks;
  for (std::size_t index = first_; index < end(); ++index) {
    for (std::uint64_t rest = word(index); rest != 0; rest &= rest - 1)
      ranks.push_back(static_cast<Rank>(index * 64 + std::countr_zero(rest)));
  }
  return ranks;
}

/// A cut gives many equal sets, so a run of those is counted at once. Other sets add a word's 64
/// bits to as many counters of one byte, eight at a time.
std::vector<std::uint32_t> RankSet::tally(std::span<const RankSet* const> sets, Rank size) {
  constexpr std::size_t most_in_a_byte = 255;
  std::vector<std::array<std::uint64_t, 8>> bytes((size + 63) / 64);
  std::vector<std::uint32_t> counts(size);
  std::size_t room = most_in_a_byte;
  const auto empty_the_bytes = [&] {
    for (Rank rank = 0; room < most_in_a_byte && rank < size; ++rank)
      counts[rank] += bytes[rank / 64][rank % 8] >> (rank % 64 / 8 * 8) & 0xFF;
    std::ranges::fill(bytes, std::array<std::uint64_t, 8>{});
    room = most_in_a_byte;
  };
  while (!sets.empty()) {
    const RankSet& set = *sets.front();
    std::size_t run = 1;
    while (run < std::min(sets.size(), room) && *sets[run] == set) ++run;
    for (std::size_t index = set.first_; const std::uint64_t word : set.words_) {
      for (unsigned bit = 0; std::uint64_t & eight : bytes[index++])
        eight += (word >> bit++ & one_in_each_byte) * run;
    }
    sets = sets.subspan(run);
    if ((room -= run) == 0) empty_the_bytes();
  }
  empty_the_bytes();
  return counts;
}

}  // namespace landfall::wire
