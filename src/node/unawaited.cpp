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
  std::shared_ptr<protocol::UnheardFailures> unheard;
  ChannelId channel;
};

thread_local const Teller* origin_of_callback = nullptr;

/// It is out of line, since a scheduler may resume a callback on another thread.
[[gnu::noinline]] const Teller* exchange_origin(const Teller* origin) {
  return std::exchange(origin_of_callback, origin);
}

}  // namespace

void tell_of_failure(std::shared_ptr<protocol::UnheardFailures> unheard, ChannelId channel,
                     absl::FunctionRef<void()> call_back) {
  const Teller origin{std::move(unheard), channel};
  with_one_exit([&] {
    exchange_origin(&origin);
    call_back();
  });
  forget_origin();
}

Function<void()> keep_as_a_send(std::shared_ptr<protocol::UnheardFailures> unheard,
                                ChannelId channel, const Error& failure) {
  const protocol::AllocationScope scope(true);
  return protocol::keep_failure(std::move(unheard),
                                {.tally = {1, protocol::make_cause(failure.code, failure.message)},
                                 .view = protocol::view_of(channel)});
}

void forget_origin() { exchange_origin(nullptr); }

}  // namespace landfall::detail

namespace landfall {

using namespace detail;

Function<void()> keep_unheard(const Error& failure) {
  const Teller* const origin = exchange_origin(nullptr);
  if (origin == nullptr || !origin->unheard || failure.code == ErrorCode::cancelled) return {};
  return keep_as_a_send(origin->unheard, origin->channel, failure);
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
