#pragma once

#include "landfall/ready_queue.hpp"

namespace landfall::net {

/// Pushes the jobs, except that it runs those that only wake a sleeper. Each of these runs once all
/// before it have entered the queue. See journal/only-the-programs-code-needs-a-worker.md.
void hand_out(Batch jobs, ReadyQueue& queue);

}  // namespace landfall::net
