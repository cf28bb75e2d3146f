#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/messaging/flows.hpp"

namespace landfall::protocol {

/// The one budget for everything that peers can make a node hold.
///
/// A peer may hold a few times what is still free, as in a switch's shared buffer. So a lone sender
/// gets most of the budget, many get equal parts, and none can leave nothing for the others.
class EarlyBudget {
 public:
  explicit EarlyBudget(std::uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// The payload, and an upper bound for the structures that keep track of it.
  static std::uint64_t charge_for(const Envelope& envelope) {
    return 640 + (envelope.eager ? envelope.size : envelope.head_bytes);
  }

  /// An offer also has an operation, and a job that waits for a worker.
  static std::uint64_t charge_for_offer(const Envelope& envelope) {
    return charge_for(envelope) + 512;
  }

  [[nodiscard]] bool admits(const Inflow& from, std::uint64_t bytes) const {
    return !is_closed_ && bytes <= free_bytes() &&
           (from.held_bytes + bytes) / share_factor <= free_bytes() - bytes;
  }
  /// Whether a refused peer could send for a good while before it is refused again. The peers that
  /// are `waiting` divide that room, or each in turn would take it all while the others ran dry.
  [[nodiscard]] bool has_plenty_for(const Inflow& from, std::uint64_t refused_bytes,
                                    std::uint32_t waiting) const {
    return admits(from, std::max({refused_bytes, from.held_bytes / 2, limit_bytes_ / 8 / waiting}));
  }

  /// While the process is short of memory, it admits nothing more.
  void set_closed(bool is_closed) { is_closed_ = is_closed; }

  void charge(Inflow& from, std::uint64_t bytes) {
    from.held_bytes += bytes;
    used_bytes_ += bytes;
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
  }
  void refund(Inflow& from, std::uint64_t bytes) {
    from.held_bytes -= bytes;
    used_bytes_ -= bytes;
  }

  /// The allocator keeps what each thread has used for that thread. So shards may hold only a
  /// little, or the process would
  /// need the whole budget once for each of them.
  [[nodiscard]] bool suits_shards() const { return used_bytes_ <= limit_bytes_ / 16; }
  [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  static constexpr std::uint64_t share_factor = 4;

  [[nodiscard]] std::uint64_t free_bytes() const { return limit_bytes_ - used_bytes_; }

  std::uint64_t limit_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t peak_bytes_ = 0;
  bool is_closed_ = false;
};

}  // namespace landfall::protocol
