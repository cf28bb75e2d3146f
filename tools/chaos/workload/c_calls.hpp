#pragma once

#include <span>

#include "landfall/channel.hpp"

/// Posts that go through landfall.h. One piece takes the plain call, and several the list.
namespace landfall::chaos {

OperationId send_through_c(const Channel& channel, Rank destination, Tag tag,
                           std::span<const ConstBuffer> pieces, Callback callback,
                           PostOptions options);
OperationId receive_through_c(const Channel& channel, const Sources& sources, Tag tag,
                              std::span<const MutableBuffer> pieces, Callback callback,
                              PostOptions options);
void cancel_through_c(const Channel& channel, OperationId operation);

}  // namespace landfall::chaos
