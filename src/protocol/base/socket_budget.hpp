#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace landfall::protocol {

/// Counts the sockets that carry data. Any thread may open or close one.
class SocketBudget {
  struct GiveBack {
    void operator()(SocketBudget* budget) const { --budget->used_; }
  };

 public:
  using Ticket = std::unique_ptr<SocketBudget, GiveBack>;

  /// Empty if `limit` are in use already.
  Ticket take(std::uint32_t limit) {
    std::uint32_t used = used_.load();
    while (used < limit && !used_.compare_exchange_weak(used, used + 1)) {
    }
    return Ticket(used < limit ? this : nullptr);
  }

  [[nodiscard]] std::uint32_t used() const { return used_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint32_t> used_{0};
};

}  // namespace landfall::protocol
