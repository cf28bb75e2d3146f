#pragma once

#include <absl/functional/function_ref.h>

#include "landfall/types.hpp"
#include "protocol/base/unheard_failures.hpp"

namespace landfall::detail {

/// Who reports a failure that its callback has only stored, and that the program never takes.
/// That of a send or a receive is left to a drain, or else to the end of the node.
enum class LeftTo : std::uint8_t { nobody, a_drain, the_end_as_a_send, the_end_as_a_receive };

/// Runs a failure's callback `with_one_exit`. `keep_unheard` then takes over `untold`, unless that
/// is empty.
void tell_of_failure(protocol::Untold untold, LeftTo left_to, ChannelId channel,
                     absl::FunctionRef<void()> call_back);
/// For a callback that cannot tell the program of its failure. It does nothing if the failure has
/// been left to a drain already.
void leave_unheard(const Error& failure);
/// As `Untold::keep`, for work whose failure must be heard.
Function<void()> keep_as_a_send(std::shared_ptr<protocol::UnheardFailures> unheard,
                                ChannelId channel, const Error& failure);
protocol::Untold untold_of(std::shared_ptr<protocol::UnheardFailures> unheard,
                           const Error& failure);
/// The callback that this thread runs next is not one of those.
void forget_origin();

}  // namespace landfall::detail
