#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::replay {

/// A task's place in its graph, from 0.
using Row = std::uint32_t;

inline constexpr std::uint64_t max_tasks = 1'000'000'000;
inline constexpr std::uint64_t max_block_bytes = std::uint64_t{64} << 30;
inline constexpr std::uint64_t max_work_us = std::uint64_t{86'400} * 1'000'000;

struct Task {
  std::uint64_t id = 0;
  std::uint32_t rank = 0;  ///< Taken modulo the size of the job.
  std::uint64_t work_us = 0;
  std::uint64_t bytes = 0;

  bool operator==(const Task&) const = default;
};

/// Tasks in an order in which each comes after its inputs.
class Graph {
 public:
  /// `inputs` are earlier rows, none of them twice.
  void add(const Task& task, std::span<const Row> inputs) {
    tasks_.push_back(task);
    inputs_.insert(inputs_.end(), inputs.begin(), inputs.end());
    first_input_.push_back(inputs_.size());
    if (task.rank > highest_rank_) highest_rank_ = task.rank;
  }

  [[nodiscard]] Row size() const { return static_cast<Row>(tasks_.size()); }
  [[nodiscard]] std::uint64_t edges() const { return inputs_.size(); }
  [[nodiscard]] std::uint32_t highest_rank() const { return highest_rank_; }
  [[nodiscard]] const Task& task(Row row) const { return tasks_[row]; }
  [[nodiscard]] std::span<const Row> inputs(Row row) const {
    return {inputs_.data() + first_input_[row], inputs_.data() + first_input_[row + 1]};
  }

  bool operator==(const Graph&) const = default;

 private:
  std::vector<Task> tasks_;
  std::vector<std::uint64_t> first_input_{0};
  std::vector<Row> inputs_;
  std::uint32_t highest_rank_ = 0;
};

}  // namespace landfall::replay
