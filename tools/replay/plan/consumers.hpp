#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace landfall::replay {

/// The consumers of each block: the tasks' input lists, transposed in linear time.
class Consumers {
 public:
  /// `inputs_of(task)` gives a range of block indices.
  template <typename InputsOf>
  Consumers(std::size_t blocks, std::size_t tasks, InputsOf inputs_of) : first_(blocks + 2) {
    // Counts start two places up, and filling moves each block's start down to its own place.
    for (std::uint32_t task = 0; task < tasks; ++task) {
      for (const std::uint32_t block : inputs_of(task)) ++first_[block + 2];
    }
    std::partial_sum(first_.begin(), first_.end(), first_.begin());
    tasks_.resize(first_.back());
    for (std::uint32_t task = 0; task < tasks; ++task) {
      for (const std::uint32_t block : inputs_of(task)) tasks_[first_[block + 1]++] = task;
    }
  }

  /// In rising order.
  [[nodiscard]] std::span<const std::uint32_t> of(std::uint32_t block) const {
    return {tasks_.data() + first_[block], tasks_.data() + first_[block + 1]};
  }

 private:
  std::vector<std::size_t> first_;
  std::vector<std::uint32_t> tasks_;
};

}  // namespace landfall::replay
