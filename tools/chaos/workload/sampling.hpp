#pragma once

#include "chaos/record/entries.hpp"
#include "landfall/snapshot.hpp"

namespace landfall::chaos {

/// Makes the allocator give large blocks back at once, so that resident memory is memory in use.
void return_freed_memory_promptly();

/// Combines the node's snapshot with the kernel's figures for the process.
Sample sample_resources(const Snapshot& snapshot, std::uint64_t allowed_bytes);

}  // namespace landfall::chaos
