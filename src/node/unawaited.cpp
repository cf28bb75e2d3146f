// A `Pending` knows neither its node nor its channel, so the callback's thread carries them.

#include "node/unawaited.hpp"

#include "landfall/unawaited.hpp"
#include "node/core.hpp"
#include "node/exit_check.hpp"
#include "node/exit_turn.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall::detail {
namespace {

struct Origin {
  std::shared_ptr<protocol::UnheardFailures> unheard;
  ChannelId channel;
};

thread_local const Origin* origin_of_callback = nullptr;

/// It is out of line, since a scheduler may resume a callback on another thread.
[[gnu::noinline]] const Origin* exchange_origin(const Origin* origin) {
  return std::exchange(origin_of_callback, origin);
}

}  // namespace

void tell_of_failure(std::shared_ptr<protocol::UnheardFailures> unheard, ChannelId channel,
                     absl::FunctionRef<void()> call_back) {
  const Origin origin{std::move(unheard), channel};
  with_one_exit([&] {
    exchange_origin(&origin);
    call_back();
  });
  forget_origin();
}

void forget_origin() { exchange_origin(nullptr); }

Function<void()> keep_unheard(const Error& failure) {
  const Origin* const origin = exchange_origin(nullptr);
  if (origin == nullptr || !origin->unheard || failure.code == ErrorCode::cancelled) return {};
  const protocol::AllocationScope scope(true);
  protocol::CauseRef cause = protocol::make_cause(failure.code, failure.message);
  return [untold = protocol::Untold(origin->unheard, cause), cause,
          view = protocol::view_of(origin->channel)] {
    untold.among()->add(protocol::UnheardFailures::next_drain, view, [&] { return cause; });
  };
}

void disown(OperationId operation) noexcept try {
  for (const std::shared_ptr<Core>& core : living_cores()) {
    core->loop.post_for_next_turn([operation](protocol::Engine& engine) {
      engine.messaging().disown(static_cast<std::uint64_t>(operation));
    });
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): `keep_unheard` still applies.
}

}  // namespace landfall::detail
