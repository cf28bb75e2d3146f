#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <initializer_list>
#include <memory>
#include <new>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "collectives/registry.hpp"
#include "landfall/job_stack.hpp"
#include "node/inner_posts.hpp"
#include "node/sum_threads.hpp"

namespace landfall::collectives {

/// What every collective operation is given.
struct Setting {
  Channel channel;
  std::shared_ptr<Registry> registry;
  Sources members;  ///< The loss of any of these fails the operation.
  /// Of an operation that all members number alike. Any other has only tags of its own.
  std::optional<TagBlock> shared_tags{};
  /// Of an operation that begins with a receive from each of several ranks on this tag. Those of
  /// two operations must not interleave, so each has the tag to itself while it begins.
  std::optional<Tag> opening_tag{};
  std::string name;  ///< For errors and status reports.
  std::int32_t priority = 0;
  Callback callback;
};

/// One rank's part in a collective: a series of sends and receives whose continuations, its steps,
/// run one at a time. It completes when none is left, so by then nothing borrows the user's buffer.
///
/// A step runs on whichever thread has ended the wait for it, usually the control thread. So it
/// must be short, and must not wait for a page of the program's memory. Only `begin` may.
class Operation : public std::enable_shared_from_this<Operation> {
 public:
  explicit Operation(Setting setting);
  virtual ~Operation() = default;

  /// If it throws, nothing was posted. Running out of memory any later fails the operation.
  void start();

 protected:
  /// Posts the first sends and receives.
  virtual void begin() = 0;
  /// How many of them it keeps pending while it waits for the other members.
  [[nodiscard]] virtual std::size_t count_transfers() const { return 2; }
  /// Revokes the channel, which ends the outstanding posts here and on the other members.
  virtual void handle_failure(const Completion& done);
  /// Whether no member can finish without this one, so that its closing midway must fail them all.
  [[nodiscard]] virtual bool is_awaited_by_all() const { return true; }
  /// Whether `handle_departure` is wanted.
  [[nodiscard]] virtual bool needs_every_member() const { return false; }
  /// Runs as a step, once, when a member has left. That member may have done its part.
  virtual void handle_departure(const Completion& /*left*/) {}
  /// The last step of an operation that has not failed, but for any that it starts.
  virtual void hand_over() {}
  /// Runs just before the callback is queued.
  virtual void wind_up() {}

  // `next` runs only if its post succeeded, and no other is known to have failed.

  OperationId send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces, auto next,
                   bool is_patient = false) {
    if (!may_post()) return OperationId::none;
    detail::Extras how = extras();
    how.is_patient = is_patient;
    return detail::send(channel(), rank, tag, pieces, then(std::move(next)), options(), how);
  }
  OperationId send(Rank rank, Tag tag, std::initializer_list<ConstBuffer> pieces, auto next) {
    return send(rank, tag, std::span(pieces), std::move(next));
  }
  /// For a few bytes that only arrange a transfer. At the tile's own priority, each of several in a
  /// row would wait for all the records that are queued by then.
  void tell(Rank rank, Tag tag, ConstBuffer word, auto next) {
    if (!may_post()) return;
    detail::send(channel(), rank, tag, {&word, 1}, then(std::move(next)),
                 {std::max(setting_.priority, default_collective_priority), setting_.name},
                 extras());
  }
  void receive(Rank rank, Tag tag, std::span<const MutableBuffer> pieces, auto next) {
    if (!may_post()) return;
    detail::receive(channel(), rank, tag, pieces, then(std::move(next)), options(), extras());
  }
  void receive(Rank rank, Tag tag, std::initializer_list<MutableBuffer> pieces, auto next) {
    receive(rank, tag, std::span(pieces), std::move(next));
  }

  /// For a post by other means. The operation does not end before the result has been called.
  Callback then(auto next) {
    return in_turn([claim = Claim(*this), next = std::move(next)](const Completion& done) mutable {
      claim.redeem()->take_step(done, next);
    });
  }

