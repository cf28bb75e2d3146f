// A `Pending` knows neither its node nor its channel, so the callback's thread carries them.

#include "node/unawaited.hpp"

#include "landfall/unawaited.hpp"
#include "node/core.hpp"
#include "node/exit_check.hpp"
#include "node/exit_turn.hpp"
#include "node/hold.hpp"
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

void forget_origin() { exchange_origin(nullptr); }

}  // namespace landfall::detail

namespace landfall {

using namespace detail;

Function<void()> keep_unheard(const Error& failure) {
  const Teller* const origin = exchange_origin(nullptr);
  if (origin == nullptr || !origin->unheard || failure.code == ErrorCode::cancelled) return {};
  const protocol::AllocationScope scope(true);
  protocol::CauseRef cause = protocol::make_cause(failure.code, failure.message);
  return [untold = protocol::Untold(origin->unheard, cause), cause,
          view = protocol::view_of(origin->channel)] {
    untold.among()->add(protocol::UnheardFailures::next_drain, view, [&] { return cause; });
  };
}

Function<void(Error)> disown(Origin origin, OperationId operation) noexcept try {
  const auto id = static_cast<std::uint64_t>(operation);
  for (const std::shared_ptr<Core>& core : living_cores()) {
    if (core.get() == origin.node) {
      return [hold = Hold(core, {.channel = origin.channel, .disowned = id})](Error error) mutable {
        hold.end(error.code == ErrorCode::cancelled ? Error{} : std::move(error));
      };
    }
    if (origin.node == nullptr)
      core->loop.post_for_next_turn(
          [id](protocol::Engine& engine) { engine.messaging().disown(id); });
  }
  return {};
} catch (const std::bad_alloc&) {
  return {};  // `keep_unheard` still applies.
}

}  // namespace landfall
