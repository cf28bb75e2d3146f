#pragma once

#include <pthread.h>

#include <array>
#include <cstdlib>
#include <string_view>

namespace landfall::test {

/// The nodes that join meanwhile are always split, among so many shards.
// NOLINTBEGIN(concurrency-mt-unsafe): no node is running
struct ForcedShards {
  explicit ForcedShards(const char* count) { setenv("LANDFALL_SHARDS", count, 1); }
  ~ForcedShards() { unsetenv("LANDFALL_SHARDS"); }
};
// NOLINTEND(concurrency-mt-unsafe)

inline bool is_on_thread(std::string_view name) {
  std::array<char, 16> own{};
  pthread_getname_np(pthread_self(), own.data(), own.size());
  return own.data() == name;
}

}  // namespace landfall::test
