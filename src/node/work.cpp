// The one outcome of work that is made of several operations.

#include "bootstrap/notes.hpp"
#include "landfall/view.hpp"
#include "net/hand_out.hpp"
#include "net/progress_thread.hpp"
#include "node/core.hpp"
#include "node/hold.hpp"
#include "node/inner_posts.hpp"
#include "node/inside.hpp"
#include "node/unawaited.hpp"
#include "protocol/base/forwarder.hpp"
#include "protocol/base/resumer.hpp"

namespace landfall::detail {
namespace {

using protocol::Forwarder;

Job* job_to_end(std::shared_ptr<SharedHold> hold, ChannelId channel, Callback callback,
                Completion done, protocol::Untold untold) {
  const std::thread::id sleeper = callback.sleeper();
  auto tell = [hold = std::move(hold), channel, callback = std::move(callback),
               done = std::move(done), untold = std::move(untold)]() mutable {
    // First, as for a plain post: the callback itself may wait for a drain, or exit.
    if (hold) hold->await_end();
    if (done.ok()) return callback(std::move(done));
    if (calls_for_next_view(done.error.code)) bootstrap::leave_note(bootstrap::Note::lost_a_peer);
    tell_of_failure(std::move(untold), LeftTo::the_end_as_a_send, channel,
                    [&] { callback(std::move(done)); });
  };
  return Job::from(Waking(sleeper, std::move(tell)));
}

/// The end of the work, which hands its callback to the ready queue.
struct Work {
  Work(const Channel& its_channel, Callback its_callback)
      : core(Inside::core_of(its_channel)),
        channel(its_channel.id()),
        callback(std::move(its_callback)) {}

  /// Whether the program learns of a failure from the callback, once that runs.
  [[nodiscard]] bool has_listener() const {
    return callback && !awaited && !Forwarder::may_be_in(callback, 0);
  }
  [[nodiscard]] bool may_forward() const {
    return Forwarder::may_be_in(callback, newest_forwarder);
  }

  void operator()(Completion done) {
    if (!callback) {
      hold->leave_unheard(std::move(done.error));
      return hold->end();
    }
    Job* job = nullptr;
    net::abort_on_exception([&] {
      protocol::Untold untold = done.ok() ? protocol::Untold() : account_for(done);
      job = job_to_end(hold, channel, std::move(callback), std::move(done), std::move(untold));
    });
    // A drain's callback must be queued behind this one, but need not wait for it to start.
    net::hand_out(Batch(job), *core->queue);
    if (hold) hold->end();
  }

  protocol::Untold account_for(const Completion& failed) {
    const auto& unheard = core->loop.unheard_failures();
    const Error& error = failed.error;
    if (awaited) {
      // `close` may have reported a dropped one already, which only the hold knows.
      awaited->is_dropped() ? hold->leave_unheard(error)
                            : awaited->keep(keep_as_a_send(unheard, channel, error));
      return {};
    }
    if (error.code == ErrorCode::cancelled) return {};
    if (hold && may_forward()) {
      hold->leave_unheard(error);
      return {};
    }
    // An exit need not hear that the wait for a reply has ended.
    const bool has_only_waited = is_call && failed.delivery == Delivery::delivered &&
                                 !protocol::is_more_than_an_ended_wait(error.code, channel);
    return has_only_waited ? protocol::Untold(unheard, nullptr) : untold_of(unheard, error);
  }

  std::shared_ptr<Core> core;
  ChannelId channel;
  Callback callback;
  std::shared_ptr<Awaited> awaited = protocol::Resumer::state_of(callback);
  std::uint64_t newest_forwarder = Forwarder::note_post(callback);
  std::shared_ptr<SharedHold> hold;  ///< Only a call may do without.
  bool is_call = false;
};

}  // namespace

Callback begin_work(const Channel& channel, Callback callback, bool holds_drains,
                    const std::atomic<bool>* alarm) {
  static const std::atomic<bool> fails_with_the_node = true;
  if (alarm == nullptr) alarm = &fails_with_the_node;
  Work work(channel, std::move(callback));
  const protocol::Hold terms{.borrows_buffer = true,
                             .holds_drains = holds_drains || work.may_forward(),
                             .channel = channel.id(),
                             .alarm = work.has_listener() ? nullptr : alarm,
                             .awaited = work.awaited};
  work.hold = std::make_shared<SharedHold>(work.core, terms);
  return Waking(any_sleeper(), std::move(work));
}

Callback begin_call(const Channel& channel, Callback callback) {
  Work work(channel, std::move(callback));
  work.is_call = true;
  // A hold costs two commands, and is needed only to give a failure to the right drain.
  if (!work.has_listener() || work.may_forward())
    work.hold = std::make_shared<SharedHold>(work.core, protocol::Hold{.channel = channel.id()});
  return Waking(any_sleeper(), std::move(work));
}

}  // namespace landfall::detail
