#pragma once

#include <span>

#include "landfall/buffer.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::detail {

/// Makes `pieces` the buffer. Many short ones are packed at once, and checked first if they come to
/// more than `eager_bytes`.
void set_buffer(protocol::Operation& send, std::span<const ConstBuffer> pieces,
                std::uint64_t eager_bytes);
void set_buffer(protocol::Operation& receive, std::span<const MutableBuffer> pieces);

}  // namespace landfall::detail
