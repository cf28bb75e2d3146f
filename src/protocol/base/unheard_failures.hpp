#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "landfall/function.hpp"
#include "landfall/types.hpp"
#include "protocol/base/cause.hpp"

namespace landfall::protocol {

/// One node's failures of which the program has not been told: those with no callback that no drain
/// has reported yet, and those whose callback has not started. It may outlive the node.
///
/// Any thread may use it. Only failures and drains take its lock, so a send that succeeds pays
/// nothing.
class UnheardFailures {
 public:
  /// In place of a drain's number: whichever completes next.
  static constexpr std::uint64_t next_drain = UINT64_MAX;

  struct Tally {
    std::uint64_t count = 0;
    CauseRef first{};            ///< Null if there are none.
    std::uint64_t receives = 0;  ///< Of the `count`. A collective or a save counts as a send.

    [[nodiscard]] const char* kinds() const {
      if (receives == 0) return "sends";
      return receives == count ? "receives" : "sends and receives";
    }
  };

  /// A failure that a callback has only stored, as that of a `Pending` does.
  struct Kept {
    Tally tally;  ///< With no `count`, as for a failed `readmit`, only a drain reports it.
    std::uint64_t view = 0;
    std::uint64_t first_drain = 0;  ///< Earlier ones do not report it, if it is excusable.
  };

  /// `drain` is the number of the drain that will report it, which may never be posted. `view` is 0
  /// for a failure outside any view.
  void add(std::uint64_t drain, std::uint64_t view, auto&& describe, bool is_receive = false) {
    const std::lock_guard lock(mutex_);
    if (view != 0 && view < present_view_) return;
    Tally& tally = by_drain_[{drain, view != 0}];
    if (tally.count++ == 0) tally.first = describe();
    if (is_receive) ++tally.receives;
  }

  /// The drain completes with `failure`, which this sets if a failure waits for the next drain.
  /// Returns whether it reports any that would fail the process.
  bool report_by(std::uint64_t drain, CauseRef& failure);
  void excuse_views_before(std::uint64_t view);
  /// The program has cancelled an operation that had ended.
  void excuse(std::uint64_t id);
  /// Those with no callback. The caller must report them. It allocates nothing.
  Tally take();

  /// Those that an `Untold` counts, with the cause of the latest. A receive whose source has left
  /// counts only if the node `was_open` at the exit. A program that closes it gives those up.
  Tally untold(bool was_open);

 private:
  friend class Untold;

  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, bool>, Tally> by_drain_;
  std::map<std::uint64_t, CauseRef> held_excusables_;  ///< With a cause while they count.
  std::map<std::uint64_t, Kept> left_excusables_;
  std::uint64_t present_view_ = 0;
  Tally untold_;
};

/// Counts a failure as on its way to the program, for as long as it lives.
class Untold {
 public:
  Untold() = default;
  /// With a null `cause`, the process may exit without hearing of it. `excusable_id` is that of an
  /// operation that the program may yet cancel, which excuses the failure.
  /// Without one, it allocates nothing.
  Untold(std::shared_ptr<UnheardFailures> among, const CauseRef& cause,
         std::uint64_t excusable_id = 0);
  Untold(Untold&&) = default;
  Untold& operator=(Untold&& other) noexcept {
    among_.swap(other.among_);
    std::swap(excusable_id_, other.excusable_id_);
    std::swap(must_be_heard_, other.must_be_heard_);
    std::swap(is_counted_, other.is_counted_);
    return *this;
  }
  ~Untold() {
    if (among_) end();
  }

  explicit operator bool() const { return among_ != nullptr; }

  [[nodiscard]] bool must_be_heard() const { return must_be_heard_; }

  /// Its callback starts, so it no longer counts.
  void tell();
  /// It counts until the result is destroyed. Calling the result leaves it to the next drain.
  Function<void()> keep(const CauseRef& cause, UnheardFailures::Kept failure) &&;

 private:
  void count(const CauseRef& cause);
  void leave(const UnheardFailures::Kept& failure) const;
  void end();

  std::shared_ptr<UnheardFailures> among_;
  std::uint64_t excusable_id_ = 0;
  bool must_be_heard_ = false;
  bool is_counted_ = false;
};

/// For a receive or a get whose callback is still queued at an exit. A program may exit with those
/// pending, so it need not hear that one has merely stopped waiting. That is also what the loss of
/// a member means in a view.
bool is_more_than_an_ended_wait(ErrorCode code, ChannelId channel);

}  // namespace landfall::protocol
