#pragma once

#include "chaos/record/entries.hpp"
#include "landfall/snapshot.hpp"

namespace landfall::chaos {

/// Makes the allocator give large blocks back at once, so that resident memory is memory in use.
void keep_heap_tight();

/// What the node says of itself, and what the kernel says of the process.
Sample measure_vitals(const Snapshot& snapshot, std::uint64_t allowed_bytes);

}  // namespace landfall::chaos
