#pragma once

namespace landfall::os {

/// The size of the calling thread's affinity mask.
unsigned usable_cores();

/// False if there is no such core, or it is offline or outside the process's cpuset.
bool pin_this_thread(unsigned core);

/// Tries it on a spare thread, since a cpuset may allow more than the affinity mask shows.
bool can_pin_to(unsigned core);

}  // namespace landfall::os
