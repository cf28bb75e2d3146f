#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

/// The application that all three programs share: each rank sends its blocks to the next one, and
/// runs a task on every block that arrives.
struct Blocks {
  static constexpr int count = 1000;
  static constexpr int length = 512;

  Blocks(int rank, int size) : next((rank + 1) % size), previous((rank + size - 1) % size) {
    for (int i = 0; i < count; ++i) std::iota(outbox[i].begin(), outbox[i].end(), rank + i);
  }

  void consume(int i) { sum += std::reduce(inbox[i].begin(), inbox[i].end()); }

  int next;
  int previous;
  std::vector<std::vector<std::int64_t>> outbox{count, std::vector<std::int64_t>(length)};
  std::vector<std::vector<std::int64_t>> inbox = outbox;
  std::int64_t sum = 0;
};
