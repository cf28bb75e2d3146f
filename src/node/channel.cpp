#include "landfall/channel.hpp"

#include <absl/cleanup/cleanup.h>

#include <system_error>

#include "landfall/view.hpp"
#include "membership/storage.hpp"
#include "net/hand_out.hpp"
#include "node/core.hpp"
#include "node/exit_turn.hpp"
#include "node/hold.hpp"
#include "node/inner_posts.hpp"
#include "node/inside.hpp"
#include "node/unawaited.hpp"
#include "protocol/bulk/urgency.hpp"
#include "wire/checksum.hpp"

namespace landfall {
namespace {

using detail::Inside;
using protocol::Operation;
using Kind = Operation::Kind;

/// The store has nobody to tell of a refusal, and its gets are limited instead. A collective counts
/// as one operation, by its guard.
detail::Draft allocate(Kind kind, Callback& callback, detail::Extras extras) {
  if (extras.alarm != nullptr ? extras.is_guard : !extras.is_inner)
    return detail::Core::allocate(kind, callback);
  detail::Draft operation(Operation::allocate_beyond_limit(kind));
  operation->callback = std::move(callback);
  operation->on_completion = &detail::call_back_with_one_exit;
  return operation;
}

OperationId post(detail::Core& core, detail::Draft operation, detail::Extras extras) {
  if (extras.id != nullptr) *extras.id = operation->id;
  operation->alarm = extras.alarm;
  operation->is_guard = extras.is_guard;
  operation->needs_all = extras.needs_all;
  operation->is_inner = extras.is_inner;
  operation->patient = extras.is_patient;
  if (extras.session) {
    operation->is_bound = true;
    operation->epoch = *extras.session;
  }
  if (extras.block_bytes > 0)
    operation->least_size_class = protocol::size_class_of(extras.block_bytes);
  // The control thread must not be held while another thread exits, as the program's callbacks are.
  if (extras.is_inner) operation->on_completion = &Operation::call_back;
  return core.post(std::move(operation));
}

OperationId post_standing(const Channel& channel, protocol::Standing standing, bool is_valid,
                          Callback ended, detail::Extras extras) {
  detail::Core& core = *Inside::core_of(channel);
  if (!is_valid) {
    core.refuse(std::move(ended), {.tag = standing.tags.first}, ErrorCode::invalid_argument,
                "a standing receive needs a handler, at least one tag, and room for one message");
    return OperationId::none;
  }
  detail::Draft operation = allocate(Kind::standing, ended, extras);
  detail::address(*operation, channel.id(), Sources::any(), standing.tags.first, {});
  operation->account = std::make_shared<protocol::Standing>(std::move(standing));
  return post(core, std::move(operation), extras);
}

}  // namespace

namespace detail {

void address(Operation& operation, ChannelId channel, Sources peers, Tag tag,
             const PostOptions& options) {
  operation.channel = channel;
  operation.sources = std::move(peers);
  operation.tag = tag;
  operation.priority = options.priority;
  operation.revoke_on_close = options.revoke_on_close;
  operation.exact_size = options.exact_size;
  operation.at_once = options.at_once;
  if (operation.kind == Kind::send) operation.header = options.header;
  operation.set_label(options.label);
}

OperationId send(const Channel& channel, Rank destination, Tag tag,
                 std::span<const ConstBuffer> pieces, Callback callback, PostOptions options,
                 Extras extras) {
  Core& core = *Inside::core_of(channel);
  Draft send = allocate(Kind::send, callback, extras);
  address(*send, channel.id(), destination, tag, options);
  send->awaits_buffer = options.buffer_follows;
  if (!send->awaits_buffer) set_buffer(*send, pieces);
  return post(core, std::move(send), extras);
}

ErrorCode send_copy(const Channel& channel, Rank destination, Tag tag, ConstBuffer record,
                    Callback callback, PostOptions options, Extras extras) {
  // A refund can run an `on_room` callback, which may destroy the node.
  const auto alive = Inside::core_of(channel);
  const auto bytes = record.bytes();
  if (!alive->copy_budget->could_ever_hold(bytes.size())) return ErrorCode::too_large;
  if (bytes.size() > max_urgent_bytes && alive->loop.is_urgent(channel.id()))
    return ErrorCode::too_large;
  if (!alive->copy_budget->charge(bytes.size())) return ErrorCode::no_room;
  absl::Cleanup refund = [&] { alive->copy_budget->refund(bytes.size()); };
  Draft send(Operation::allocate(Kind::send));
  if (send == nullptr) return ErrorCode::no_room;
  address(*send, channel.id(), destination, tag, options);
  set_copy(*send, record);
  send->callback = std::move(callback);
  send->account = alive->copy_budget;
  send->on_completion = [](Operation& done) {
    done.storage.reset();
    static_cast<CopyBudget*>(done.account.get())->refund(done.size);
    call_back_with_one_exit(done);
  };
  post(*alive, std::move(send), extras);
  std::move(refund).Cancel();
  return ErrorCode::ok;
}

OperationId receive(const Channel& channel, Sources sources, Tag tag,
                    std::span<const MutableBuffer> pieces, Callback callback, PostOptions options,
                    Extras extras) {
  Core& core = *Inside::core_of(channel);
  Draft receive = allocate(Kind::receive, callback, extras);
  address(*receive, channel.id(), std::move(sources), tag, options);
  receive->awaits_buffer = options.buffer_follows;
  if (!receive->awaits_buffer) set_buffer(*receive, pieces);
  return post(core, std::move(receive), extras);
}

// The handlers hold the core, and the core holds them only until they end, at the latest on close.

OperationId subscribe(const Channel& channel, TagRange tags, SubscriptionLimits limits,
                      MessageHandler handler, Callback ended, Extras extras,
                      HandlerOptions options) {
  const bool is_valid = handler && tags.first <= tags.last && limits.messages > 0;
  auto on_message = [core = Inside::core_of(channel), handler = std::move(handler)](
                        Operation& message) { handler(Message(core->hold(), message)); };
  return post_standing(channel,
                       {.tags = tags,
                        .limits = limits,
                        .at_once = options.at_once,
                        .on_message = std::move(on_message)},
                       is_valid, std::move(ended), extras);
}

OperationId on_offer(const Channel& channel, TagRange tags, OfferHandler handler, Callback ended,
                     Extras extras, HandlerOptions options) {
  const bool is_valid = handler && tags.first <= tags.last;
  auto on_offer = [core = Inside::core_of(channel), handler = std::move(handler)](
                      std::uint64_t id, const protocol::Envelope& envelope) {
    const protocol::Key& key = envelope.key;
    handler(Offer(core, OperationId{id}, key.channel, key.peer, key.tag, envelope.size,
                  envelope.header));
  };
  return post_standing(channel,
                       {.tags = tags, .at_once = options.at_once, .on_offer = std::move(on_offer)},
                       is_valid, std::move(ended), extras);
}

void abandon(const Channel& channel, OperationId receive) {
  Inside::core_of(channel)->command([receive](protocol::Engine& engine) {
    engine.messaging().abandon(static_cast<std::uint64_t>(receive));
  });
}

void hurry(const Channel& channel, OperationId receive, std::int32_t priority) {
  Inside::core_of(channel)->command([receive, priority](protocol::Engine& engine) {
    engine.messaging().hurry(static_cast<std::uint64_t>(receive), priority);
  });
}

Function<void()> telling_of(const Channel& channel, const Error& failure, Function<void()> job) {
  protocol::Untold untold;
  // An exit need not hear of an ended wait, but a drain must if the callback only forwards it.
  if (failure.code != ErrorCode::cancelled) {
    const bool must_be_heard = protocol::is_more_than_an_ended_wait(failure.code, channel.id());
    untold = {Inside::core_of(channel)->loop.unheard_failures(),
              must_be_heard ? protocol::make_cause(failure.code, failure.message) : nullptr};
  }
  const std::thread::id sleeper = job.sleeper();
  return Waking(sleeper,
                [untold = std::move(untold), id = channel.id(), job = std::move(job)]() mutable {
                  tell_of_failure(std::move(untold), LeftTo::nobody, id, [&] { job(); });
                });
}

void push(const Channel& channel, Job& job) { push(channel, Batch(&job)); }

void push(const Channel& channel, Batch jobs) {
  const std::shared_ptr<ReadyQueue> queue = Inside::core_of(channel)->queue;
  net::hand_out(std::move(jobs), *queue);
}

SumThreads& sum_threads_of(const Channel& channel) { return Inside::core_of(channel)->sum_threads; }

bool is_resident(const Channel& channel, std::span<const std::byte> bytes) {
  const iovec memory{const_cast<std::byte*>(bytes.data()), bytes.size()};
  return Inside::core_of(channel)->loop.is_resident({&memory, 1});
}

void run_inner(const Channel& channel, net::Command& work, bool can_wait) {
  const std::shared_ptr<Core> core = Inside::core_of(channel);
  can_wait ? core->loop.post_for_next_turn(work) : core->loop.post(work);
}

void run_inner(const Channel& channel, Function<void()> work) {
  Inside::core_of(channel)->command(
      [work = std::move(work)](protocol::Engine&) mutable { work(); });
}

void run_after_turn(const Channel& channel, net::Command& work) {
  const std::shared_ptr<Core> core = Inside::core_of(channel);
  core->loop.post_notice(work);
}

void set_listed(const Channel& channel, std::shared_ptr<const protocol::OtherWaits> waits,
                bool is_listed) {
  Inside::core_of(channel)->command(
      [waits = std::move(waits), is_listed](protocol::Engine& engine) {
        std::erase(engine.ledger().other_waits(), waits);
        if (is_listed) engine.ledger().other_waits().push_back(waits);
      });
}

std::uint32_t session_with(const Channel& channel, Rank rank) {
  return Inside::core_of(channel)->loop.epoch_of(rank);
}

bool has_session_with(const Channel& channel, Rank rank) {
  return Inside::core_of(channel)->loop.has_session_with(rank);
}

void log_warning(const Channel& channel, std::string text) {
  Inside::core_of(channel)->command(
      [text = std::move(text)](protocol::Engine& engine) { engine.log(LogLevel::warning, text); });
}

bool can_have_a_keeper(const Channel& channel) {
  return membership::has_log(Inside::core_of(channel)->views.job);
}

Clock::duration warn_after_of(const Channel& channel) {
  return Inside::core_of(channel)->warn_after;
}

Site site_of(const Channel& channel) {
  const Core& core = *Inside::core_of(channel);
  return {.rack = wire::checksum(std::as_bytes(std::span(core.rack))),
          .host = wire::checksum(std::as_bytes(std::span(core.endpoint.address)))};
}

std::shared_ptr<void>& store_state_of(const Channel& channel) {
  return Inside::core_of(channel)->store_state;
}

Sources members_of(const Channel& channel) { return Inside::core_of(channel)->members(); }

std::uint32_t generation_of(const Channel& channel) { return Inside::core_of(channel)->generation; }

std::shared_ptr<void>& collectives_state_of(const Channel& channel) {
  return Inside::core_of(channel)->collectives_state;
}

}  // namespace detail

Rank Channel::rank() const { return core_->rank; }
Rank Channel::size() const { return core_->size; }
ReadyQueue& Channel::ready_queue() const { return core_->users_queue; }

OperationId Channel::send(Rank destination, Tag tag, ConstBuffer block, Callback callback,
                          PostOptions options) const {
  return send_gather(destination, tag, {&block, 1}, std::move(callback), options);
}

OperationId Channel::send_gather(Rank destination, Tag tag, std::span<const ConstBuffer> pieces,
                                 Callback callback, PostOptions options) const {
  return detail::send(*this, destination, tag, pieces, std::move(callback), options, {});
}

ErrorCode Channel::send_copy(Rank destination, Tag tag, ConstBuffer record, Callback callback,
                             PostOptions options) const {
  return detail::send_copy(*this, destination, tag, record, std::move(callback), options, {});
}

void Channel::on_room(Function<void()> callback) const {
  const auto alive = core_;
  if (!callback) return;
  // A copy needs an operation as well as its bytes.
  Job* const job = Job::from(std::move(callback));
  Operation::on_room(*Job::from([budget = alive->copy_budget, job] { budget->on_room(*job); }));
}

OperationId Channel::receive(Sources sources, Tag tag, MutableBuffer buffer, Callback callback,
                             PostOptions options) const {
  return receive_scatter(std::move(sources), tag, {&buffer, 1}, std::move(callback), options);
}

OperationId Channel::receive_scatter(Sources sources, Tag tag,
                                     std::span<const MutableBuffer> pieces, Callback callback,
                                     PostOptions options) const {
  return detail::receive(*this, std::move(sources), tag, pieces, std::move(callback), options, {});
}

OperationId Channel::subscribe(Tag tag, SubscriptionLimits limits, MessageHandler handler,
                               Callback ended, HandlerOptions options) const {
  return subscribe_range({tag, tag}, limits, std::move(handler), std::move(ended), options);
}

OperationId Channel::subscribe_range(TagRange tags, SubscriptionLimits limits,
                                     MessageHandler handler, Callback ended,
                                     HandlerOptions options) const {
  return detail::subscribe(*this, tags, limits, std::move(handler), std::move(ended), {}, options);
}

OperationId Channel::on_offer(TagRange tags, OfferHandler handler, Callback ended,
                              HandlerOptions options) const {
  return detail::on_offer(*this, tags, std::move(handler), std::move(ended), {}, options);
}

DrainHold Channel::hold_drains() const {
  return DrainHold(std::make_shared<detail::Hold>(core_, protocol::Hold{}));
}

void Channel::supply_buffer(OperationId send, std::span<const ConstBuffer> pieces) const {
  detail::Draft carrier(Operation::allocate_beyond_limit(Kind::send));
  // The send may have failed already, and its callback may have freed the pieces.
  detail::describe_buffer(*carrier, pieces);
  core_->supply_buffer(send, std::move(carrier));
}

void Channel::supply_buffer(OperationId receive, std::span<const MutableBuffer> pieces) const {
  detail::Draft carrier(Operation::allocate_beyond_limit(Kind::receive));
  detail::set_buffer(*carrier, pieces);
  core_->supply_buffer(receive, std::move(carrier));
}

void Channel::cancel(OperationId operation) const {
  const auto alive = core_;
  alive->loop.post_cancel(static_cast<std::uint64_t>(operation));
}

void Channel::make_urgent() const {
  const auto alive = core_;
  try {
    alive->loop.make_urgent(id_);
  } catch (const std::system_error& error) {
    throw Exception(ErrorCode::no_room,
                    std::string("cannot start the readers of urgent channels: ") + error.what());
  }
}

void Channel::revoke(std::string_view reason) const {
  const auto alive = core_;
  alive->loop.post_revocation(id_, std::string(reason));
}

void Channel::revoke_on_restart(Sources peers) const {
  core_->command([channel = id_, peers = std::move(peers)](protocol::Engine& engine) {
    engine.revocations().revoke_on_restart(channel, peers);
  });
}

}  // namespace landfall
