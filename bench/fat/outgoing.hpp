#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace landfall::bench::fat {

/// Memory for one block on its way out. As in a runtime, it comes from `malloc`, and goes back to
/// a list of the thread that lets go of it, so that the next block finds it in the cache.
class Outgoing {
 public:
  Outgoing() = default;
  /// `capacity` must be the same throughout the process.
  Outgoing(std::size_t bytes, std::size_t capacity) : bytes_(bytes) {
    if (spare().empty()) spare().emplace_back(capacity);
    memory_ = std::move(spare().back());
    spare().pop_back();
  }
  Outgoing(Outgoing&&) noexcept = default;
  Outgoing& operator=(Outgoing&&) noexcept = default;
  ~Outgoing() {
    if (!memory_.empty()) spare().push_back(std::move(memory_));
  }

  [[nodiscard]] std::span<std::byte> bytes() { return {memory_.data(), bytes_}; }

 private:
  static std::vector<std::vector<std::byte>>& spare() {
    thread_local std::vector<std::vector<std::byte>> list;
    return list;
  }

  std::vector<std::byte> memory_;
  std::size_t bytes_ = 0;
};

}  // namespace landfall::bench::fat
