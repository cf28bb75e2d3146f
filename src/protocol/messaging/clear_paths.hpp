#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "protocol/peers.hpp"

namespace landfall::protocol {

/// Tells posting threads which receives cannot fail at once, so that those need not wake the
/// engine.
///
/// An era ends whenever a channel is revoked or a session begins or ends. In the first, nothing is
/// in any receive's way. In a later one, the engine notes each channel and source that it has found
/// clear, so only the first receive to name one wakes it.
class ClearPaths {
 public:
  using Era = std::uint32_t;

  explicit ClearPaths(const Peers& peers) : peers_(peers), sources_(peers.size()) {}

  // For the engine.

  /// It must be up to date whenever the engine sleeps.
  void set_era(Era era) { set(era_, era); }
  /// The receive has met no obstacle in that era.
  void note_clear(const Operation& receive, Era era) {
    if (era == 0) return;
    set(channels_[receive.channel % channels_.size()], stamp(receive.channel, era));
    if (receive.sources.is_any() && !receive.needs_all) set(any_source_, era);
    // A set of sources may outlive some of its members.
    for (const Rank rank : receive.sources.ranks()) {
      if (peers_.is_live(rank)) set(sources_[rank], era);
    }
  }

  // For posting threads.

  /// The engine may miss a post if the era has ended meanwhile, so ask again afterwards.
  [[nodiscard]] Era era() const { return era_; }
  [[nodiscard]] bool is_clear(const Operation& receive, Era era) const {
    if (era == 0) return true;
    if (channels_[receive.channel % channels_.size()] != stamp(receive.channel, era)) return false;
    if (receive.sources.is_any()) return !receive.needs_all && any_source_ == era;
    return std::ranges::all_of(receive.sources.ranks(),
                               [&](Rank rank) { return sources_[rank] == era; });
  }

 private:
  static std::uint64_t stamp(ChannelId channel, Era era) {
    return std::uint64_t{era} << 32 | channel;
  }
  /// A store would take the line from every poster's cache.
  template <typename Value>
  static void set(std::atomic<Value>& place, Value value) {
    if (place.load(std::memory_order_relaxed) != value) place = value;
  }

  alignas(64) std::atomic<Era> era_{0};
  std::atomic<Era> any_source_{0};
  const Peers& peers_;
  std::vector<std::atomic<Era>> sources_;
  /// Channels share these. The count is prime, since programs number theirs in strides.
  std::array<std::atomic<std::uint64_t>, 509> channels_{};
};

}  // namespace landfall::protocol
