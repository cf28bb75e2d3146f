#pragma once

#include "landfall/completion.hpp"

namespace landfall::detail {

class Core;

/// Whether it is a result of `holding_drains_on_failure`.
bool may_hand_back_a_failure(const Callback& callback);
/// If it is, this makes it a `protocol::Forwarder` for that node's drains.
void bind_if_forwarding(Core& core, Callback& callback);

}  // namespace landfall::detail
