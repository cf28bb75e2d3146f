#include "replay/run/waits.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace landfall::replay {

/// A bucket is named by a wait's leading bits and by how many bits follow them.
void Waits::add(std::int64_t wait_ns) {
  const std::uint64_t ns = std::clamp<std::int64_t>(wait_ns, 0, (1LL << range_bits) - 1);
  const std::size_t shift = std::bit_width(ns >> (precision_bits + 1));
  ++buckets_[(shift << precision_bits) + (ns >> shift)];
  ++count_;
  max_ns_ = std::max(max_ns_, ns);
}

void Waits::merge(const Waits& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus{});
  count_ += other.count_;
  max_ns_ = std::max(max_ns_, other.max_ns_);
}

Percentiles Waits::percentiles() const {
  return {percentile_us(0.5), percentile_us(0.99), percentile_us(0.999), percentile_us(1)};
}

double Waits::percentile_us(double fraction) const {
  const auto wanted = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::size_t bucket = 0;
  for (std::uint64_t seen = buckets_[0]; seen < wanted;) seen += buckets_[++bucket];
  const std::size_t shift = std::max<std::size_t>(bucket >> precision_bits, 1) - 1;
  const std::uint64_t top_ns = ((bucket - (shift << precision_bits) + 1) << shift) - 1;
  return static_cast<double>(std::min(top_ns, max_ns_)) / 1e3;
}

}  // namespace landfall::replay
