#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "protocol/base/cause.hpp"

namespace landfall::protocol {

/// One node's failures of which the program has not been told: those with no callback that no drain
/// has reported yet, and those whose callback has not started. It may outlive the node.
///
/// Any thread may use it. Only failures and drains take its lock, so a send that succeeds pays
/// nothing.
class UnheardFailures {
 public:
  struct Tally {
    std::uint64_t sends = 0;  ///< A collective or a save counts as one.
    CauseRef first{};         ///< Null if there are none.
  };

  /// In place of a drain's number: whichever completes next.
  static constexpr std::uint64_t next_drain = UINT64_MAX;

  /// `drain` is the number of the drain that will report it, which may never be posted. `view` is 0
  /// for a failure outside any view.
  void add(std::uint64_t drain, std::uint64_t view, auto&& describe) {
    const std::lock_guard lock(mutex_);
    if (view != 0 && view < present_view_) return;
    Tally& tally = by_drain_[{drain, view != 0}];
    if (tally.sends++ == 0) tally.first = describe();
  }

  /// The drain completes with `failure`, which this sets if a failure waits for the next drain.
  /// Returns whether it reports any of these failures.
  bool report_by(std::uint64_t drain, CauseRef& failure) {
    const std::lock_guard lock(mutex_);
    const std::size_t before = by_drain_.size();
    for (const std::uint64_t number : {drain, next_drain}) {
      for (const bool is_in_a_view : {false, true}) {
        const auto entry = by_drain_.extract({number, is_in_a_view});
        if (entry && !failure) failure = entry.mapped().first;
      }
    }
    return by_drain_.size() < before;
  }

  void excuse_views_before(std::uint64_t view) {
    const std::lock_guard lock(mutex_);
    present_view_ = view;
    std::erase_if(by_drain_, [](const auto& entry) { return entry.first.second; });
  }

  /// Those with no callback. The caller must report them. It allocates nothing.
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

  /// Those for which an `Untold` exists, with the cause of the latest.
  Tally untold() {
    const std::lock_guard lock(mutex_);
    return untold_;
  }

 private:
  friend class Untold;

  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, bool>, Tally> by_drain_;
  std::uint64_t present_view_ = 0;
  Tally untold_;
};

/// Counts a failure as on its way to the program, for as long as it lives. It allocates nothing.
class Untold {
 public:
  Untold() = default;
  Untold(std::shared_ptr<UnheardFailures> among, const CauseRef& cause) : among_(std::move(among)) {
    const std::lock_guard lock(among_->mutex_);
    among_->untold_ = {among_->untold_.sends + 1, cause};
  }
  Untold(Untold&&) = default;
  Untold& operator=(Untold&& other) noexcept {
    among_.swap(other.among_);
    return *this;
  }
  ~Untold() {
    if (!among_) return;
    const std::lock_guard lock(among_->mutex_);
    --among_->untold_.sends;
  }

  [[nodiscard]] const std::shared_ptr<UnheardFailures>& among() const { return among_; }

 private:
  std::shared_ptr<UnheardFailures> among_;
};

}  // namespace landfall::protocol
