#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::wire {

/// Counts whether one side has most of a job, so that no two sides can both go on. The caller adds
/// each rank that counts, once. docs/internals/log.md says which those are, and
/// tests/model/majority.pml checks it.
class Majority {
 public:
  /// At most one side may ever claim to win it, such as that of a keeper which is sitting already.
  enum class Tie : std::uint8_t { loses, wins };

  explicit Majority(Tie tie) : tie_(tie) {}

  /// A rank that was on this side at that time.
  void add_heard(Clock::time_point at = {}) { heard_at_.push_back(at); }
  void add_unheard() { ++unheard_; }

  [[nodiscard]] std::size_t heard() const { return heard_at_.size(); }
  [[nodiscard]] std::size_t counted() const { return heard() + unheard_; }
  [[nodiscard]] bool is_reached() const { return heard() >= needed(); }
  /// The latest time since which enough have been heard. Empty unless it `is_reached`.
  [[nodiscard]] std::optional<Clock::time_point> heard_since() {
    if (!is_reached()) return std::nullopt;
    const auto last_needed = heard_at_.begin() + static_cast<std::ptrdiff_t>(needed() - 1);
    std::ranges::nth_element(heard_at_, last_needed, std::greater());
    return *last_needed;
  }

 private:
  [[nodiscard]] std::size_t needed() const {
    return tie_ == Tie::wins && counted() > 0 ? (counted() + 1) / 2 : counted() / 2 + 1;
  }

  Tie tie_;
  std::vector<Clock::time_point> heard_at_;
  std::size_t unheard_ = 0;
};

}  // namespace landfall::wire
