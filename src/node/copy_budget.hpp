#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>

#include "landfall/job_stack.hpp"

namespace landfall::detail {

/// What `send_copy` holds, from the post until just before the callback. Any thread may use it.
class CopyBudget {
 public:
  CopyBudget(std::uint64_t limit_bytes, std::shared_ptr<ReadyQueue> queue)
      : limit_bytes_(limit_bytes), queue_(std::move(queue)) {}

  /// Half of the budget is what `on_room` promises, so nothing larger may be asked of it.
  [[nodiscard]] bool could_ever_hold(std::uint64_t size) const {
    return size <= limit_bytes_ / 2 && charge_for(size) > 0;
  }

  bool charge(std::uint64_t size) {
    std::uint64_t used = used_bytes_.load();
    do {
      if (used + charge_for(size) > limit_bytes_) return false;
    } while (!used_bytes_.compare_exchange_weak(used, used + charge_for(size)));
    return true;
  }

  void refund(std::uint64_t size) {
    used_bytes_ -= charge_for(size);
    notify();
  }

  void on_room(Job& job) {
    waiting_.push(Batch(&job));
    notify();
  }

 private:
  /// With its operation, but never more than `on_room` promises.
  [[nodiscard]] std::uint64_t charge_for(std::uint64_t size) const {
    return std::min(size + 512, limit_bytes_ / 2);
  }

  void notify() {
    if (waiting_.empty() || used_bytes_.load() > limit_bytes_ / 2) return;
    if (Batch batch = waiting_.take(); !batch.empty()) queue_->push(std::move(batch));
  }

  const std::uint64_t limit_bytes_;
  const std::shared_ptr<ReadyQueue> queue_;  ///< A refund can come after the node is gone.
  std::atomic<std::uint64_t> used_bytes_{0};
  JobStack waiting_;
};

}  // namespace landfall::detail
