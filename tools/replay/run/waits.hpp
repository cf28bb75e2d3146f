#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "replay/run/report.hpp"

namespace landfall::replay {

/// A histogram of fixed size whose percentiles err upwards, by at most 1/64.
class Waits {
 public:
  /// A negative wait, which a clock offset can give, counts as zero.
  void add(std::int64_t wait_ns);
  void merge(const Waits& other);

  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] Percentiles percentiles() const;

 private:
  static constexpr unsigned precision_bits = 6;
  static constexpr unsigned range_bits = 44;

  [[nodiscard]] double percentile_us(double fraction) const;

  std::array<std::uint64_t, std::size_t{range_bits - precision_bits + 1} << precision_bits>
      buckets_{};
  std::uint64_t count_ = 0;
  std::uint64_t max_ns_ = 0;
};

}  // namespace landfall::replay
