#pragma once

#include "landfall/channel.hpp"

namespace landfall {

/// On a channel that has calls, the tags from here up are for their replies.
inline constexpr Tag first_reply_tag = ~Tag{0} << 32;

/// Sends `request` to that rank's subscription to `tag`, and receives its `reply` in `answer`. Any
/// number of calls may be pending, and be answered in any order. A call waits for as long as a live
/// rank does not reply.
///
/// `callback` must not be empty. It runs once both buffers are free, with the send's failure or
/// else the receive's completion. Its `delivery` is always the request's, so a failed call may have
/// been served unless that is `not_delivered`.
LANDFALL_API void call(const Channel& channel, Rank rank, Tag tag, ConstBuffer request,
                       MutableBuffer answer, Callback callback);

/// Answers a request that came from `call` on that channel. It copies `answer`, and returns what
/// `send_copy` does. A failure on the way is the caller's to hear of. If the session that the
/// request came in has ended, the call has failed, and nothing is sent.
[[nodiscard]] LANDFALL_API ErrorCode reply(const Channel& channel, const Message& request,
                                           ConstBuffer answer);

}  // namespace landfall
