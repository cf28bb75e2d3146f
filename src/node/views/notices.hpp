#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "landfall/view.hpp"
#include "wire/rank_set.hpp"

namespace landfall::detail {

/// The newest view's notice, and those that wait for one. Any thread may use it.
class Notices {
 public:
  /// The callback of one `View::on_notice`, which only the first `tell` runs.
  class Listener {
   public:
    Listener(Channel channel, Callback callback)
        : channel_(std::move(channel)), callback_(std::move(callback)) {}
    void tell(Error error);

   private:
    Channel channel_;
    Callback callback_;
    std::atomic<bool> is_told_ = false;
  };

  /// What the program may see.
  [[nodiscard]] Notice of(std::uint64_t view) const;
  [[nodiscard]] Notice unheld(std::uint64_t view) const;
  /// As `Job::may_end_by_departures`.
  [[nodiscard]] bool may_job_end() const { return may_job_end_; }
  void set(std::uint64_t view, Notice notice, bool may_job_end);
  /// Its owner tells it if the view ends first.
  void add(std::uint64_t view, const std::shared_ptr<Listener>& listener);

  /// From now on, `prepare` is called for further leavers of that view, one call at a time. The
  /// program hears of them after `release`, or once a third of their time has passed. It must be
  /// quick, and call nothing here. An empty one ends that.
  void hold(std::uint64_t view, Function<void()> prepare);
  void release(std::uint64_t view, std::span<const Rank> leaving);
  /// Time has passed.
  void look();

 private:
  /// Brings what is shown up to date, and tells the listeners without the lock.
  void update(std::unique_lock<std::mutex> lock);

  std::atomic<bool> may_job_end_ = false;
  mutable std::mutex mutex_;
  std::uint64_t view_ = 0;
  Notice notice_;
  Notice shown_;
  std::vector<std::weak_ptr<Listener>> listeners_;
  Function<void()> prepare_;
  wire::RankSet released_;
  /// Set from a call of `prepare_` to its `release`.
  std::optional<std::chrono::system_clock::time_point> held_since_;
};

}  // namespace landfall::detail
