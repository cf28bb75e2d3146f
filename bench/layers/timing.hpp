#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <vector>

#include "landfall/node.hpp"

namespace landfall::bench {

/// Calls `post` with a callback and waits for it. Throws on an error.
template <typename Post>
void complete(Post post) {
  std::promise<Completion> promise;
  auto future = promise.get_future();
  post([promise = std::move(promise)](Completion done) mutable {
    promise.set_value(std::move(done));
  });
  if (const Error error = future.get().error) throw Exception(error.code, error.message);
}

inline void meet(const Node& node) {
  complete([&](Callback done) { node.barrier(std::move(done)); });
}

inline double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

inline double quantile(std::vector<double> samples, double share) {
  std::ranges::sort(samples);
  return samples[static_cast<std::size_t>(share * static_cast<double>(samples.size() - 1))];
}

}  // namespace landfall::bench
