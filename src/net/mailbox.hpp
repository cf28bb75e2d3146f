#pragma once

#include <semaphore.h>
#include "net/slice_boxes.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "landfall/job_stack.hpp"
#include "net/poller.hpp"
#include "os/elapsed_clock.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/messaging/lookahead.hpp"

namespace landfall::net {

/// Carries work from any thread to the control loop or a shard, without a lock, and wakes it only
/// if needed.
class Mailbox {
 public:
  /// It also collects what `slices` have for that shard.
  explicit Mailbox(Poller& poller, SliceBoxes* slices = nullptr,
                   protocol::ShardIndex shard = protocol::whole_node)
      : poller_(poller), slices_(slices), shard_(shard) {
    sem_init(&pause_ended_, 0, 0);
  }

  // For posting threads.

  /// A job that `can_wait` is left for the next turn, if the loop said that such jobs may be.
  /// Returns false if the loop has ended, and the caller must run the mailbox itself.
  bool post(Job* job, bool can_wait = false) {
    add(job);
    return note_post(can_wait);
  }
  void add(Job* job) { jobs_.push(Batch(job)); }
  /// Its second half, which also follows a push into a slice's box.
  bool note_post(bool can_wait) {
    if (can_wait && state_.load() == State::sound_asleep && ++left_waiting_ < max_left_waiting)
      return true;
    return wake();
  }
  /// Call it before posting an operation.
  static void leave_trail(protocol::Operation& operation) {
    thread_local std::array<const Job*, 8> latest{};
    thread_local std::size_t posts = 0;
    operation.posted_earlier = std::exchange(latest[posts++ % latest.size()], &operation);
  }
  /// Like `post`, for news from the node's own threads, which waits behind none of the program's
  /// posts.
  bool post_notice(Job* notice) {
    add_notice(notice);
    return wake();
  }
  /// Its two halves, for a thread that holds a lock during the first.
  void add_notice(Job* notice) { notices_.push(Batch(notice)); }
  bool wake() {
    State state = state_.load();
    while (state != State::awake && state != State::ended) {
      if (state_.compare_exchange_weak(state, State::awake)) {
        poller_.wake();
        break;
      }
    }
    return state != State::ended;
  }

  /// Follows the post of a job that no later send to that peer may overtake, or to any peer.
  void note_send_to(Rank peer) { mark(last_sends_[peer % last_sends_.size()]); }
  void note_command() { mark(last_command_); }
  /// For the node's mailbox, after a push into that slice's box. Returns who must be woken. If that
  /// is the node, the engine has just been merged, and the express lanes may be open again.
  protocol::ShardIndex note_post_in(unsigned slice) {
    const protocol::ShardIndex owner = slices_->note_push(slice);
    if (owner == protocol::whole_node) note_command();
    return owner;
  }

