#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

#include "landfall/block_on.hpp"
#include "landfall/node.hpp"

namespace landfall::bench {

inline void meet(const Node& node) {
  block_on_success([&](Callback done) { node.barrier(std::move(done)); });
}

inline double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

inline double quantile(std::vector<double> samples, double share) {
  std::ranges::sort(samples);
  return samples[static_cast<std::size_t>(share * static_cast<double>(samples.size() - 1))];
}

}  // namespace landfall::bench
