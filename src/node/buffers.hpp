#pragma once

#include <span>

#include "landfall/buffer.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::detail {

/// Makes `pieces` the buffer, and reads none of its bytes.
void describe_buffer(protocol::Operation& send, std::span<const ConstBuffer> pieces);
/// Makes `pieces` the buffer. Many short ones are packed at once.
void set_buffer(protocol::Operation& send, std::span<const ConstBuffer> pieces);
void set_buffer(protocol::Operation& receive, std::span<const MutableBuffer> pieces);
/// Makes a copy of `record` the buffer. If it cannot be read, the send gets its `failure`.
void set_copy(protocol::Operation& send, ConstBuffer record);

}  // namespace landfall::detail
