#pragma once

#include <cstdint>
#include <optional>
#include <queue>
#include <vector>

#include "runtime/plan/part.hpp"

namespace landfall::runtime {

/// How far a rank works ahead. No setting can deadlock a run.
struct Window {
  static constexpr std::uint32_t unlimited = UINT32_MAX;

  /// For blocks, counted from when their task is admitted. Exceeded only where the graph, run one
  /// task at a time, holds more.
  std::uint64_t memory_bytes = std::uint64_t{2} << 30;
  /// Receives posted and not yet complete. With this and the memory unlimited, every receive is
  /// posted before the run starts.
  std::uint32_t receives = 65'536;
  /// Sends over 64 KiB in flight. The rest wait their turn, by priority.
  std::uint32_t bulk_sends = unlimited;
};

/// What a call to `Dataflow` asks its driver to do. Calls append, and the driver clears.
struct Actions {
  struct Send {
    BlockIndex block;
    std::uint32_t index;  ///< Into `Part::sends`.
  };

  std::vector<Send> sends{};
  std::vector<BlockIndex> releases{};
  std::vector<BlockIndex> receives{};

  void clear() {
    sends.clear();
    releases.clear();
    receives.clear();
  }
};

}  // namespace landfall::runtime