  /// Ends the loop's present pause, or its next.
  void end_pause() {
    pausing_until_.store({}, std::memory_order_relaxed);
    sem_post(&pause_ended_);
  }
  /// The same, and no other pause is to begin before `until`.
  void hurry(protocol::Time until) {
    hurried_until_.store(until, std::memory_order_relaxed);
    end_pause();
  }
  [[nodiscard]] bool is_hurried(protocol::Time now) const {
    return now < hurried_until_.load(std::memory_order_relaxed);
  }
  /// Whether the loop is in a pause, and not yet due to wake.
  [[nodiscard]] bool is_pausing(protocol::Time now) const {
    return now < pausing_until_.load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool has_posts() const { return !jobs_.empty(); }
  [[nodiscard]] bool has_notices() const { return !notices_.empty() || runs_notices_; }
  /// Whether a post that is left in a slice's box now would be run after all that were left here.
  [[nodiscard]] bool lets_posts_pass() const { return jobs_.empty() && !is_collecting_; }
  /// Whether every job that could not wait has been run.
  [[nodiscard]] bool is_asleep() const { return state_.load() >= State::asleep; }
  /// Whether the commands, and the sends to that peer, have all been run.
  [[nodiscard]] bool has_nothing_before_a_send_to(Rank peer) const {
    return emptied_.load() >
           std::max(last_command_.load(), last_sends_[peer % last_sends_.size()].load());
  }

  // For the loop.

  /// Apart from new notices.
  [[nodiscard]] bool has_work() const {
    return !collected_.empty() || !jobs_.empty() || !collected_notices_.empty();
  }
  /// Whether a `collect` would find only posts that are for shards.
  [[nodiscard]] bool has_only_posts_of_shards() const {
    return slices_ != nullptr && !has_work() && !slices_->has_any_for(shard_);
  }
  /// Those that a shard had no time for. This mailbox has none left over.
  void take_rest_of(Mailbox& shards) { add_posts_of_slices(std::move(shards.collected_)); }
  /// Returns false if work came in, and the loop must not block.
  bool fall_asleep(bool jobs_may_wait) {
    left_waiting_.store(0, std::memory_order_relaxed);
    State state = State::dozing;
    state_.store(state);
    return !has_work() && notices_.empty() &&
           (slices_ == nullptr || !slices_->has_any_for(shard_)) &&
           state_.compare_exchange_strong(state,
                                          jobs_may_wait ? State::sound_asleep : State::asleep);
  }
  /// Sleeps through any posts, unless one comes with an `end_pause`. False then.
  bool pause(std::chrono::nanoseconds longest) {
    const std::int64_t end = (std::chrono::steady_clock::now() + longest).time_since_epoch() /
                             std::chrono::nanoseconds(1);
    const timespec deadline{.tv_sec = end / std::nano::den, .tv_nsec = end % std::nano::den};
    pausing_until_.store(os::ElapsedClock::now() + longest, std::memory_order_relaxed);
    bool was_ended = sem_clockwait(&pause_ended_, CLOCK_MONOTONIC, &deadline) == 0;
    while (sem_trywait(&pause_ended_) == 0) was_ended = true;
    pausing_until_.store({}, std::memory_order_relaxed);
    return !was_ended;
  }
  void wake_up() { state_.store(State::awake); }
  void end() { state_.store(State::ended); }
  /// Returns how many jobs wait for `take_next`.
  std::size_t collect() {
    collections_.store(collections_.load(std::memory_order_relaxed) + 1);
    if (slices_ == nullptr) {
      collected_.append(jobs_.take(follow_trail));
    } else if (shard_ != protocol::whole_node) {
      collected_.append(slices_->take(shard_, follow_trail));
    } else {
      // Each post that is left here sends the next here too, until one collection finds none.
      constexpr int most_rounds = 8;
      for (int round = 0; round < most_rounds && collect_with_slices(); ++round) {
      }
    }
    return collected_.size();
  }
  /// Follows a `collect` and the calls of `take_next`.
  void finish_run() {
    if (collected_.empty()) emptied_.store(collections_.load(), std::memory_order_release);
  }
  /// The caller must run it. Its `next` leads to the other jobs that wait.
  Job& take_next() { return *collected_.pop(); }
  /// Runs the oldest notices, up to `most`.
  void run_notices(std::size_t most) {
    if (!has_notices()) return;
    runs_notices_ = true;
    collected_notices_.append(notices_.take());
    for (; most > 0 && !collected_notices_.empty(); --most) collected_notices_.pop()->run();
    runs_notices_ = !collected_notices_.empty();
  }
  /// A job may post another, and run it from inside this call.
  void run_all() {
    run_notices(SIZE_MAX);
    collect();
    Batch(std::move(collected_)).run_all();
  }

 private:
  enum class State { ended, awake, dozing, asleep, sound_asleep };

  /// Or the next record would wait behind all of them.
  static constexpr unsigned max_left_waiting = 32;

  /// As `Batch::from_newest`. Each link is in its poster's cache, and the trail lets several be
  /// fetched at once.
  static Batch follow_trail(Job* job) {
    Batch later;
    while (job != nullptr) {
      if (const protocol::Operation* const operation = protocol::Lookahead::as_operation(*job))
        protocol::prefetch_line(operation->posted_earlier);
      Batch all(std::exchange(job, job->next));
      all.append(std::move(later));
      later.append(std::move(all));  // NOLINT(bugprone-use-after-move): it was left empty
    }
    return later;
  }

  /// Returns whether more have come meanwhile, to a node whose posts could go to slices.
  bool collect_with_slices() {
    Job* newest = nullptr;
    if (!jobs_.empty()) {
      is_collecting_ = true;
      jobs_.take([&](Job* job) {
        newest = job;
        return Batch();
      });
    }
    add_posts_of_slices(slices_->take(shard_, follow_trail));
    if (newest == nullptr) return false;
    is_collecting_ = false;
    const bool has_more = slices_->are_in_use() && !jobs_.empty();
    collected_.append(follow_trail(newest));
    return has_more;
  }

  /// No send that its poster writes may overtake them, and nothing else has said so.
  void add_posts_of_slices(Batch&& posts) {
    if (posts.empty()) return;
    collected_.append(std::move(posts));
    note_command();
  }

  /// The next collection is sure to find a job that was posted before this.
  void mark(std::atomic<std::uint64_t>& last) {
    const std::uint64_t now = collections_.load();
    std::uint64_t old = last.load();
    while (old < now && !last.compare_exchange_weak(old, now)) {
    }
  }

  Poller& poller_;
  SliceBoxes* const slices_;
  const protocol::ShardIndex shard_;
  Batch collected_;
  Batch collected_notices_;
  JobStack notices_;
  std::atomic<bool> runs_notices_{false};
  sem_t pause_ended_{};
  alignas(64) JobStack jobs_;
  std::atomic<bool> is_collecting_{false};
  std::atomic<State> state_{State::awake};
  std::atomic<unsigned> left_waiting_{0};
  std::atomic<protocol::Time> pausing_until_{};
  std::atomic<protocol::Time> hurried_until_{};
  alignas(64) std::atomic<std::uint64_t> collections_{0};
  std::atomic<std::uint64_t> emptied_{0};  ///< The last collection whose jobs have all been run.
  alignas(64) std::atomic<std::uint64_t> last_command_{0};
  std::array<std::atomic<std::uint64_t>, 64> last_sends_{};  ///< Peers share these.
};

}  // namespace landfall::net
