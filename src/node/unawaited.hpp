#pragma once

#include <absl/functional/function_ref.h>

#include "landfall/types.hpp"
#include "protocol/base/unheard_failures.hpp"

namespace landfall::detail {

/// Runs a failure's callback `with_one_exit`. If that only stores the failure in a `Pending`, which
/// nobody then awaits, it goes back to `unheard`, unless that is null.
void tell_of_failure(std::shared_ptr<protocol::UnheardFailures> unheard, ChannelId channel,
                     absl::FunctionRef<void()> call_back);
/// As `protocol::keep_failure`, for work whose failure must be heard.
Function<void()> keep_as_a_send(std::shared_ptr<protocol::UnheardFailures> unheard,
                                ChannelId channel, const Error& failure);
/// The callback that this thread runs next is not one of those.
void forget_origin();

}  // namespace landfall::detail
