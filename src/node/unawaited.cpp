// A callback knows neither its node nor its channel, so its thread carries them.

#include "node/unawaited.hpp"

#include "landfall/unawaited.hpp"
#include "node/core.hpp"
#include "node/exit_check.hpp"
#include "node/exit_turn.hpp"
#include "protocol/base/allocation.hpp"
#include "protocol/base/resumer.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall::detail {
namespace {

struct Teller {
  protocol::Untold untold;
  LeftTo left_to;
  ChannelId channel;
};

thread_local Teller* origin_of_callback = nullptr;

/// It is out of line, since a scheduler may resume a callback on another thread.
[[gnu::noinline]] Teller* exchange_origin(Teller* origin) {
  return std::exchange(origin_of_callback, origin);
}

Function<void()> keep(Teller& teller, const Error& failure) {
  const protocol::AllocationScope scope(true);
  const protocol::CauseRef cause = protocol::make_cause(failure.code, failure.message);
  protocol::UnheardFailures::Tally tally;
  if (teller.left_to != LeftTo::nobody)
    tally = {teller.left_to != LeftTo::a_drain ? 1U : 0U, cause,
             teller.left_to == LeftTo::the_end_as_a_receive ? 1U : 0U};
  return std::move(teller.untold).keep(cause, {tally, protocol::view_of(teller.channel)});
}

}  // namespace

void tell_of_failure(protocol::Untold untold, LeftTo left_to, ChannelId channel,
                     absl::FunctionRef<void()> call_back) {
  Teller origin{std::move(untold), left_to, channel};
  with_one_exit([&] {
    origin.untold.tell();
    exchange_origin(&origin);
    call_back();
  });
  forget_origin();
}

void leave_unheard(const Error& failure) {
  Teller* const origin = exchange_origin(nullptr);
  if (origin == nullptr || !origin->untold) return;
  if (origin->left_to == LeftTo::nobody) origin->left_to = LeftTo::the_end_as_a_receive;
  keep(*origin, failure)();
}

Function<void()> keep_as_a_send(std::shared_ptr<protocol::UnheardFailures> unheard,
                                ChannelId channel, const Error& failure) {
  Teller teller{untold_of(std::move(unheard), failure), LeftTo::the_end_as_a_send, channel};
  return keep(teller, failure);
}

protocol::Untold untold_of(std::shared_ptr<protocol::UnheardFailures> unheard,
                           const Error& failure) {
  const protocol::AllocationScope scope(true);
  return {std::move(unheard), protocol::make_cause(failure.code, failure.message)};
}

void forget_origin() { exchange_origin(nullptr); }

}  // namespace landfall::detail

namespace landfall {

using namespace detail;

Function<void()> keep_unheard(const Error& failure) {
  Teller* const origin = exchange_origin(nullptr);
  return origin != nullptr && origin->untold ? keep(*origin, failure) : Function<void()>();
}

void disown(OperationId operation) noexcept try {
  const auto mark = [id = static_cast<std::uint64_t>(operation)](protocol::Engine& engine) {
    engine.messaging().disown(id);
  };
  for (const auto& core : living_cores()) core->loop.post_for_next_turn(mark);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
  // `keep_unheard` still applies.
}

Callback resumer_of(std::shared_ptr<Awaited> state) {
  return protocol::Resumer(std::move(state), &keep_unheard);
}

}  // namespace landfall
