#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <tuple>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::wire {

/// A bitmap of ranks, without the empty words at either end. So one rank takes 8 bytes, and any
/// part of a job of 16,384 takes 2 KiB at most.
class RankSet {
 public:
  RankSet() = default;
  explicit RankSet(std::span<const Rank> ranks) {
    for (const Rank rank : ranks) insert(rank);
  }
  RankSet(std::initializer_list<Rank> ranks) : RankSet(std::span(ranks)) {}

  void insert(Rank rank);
  RankSet& operator|=(const RankSet& other);
  RankSet& operator&=(const RankSet& other);
  RankSet& operator-=(const RankSet& other);

  [[nodiscard]] bool empty() const { return words_.empty(); }
  [[nodiscard]] bool contains(Rank rank) const { return (word(rank / 64) >> rank % 64 & 1) != 0; }
  [[nodiscard]] bool intersects(const RankSet& other) const;
  [[nodiscard]] std::size_t count_shared(const RankSet& other) const;
  /// In rising order.
  [[nodiscard]] std::vector<Rank> ranks() const;
  bool operator==(const RankSet&) const = default;

  /// For each rank below `size`, how many of the sets have it. They must have no others.
  static std::vector<std::uint32_t> tally(std::span<const RankSet* const> sets, Rank size);

  static auto fields(auto& set) { return std::tie(set.first_, set.words_); }
  [[nodiscard]] bool is_sound() const;

 private:
  [[nodiscard]] std::size_t end() const { return first_ + words_.size(); }
  [[nodiscard]] std::uint64_t word(std::size_t index) const {
    return index >= first_ && index < end() ? words_[index - first_] : 0;
  }
  void cover(std::size_t first, std::size_t end);
  void trim();

  std::uint32_t first_ = 0;  ///< The index of the first word.
  std::vector<std::uint64_t> words_;
};

}  // namespace landfall::wire
