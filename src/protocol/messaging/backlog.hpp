#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>

#include "protocol/base/shards.hpp"

namespace landfall::protocol {

/// Cuts work that grows with the number of pending operations into turns of bounded length.
///
/// A task is a function that does one step, in constant time, and returns whether it has more to
/// do. Anything may happen between two steps. Tasks take turns, so a long one delays no short one.
/// What a shard defers is done by the node.
class Backlog {
 public:
  explicit Backlog(Shards& shards = Shards::none()) : shards_(shards) {}

  /// Does the first step now, and more while this turn has time. So small tasks never allocate.
  void run(auto step) {
    while (step()) {
      if (*steps_left_ == 0) return defer(std::move(step));
      --*steps_left_;
    }
  }
  /// Leaves every step to `take_turn`.
  void defer(std::function<bool()> step) {
    shards_.by_node(
        [this, step = std::move(step)]() mutable { tasks_.push_back(std::move(step)); });
  }
  /// For a step that did the work of several.
  void charge(std::uint32_t steps) { *steps_left_ -= std::min(steps, *steps_left_); }

  void take_turn() {
    std::uint32_t& steps_left = *steps_left_ = steps_per_turn_;
    if (shards_.are_lent()) return;
    while (steps_left > 0 && !tasks_.empty()) {
      std::function<bool()> step = std::move(tasks_.front());
      tasks_.pop_front();
      bool has_more = true;
      for (std::uint32_t n = 0; has_more && n < steps_in_a_row && steps_left > 0; ++n) {
        --steps_left;
        has_more = step();
      }
      if (has_more) defer(std::move(step));
    }
    steps_left = steps_per_turn_;
  }

  [[nodiscard]] bool empty() const { return tasks_.empty(); }
  [[nodiscard]] std::uint32_t steps_per_turn() const { return steps_per_turn_; }
  void set_steps_per_turn(std::uint32_t steps) { *steps_left_ = steps_per_turn_ = steps; }

  static constexpr std::uint32_t steps_in_a_row = 64;

 private:
  Shards& shards_;
  std::deque<std::function<bool()>> tasks_;
  std::uint32_t steps_per_turn_ = 1024;
  PerShard<std::uint32_t> steps_left_{shards_, steps_per_turn_};
};

}  // namespace landfall::protocol
