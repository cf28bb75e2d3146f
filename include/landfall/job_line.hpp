#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "landfall/handover.hpp"
#include "landfall/job_stack.hpp"

namespace landfall::detail {

/// Jobs for many workers, which take them strictly oldest first. No call sleeps, spins or
/// allocates.
///
/// A push goes onto a stack. One worker at a time *shows* the stack's jobs in a ring, from which a
/// take costs two atomic additions, however many workers try at once. More are shown when half of
/// the ring's jobs are gone, so the other workers go on meanwhile. See journal/ready-queues.md.
class JobLine {
 public:
  struct Taken {
    Job* job = nullptr;
    std::uint64_t number = 0;  ///< Its place among all, from 1.
  };

  explicit JobLine(std::size_t workers) : ring_(std::bit_ceil(workers * places_per_worker)) {}

  void push(Batch jobs) {
    pushed_ += jobs.size();
    incoming_.push(std::move(jobs));
  }

  /// For a pusher that still has many jobs in its cache, where a worker would miss on each. It must
  /// then see to it that they are taken.
  void show_own() {
    if (rest_state_ == Rest::none && size() <= ring_.size()) show_more();
  }

  /// Nothing if there is no job, or if another worker is about to show the next. That worker must
  /// then see to it that they are taken, so ask `can_take` after every call.
  Taken take() {
    for (;;) {
      const std::int64_t left = available_.fetch_sub(1) - 1;
      if (left < 0) {
        ++available_;
        if (!show_more()) return {};
      } else if (const Taken next = take_shown(); next.job != nullptr) {
        if (left <= low_water_.load(std::memory_order_relaxed)) show_more();
        return next;
      }
    }
  }

  [[nodiscard]] bool can_take() const { return can_show() || available_ > 0; }
  /// Unlike `!can_take()`, it counts the jobs that are being shown.
  [[nodiscard]] bool empty() const {
    return incoming_.empty() && rest_state_ == Rest::none && available_ <= 0;
  }
  /// It may include jobs whose push has not finished, which `take` cannot return yet.
  [[nodiscard]] std::size_t size() const {
    const std::uint64_t gone = taken();  // First, so that it cannot exceed the other.
    return pushed_ - gone;
  }
  [[nodiscard]] std::uint64_t pushed() const { return pushed_; }
  /// The jobs up to this number have left the line.
  [[nodiscard]] std::uint64_t taken() const {
    const std::uint64_t tickets = tickets_;
    return tickets - std::min<std::uint64_t>(tickets, blanks_);
  }

 private:
  static constexpr std::size_t places_per_worker = 1024;

  struct Place {
    std::atomic<std::uint64_t> ticket{0};  ///< 0 while it is free.
    Taken content;
  };
  enum class Rest { none, some, in_use };

  Place& place_of(std::uint64_t ticket) { return ring_[ticket & (ring_.size() - 1)]; }

  Taken take_shown() {
    const std::uint64_t ticket = ++tickets_;
    Place& place = place_of(ticket);
    if (place.ticket.load(std::memory_order_acquire) != ticket) return {};  // A blank.
    take_over_at(this);
    const Taken content = place.content;
    place.ticket.store(0, std::memory_order_release);
    return content;
  }

  [[nodiscard]] bool can_show() const {
    const Rest rest = rest_state_;
    return rest == Rest::some || (rest == Rest::none && !incoming_.empty());
  }

  bool show_more() {
    if (!can_show() || rest_state_.exchange(Rest::in_use) == Rest::in_use) return false;
    const std::uint64_t first = shown_;
    const std::uint64_t last = tickets_ + ring_.size();
    std::uint64_t blanks = blanks_;
    if (rest_.size() < last - first) rest_.append(incoming_.take());
    while (shown_ < last && !rest_.empty()) {
      Place& place = place_of(++shown_);
      if (place.ticket.load(std::memory_order_acquire) != 0) {
        blanks_ = ++blanks;  // A worker that lost its core a lap ago has yet to empty this place.
        continue;
      }
      place.content = {rest_.pop(), shown_ - blanks};
      place.ticket.store(shown_, std::memory_order_release);
    }
    hand_over_at(this);
    const auto added = static_cast<std::int64_t>(shown_ - first);
    low_water_.store((available_.fetch_add(added) + added) / 2, std::memory_order_relaxed);
    rest_state_ = rest_.empty() ? Rest::none : Rest::some;
    return true;
  }

  std::vector<Place> ring_;

  alignas(64) JobStack incoming_;
  std::atomic<std::uint64_t> pushed_{0};

  /// Shown and not claimed. A claim that finds none takes it below zero for a moment.
  alignas(64) std::atomic<std::int64_t> available_{0};
  std::atomic<std::uint64_t> tickets_{0};
  std::atomic<std::uint64_t> blanks_{0};  ///< Tickets that have no job.
  std::atomic<std::int64_t> low_water_{0};

  /// Whoever sets `in_use` owns the two members below.
  alignas(64) std::atomic<Rest> rest_state_{Rest::none};
  alignas(64) Batch rest_;   ///< Off the stack, with no room in the ring.
  std::uint64_t shown_ = 0;  ///< The last ticket that has a place.
};

}  // namespace landfall::detail
