#pragma once

#include <span>
#include <thread>

#include "landfall/function.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Starts the thread for one loop: named, deaf to signals, and quick to win a busy core.
std::thread start_progress_thread(protocol::LoopIndex loop, std::span<const unsigned> cores,
                                  Function<void()> body);

}  // namespace landfall::net
