#pragma once

#include <sys/types.h>

#include "chaos/record/entries.hpp"
#include "landfall/snapshot.hpp"

namespace landfall::chaos {

struct Footprint {
  std::int64_t memory_bytes = 0;  ///< Resident and anonymous.
  std::int64_t descriptors = 0;
  std::int64_t threads = 0;
};

/// All zeros for a process that is gone.
Footprint footprint_of(pid_t process);

/// Makes the allocator give large blocks back at once, so that resident memory is memory in use.
void return_freed_memory_promptly();

/// Combines the node's snapshot with the kernel's figures for the process.
Sample sample_resources(const Snapshot& snapshot, std::uint64_t allowed_bytes);

}  // namespace landfall::chaos
