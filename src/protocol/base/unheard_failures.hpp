#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// The sends that have failed without a callback, and that no drain has reported yet.
///
/// Any thread may use it. Only failures and drains take its lock, so a send that succeeds pays
/// nothing.
class UnheardFailures {
 public:
  struct Tally {
    std::uint64_t sends = 0;
    CauseRef first{};  ///< Null if there are none.
  };

  /// `drain` is the number of the drain that will report it, which may never be posted.
  void add(std::uint64_t drain, bool is_in_a_view, auto&& describe) {
    const std::lock_guard lock(mutex_);
    Tally& tally = by_drain_[{drain, is_in_a_view}];
    if (tally.sends++ == 0) tally.first = describe();
  }

  void note_reported_by(std::uint64_t drain) {
    const std::lock_guard lock(mutex_);
    by_drain_.erase({drain, false});
    by_drain_.erase({drain, true});
  }

  void excuse_views() {
    const std::lock_guard lock(mutex_);
    std::erase_if(by_drain_, [](const auto& entry) { return entry.first.second; });
  }

  /// The caller must report them. It allocates nothing.
  Tally take() {
    const std::lock_guard lock(mutex_);
    Tally all;
    for (const auto& [drain, tally] : by_drain_) {
      all.sends += tally.sends;
      if (!all.first) all.first = tally.first;
    }
    by_drain_.clear();
    return all;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, bool>, Tally> by_drain_;
};

}  // namespace landfall::protocol
