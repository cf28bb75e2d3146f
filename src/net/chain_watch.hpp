#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Notices that the program follows a chain: again and again a completion goes to the ready queue,
/// and one record is then posted from the same core.
///
/// Whatever else the rank's workers do, a chain has a worker waiting for it, and every microsecond
/// on its core adds to the run. That core is also the least busy, so the kernel prefers it for any
/// thread that wakes. See journal/chains-beside-tiles.md.
///
/// Posting threads share it. A race between them can only miscount one post.
class ChainWatch {
 public:
  void note_delivery() {
    if (!has_delivered_.load(relaxed)) has_delivered_.store(true, relaxed);
  }

  /// For a record that finds the engine idle.
  void note_post(unsigned core, protocol::Time now) {
    const bool has_lapsed = now - hop_at_.load(relaxed) > longest_hop;
    const int before = has_lapsed ? 0 : hops_.load(relaxed);
    const bool is_hop =
        has_delivered_.exchange(false, relaxed) && (before == 0 || core == core_.load(relaxed));
    hops_.store(std::clamp(before + (is_hop ? 1 : -cost_of_a_stray), 0, 2 * fewest_hops), relaxed);
    if (!is_hop) return;
    core_.store(core, relaxed);
    hop_at_.store(now, relaxed);
  }

  /// Where the chain runs, if there is one.
  [[nodiscard]] std::optional<unsigned> core(protocol::Time now) const {
    if (hops_.load(relaxed) < fewest_hops || now - hop_at_.load(relaxed) > longest_hop)
      return std::nullopt;
    return core_.load(relaxed);
  }

 private:
  static constexpr auto relaxed = std::memory_order_relaxed;
  /// A solver's step has a few lone records between its bursts.
  static constexpr int fewest_hops = 6;
  /// The other workers may post now and then.
  static constexpr int cost_of_a_stray = 4;
  /// Beside a longer one, the time of a hop hardly counts.
  static constexpr std::chrono::milliseconds longest_hop{10};

  alignas(64) std::atomic<bool> has_delivered_{false};
  std::atomic<int> hops_{0};
  std::atomic<unsigned> core_{0};
  std::atomic<protocol::Time> hop_at_{};
};

}  // namespace landfall::net
