#pragma once

#include <absl/functional/function_ref.h>

#include "landfall/types.hpp"
#include "protocol/base/unheard_failures.hpp"

namespace landfall::detail {

/// Who reports a failure that its callback has only stored, and that the program never takes.
enum class LeftTo : std::uint8_t { nobody, a_drain, a_drain_or_the_end };

/// Runs a failure's callback `with_one_exit`. `keep_unheard` then takes over `untold`, unless that
/// is empty.
void tell_of_failure(protocol::Untold untold, LeftTo left_to, ChannelId channel,
                     absl::FunctionRef<void()> call_back);
/// As `Untold::keep`, for work whose failure must be heard.
Function<void()> keep_as_a_send(std::shared_ptr<protocol::UnheardFailures> unheard,
                                ChannelId channel, const Error& failure);
protocol::Untold untold_of(std::shared_ptr<protocol::UnheardFailures> unheard,
                           const Error& failure);
/// The callback that this thread runs next is not one of those.
void forget_origin();

}  // namespace landfall::detail