  [[nodiscard]] PostOptions options() const { return {setting_.priority, setting_.name}; }
  bool may_post();
  [[nodiscard]] const std::string& name() const { return setting_.name; }

  /// Makes sure of a thread for `run_aside`, so that a step need not start one.
  void reserve_a_thread();
  /// Runs `job` on a thread that may take long over it, or on a worker if there can be none.
  void run_aside(Job& job);

  /// Fails as a post would, for a fault that the operation found itself.
  void fail(ErrorCode code, Rank culprit, std::string_view cause);
  void fail_for_nonsense_from(Rank sender);

  [[nodiscard]] const Channel& channel() const { return setting_.channel; }
  [[nodiscard]] TagBlock tags() const { return setting_.shared_tags.value_or(own_tags_); }

  Completion result_;

 private:
  /// Counts a post as outstanding. A post that throws destroys its callback, which takes that back.
  class Claim {
   public:
    explicit Claim(Operation& operation) : operation_(operation.shared_from_this()) {
      ++operation.outstanding_;
    }
    Claim(Claim&&) noexcept = default;
    ~Claim() {
      if (operation_) --operation_->outstanding_;
    }
    std::shared_ptr<Operation> redeem() { return std::move(operation_); }

   private:
    std::shared_ptr<Operation> operation_;
  };

  /// The first step. An operation that must wait for its tags leaves it with the registry.
  struct Beginning final : Job {
    void run() noexcept override;
    std::optional<Claim> claim;
  };

  detail::Extras extras() { return {.alarm = &alarm_, .is_inner = true}; }
  Callback in_turn(Callback step);
  void run_due_steps();
  /// Counts these entries as served, and returns how many are left. At none, any thread may enter.
  std::size_t leave(std::size_t entries);

  void take_step(const Completion& done, auto&& next) {
    if (!done.ok()) handle_failure(done);
    if (result_.ok()) attempt(next);
    --outstanding_;
    finish_if_due();
  }

  /// Earlier posts may borrow the user's buffer, so a step cannot be left by an exception.
  void attempt(auto&& step) noexcept {
    try {
      step();
    } catch (const std::bad_alloc&) {
      fail(ErrorCode::no_room, channel().rank(), "out of memory");
    }
  }

  void end_turn();
  void stop_waiting();
  /// False if too much is pending.
  bool charge_pending();
  void fail_for_the_limit();
  void post_guard(bool needs_all);
  void handle_guard(const Completion& done, bool needs_all);
  void finish_if_due();

  Setting setting_;
  const TagBlock own_tags_;
  std::optional<Registry::Turn> turn_;
  bool is_in_line_ = false;
  bool is_beyond_limit_ = false;
  std::size_t charge_ = 0;
  Beginning beginning_;
  detail::SumThreads::Reservation reservation_;
  // A progress thread must not wait for a lock behind a thread that may be pre-empted. So it leaves
  // its step here for the thread that is inside. The first entry is that of `begin`.
  JobStack due_steps_;
  std::atomic<std::size_t> entries_ = 1;
  std::size_t outstanding_ = 0;
  /// The node sets this as soon as it fails one of the posts, before that one's callback runs.
  std::atomic<bool> alarm_ = false;
  std::uint64_t guard_ = 0;  ///< Its id, which the node writes as it is posted.
  std::uint64_t cancelled_guard_ = 0;
  std::optional<Completion> guards_end_;
  bool awaits_guard_ = false;  ///< Its posts do not tell how it ended, so the guard must.
  bool has_handed_over_ = false;
  bool has_finished_ = false;
};

/// The index in an operation's own tags on which its guard waits.
inline constexpr std::uint64_t guard_index = 0;

/// Fails an operation whose arguments are not valid, here and on the other members.
void refuse(Setting setting, std::string cause);

/// Lends a plain struct to a post.
template <typename T>
requires std::has_unique_object_representations_v<T> MutableBuffer bytes_of(T& value) {
  return {&value, sizeof(T)};
}

}  // namespace landfall::collectives
