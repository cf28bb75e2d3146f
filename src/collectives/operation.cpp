#include "collectives/operation.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <cassert>

#include "protocol/base/allocation.hpp"

namespace landfall::collectives {
namespace {

// All pending collectives must be able to fail in time. The unit is what one transfer takes for
// that: see journal/bugs/many-collectives-fail-late.md.
constexpr std::size_t most_pending_charge = 2 * std::size_t{max_pending_operations};
constexpr std::size_t charge_of_its_own = 8;
std::atomic<std::size_t> pending_charge = 0;

class Refusal final : public Operation {
 public:
  Refusal(Setting setting, std::string cause)
      : Operation(std::move(setting)), cause_(std::move(cause)) {}

 private:
  void begin() override { fail(ErrorCode::invalid_argument, channel().rank(), cause_); }

  /// Another member with the same mistake may have revoked the channel first.
  void handle_failure(const Completion& done) override {
    done.error.code == ErrorCode::revoked ? begin() : Operation::handle_failure(done);
  }

  std::string cause_;
};

}  // namespace

void refuse(Setting setting, std::string cause) {
  setting.shared_tags.reset();  // It sends nothing, and need not wait for them.
  std::make_shared<Refusal>(std::move(setting), std::move(cause))->start();
}

Operation::Operation(Setting setting)
    : setting_(std::move(setting)), own_tags_(setting_.registry->next_local_tags()) {
  if (setting_.shared_tags) turn_.emplace(channel().id(), (*setting_.shared_tags)[0]);
  if (setting_.opening_tag) turn_.emplace(channel().id(), *setting_.opening_tag);
}

void Operation::start() {
  // The node sees only the posts, so a drain must be told of the whole.
  setting_.callback =
      detail::begin_work(channel(), std::move(setting_.callback), /*holds_drains=*/true, &alarm_);
  beginning_.claim.emplace(*this);
  absl::Cleanup withdraw = [this] { beginning_.claim.reset(); };
  post_guard(needs_every_member());
  std::move(withdraw).Cancel();
  is_in_line_ = charge_pending() && turn_;
  // An earlier `Collectives` on this channel may have an operation of this number pending.
  if (!is_in_line_ || setting_.registry->enter(*turn_, beginning_)) return beginning_.run();
  if (entries_ == 1) return;
  // The guard has ended before the wait began.
  const protocol::AllocationScope scope(true);
  detail::run_inner(channel(), [self = shared_from_this()] { self->stop_waiting(); });
}

bool Operation::charge_pending() {
  const std::size_t charge = charge_of_its_own + count_transfers();
  is_beyond_limit_ = pending_charge.fetch_add(charge) + charge > most_pending_charge;
  is_beyond_limit_ ? pending_charge -= charge : charge_ = charge;
  return !is_beyond_limit_;
}

void Operation::fail_for_the_limit() {
  fail(ErrorCode::no_room, channel().rank(),
       fmt::format("this process has reached its limit of pending collectives, which is {} "
                   "transfers with {} more for each collective",
                   most_pending_charge, charge_of_its_own));
}

Callback Operation::in_turn(Callback step) {
  struct DueStep final : Job {
    explicit DueStep(Callback own_step) : step(std::move(own_step)) {}
    void run() noexcept override { std::unique_ptr<DueStep>(this)->step(std::move(done)); }

    Callback step;
    Completion done;
  };
  return [self = shared_from_this(),
          due = std::make_unique<DueStep>(std::move(step))](Completion done) mutable {
    due->done = std::move(done);
    self->due_steps_.push(Batch(due.release()));
    self->entries_++ == 0 ? self->run_due_steps() : self->stop_waiting();
  };
}

void Operation::run_due_steps() {
  const protocol::AllocationScope scope(
      true);  // As on the control thread, which usually does this.
  detail::take_over_at(&entries_);
  for (std::size_t entries = entries_; entries > 0; entries = leave(entries))
    due_steps_.take().run_all();
}

std::size_t Operation::leave(std::size_t entries) {
  detail::hand_over_at(&entries_);
  return entries_ -= entries;
}

/// A receive that nobody answers costs no socket, and fails when any member is lost: that covers
/// members that this rank never talks to, whether or not the ranks in between have entered.
void Operation::post_guard(bool needs_all) {
  PostOptions guarding = options();
  guarding.revoke_on_close = is_awaited_by_all();
  detail::receive(
      channel(), setting_.members, own_tags_[guard_index], {},
      in_turn([this, needs_all](const Completion& done) { handle_guard(done, needs_all); }),
      guarding,
      {.id = &guard_,
       .alarm = &alarm_,
       .is_guard = true,
       .needs_all = needs_all,
       .is_inner = true});
}

void Operation::Beginning::run() noexcept {
  const std::shared_ptr<Operation> self = claim->redeem();
  self->take_step({}, [&] {
    self->is_beyond_limit_ ? self->fail_for_the_limit() : self->begin();
    // With no post of its own, only the guard can tell whether the channel is still open.
    self->awaits_guard_ = self->awaits_guard_ || self->outstanding_ == 1;
  });
  if (self->setting_.opening_tag) self->end_turn();
  // A later step may push to the ready queue, whose lock a poster may hold.
  if (self->leave(1) == 0) return;
  const protocol::AllocationScope scope(true);
  detail::run_inner(self->channel(), [self] { self->run_due_steps(); });
}

void Operation::end_turn() {
  if (!std::exchange(is_in_line_, false)) return;
  // A failure revokes the channel, so those behind it are about to stop waiting.
  const bool passes_it_on = result_.ok() || !setting_.shared_tags;
  if (Job* const next = setting_.registry->leave(*turn_, passes_it_on)) run_aside(*next);
}

/// An operation that waits for shared tags fails with its guard, whose end is the one step that can
/// be due. A long line would otherwise fail one by one, each after a trip to another thread.
void Operation::stop_waiting() {
  if (!setting_.shared_tags || !setting_.registry->give_up(*turn_)) return;
  is_in_line_ = false;
  run_due_steps();
  assert(!result_.ok());
  beginning_.claim->redeem()->take_step({}, [] {});
}

void Operation::reserve_a_thread() {
  if (!reservation_) reservation_ = detail::sum_threads_of(channel()).reserve();
}

void Operation::run_aside(Job& job) {
  if (!detail::sum_threads_of(channel()).submit(job)) detail::push(channel(), job);
}

/// A post that is bound to fail would only send the error through the ready queue once more.
bool Operation::may_post() {
  awaits_guard_ = awaits_guard_ || alarm_;
  return !awaits_guard_;
}

void Operation::handle_guard(const Completion& done, bool needs_all) {
  if (has_finished_) return;
  const ErrorCode code = done.error.code;
  if (needs_all && code == ErrorCode::peer_left) {
    ++outstanding_;
    return take_step({}, [&] {
      handle_departure(done);
      if (result_.ok()) post_guard(false);  // The others still matter.
    });
  }
  guards_end_ = done;
  // Members may leave once their part is done. One that leaves sooner fails a real send or receive.
  if (code != ErrorCode::peer_left && code != ErrorCode::cancelled) handle_failure(done);
  finish_if_due();
}

void Operation::fail(ErrorCode code, Rank culprit, std::string_view cause) {
  Operation::handle_failure({{code, fmt::format("{} failed: {}", setting_.name, cause)}, culprit});
}

void Operation::fail_for_nonsense_from(Rank sender) {
  fail(ErrorCode::invalid_argument, sender,
       fmt::format("rank {} sent a message that is no part of it", sender));
}

void Operation::handle_failure(const Completion& done) {
  // A revocation is an effect, and its job may run ahead of that of its cause.
  const bool is_revoked = result_.error.code == ErrorCode::revoked;
  if (!result_.ok() && !(is_revoked && done.error.code == ErrorCode::peer_lost)) return;
  result_.error = done.error;  // It names this operation, by the label on the post.
  result_.peer = done.peer;
  result_.delivery = Delivery::unknown;
  if (done.error.code == ErrorCode::revoked || done.error.code == ErrorCode::closed) return;
  channel().revoke(done.error.message);
}

void Operation::finish_if_due() {
  // What is outstanding may be waiting for the post that was left out, so this cannot wait for it.
  if (awaits_guard_ && result_.ok() && guards_end_ &&
      guards_end_->error.code != ErrorCode::cancelled)
    handle_failure(*guards_end_);
  if (outstanding_ == 0 && result_.ok() && !std::exchange(has_handed_over_, true))
    attempt([this] { hand_over(); });
  if (outstanding_ > 0) return;
  const protocol::AllocationScope scope(true);  // Nothing is left that could report a shortage.
  // Its part is done, so neither a later loss nor this node's closing should fail anyone.
  const bool is_guarded = !guards_end_;
  if (is_guarded && std::exchange(cancelled_guard_, guard_) != guard_)
    channel().cancel(OperationId{guard_});
  if (is_guarded && awaits_guard_ && result_.ok()) return;
  has_finished_ = true;
  pending_charge -= std::exchange(charge_, 0);
  if (setting_.shared_tags) end_turn();
  reservation_ = {};
  wind_up();
  result_.ready_at = Clock::now();
  Callback callback = std::move(setting_.callback);
  callback(std::move(result_));
}

}  // namespace landfall::collectives
