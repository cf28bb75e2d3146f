#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <span>
#include <thread>

#include "chaos/record/entries.hpp"
#include "chaos/record/log.hpp"

namespace landfall::chaos {

/// Records when the buffers of large receives fill, which tells a slow message from a stuck one. It
/// has a thread of its own, since the worker may be late.
class GrowthWatch {
 public:
  explicit GrowthWatch(const std::filesystem::path& path);

  /// `bytes` must be poisoned, and stay readable until `forget`.
  void watch(const Operation& receive, std::span<const std::byte> bytes);
  void forget(const Operation& receive);

 private:
  struct Buffer {
    std::span<const std::byte> bytes;
    Rank source = 0;
    std::size_t written = 0;
  };

  void run(const std::stop_token& stop);

  Log<Growth> log_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::map<const Operation*, Buffer> buffers_;
  std::jthread thread_;
};

}  // namespace landfall::chaos
