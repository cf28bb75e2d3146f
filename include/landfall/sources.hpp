#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall {

/// The ranks that a receive takes a message from. Copies are cheap.
class Sources {
 public:
  Sources(Rank rank) : only_(rank), single_(true) {}

  /// Every rank of the job, this one included.
  static Sources any() { return {}; }

  static Sources of(std::vector<Rank> ranks) {
    std::sort(ranks.begin(), ranks.end());
    ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
    if (ranks.size() == 1) return ranks.front();
    Sources sources;
    sources.set_ = std::make_shared<const std::vector<Rank>>(std::move(ranks));
    return sources;
  }

  [[nodiscard]] bool is_single() const { return single_; }
  [[nodiscard]] bool is_any() const { return !single_ && !set_; }

  /// In rising order. Empty for `any()`.
  [[nodiscard]] std::span<const Rank> ranks() const {
    if (set_) return *set_;
    return {&only_, single_ ? 1U : 0U};
  }

  [[nodiscard]] bool contains(Rank rank) const {
    return is_any() || std::binary_search(ranks().begin(), ranks().end(), rank);
  }

 private:
  Sources() = default;

  std::shared_ptr<const std::vector<Rank>> set_;
  Rank only_ = 0;
  bool single_ = false;
};

}  // namespace landfall
