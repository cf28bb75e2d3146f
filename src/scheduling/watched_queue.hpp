#pragma once

#include <memory>

#include "landfall/ready_queue.hpp"

namespace landfall::scheduling {

/// `queue` itself, if it can tell that it owes no callback. Otherwise a queue in front of it that
/// finds that out, so that `block_on` needs a worker only while an earlier callback does.
std::shared_ptr<ReadyQueue> watched_if_needed(std::shared_ptr<ReadyQueue> queue);

}  // namespace landfall::scheduling
