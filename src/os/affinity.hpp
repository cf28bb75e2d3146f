#pragma once

#include <span>
#include <vector>

namespace landfall::os {

/// The cores that the calling thread may run on.
std::vector<unsigned> allowed_cores();

/// Threads that it starts afterwards inherit the limit. False if none of the cores exists, is
/// online and is in the process's cpuset.
bool confine_this_thread(std::span<const unsigned> cores);
inline bool pin_this_thread(unsigned core) { return confine_this_thread({&core, 1}); }

/// Tries it on a spare thread, since a cpuset may allow more than the affinity mask shows.
bool can_pin_to(unsigned core);

}  // namespace landfall::os
