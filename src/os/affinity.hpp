#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

namespace landfall::os {

/// The cores that a thread may run on: by default, the calling one.
std::vector<unsigned> allowed_cores(pid_t thread = 0);

/// The cores of the calling thread's rank. They are its own, unless OpenMP has bound it to a place.
/// Then they are those that OpenMP started with.
std::vector<unsigned> rank_cores();

/// Threads that it starts afterwards inherit the limit. False if none of the cores exists, is
/// online and is in the process's cpuset.
bool confine_thread(pid_t thread, std::span<const unsigned> cores);
inline bool confine_this_thread(std::span<const unsigned> cores) {
  return confine_thread(0, cores);
}
inline bool pin_this_thread(unsigned core) { return confine_this_thread({&core, 1}); }
/// Takes from a thread the cores that are not among `cores`. If none would be left, it gets
/// `cores`.
void narrow_thread(pid_t thread, std::span<const unsigned> cores);

/// Tries it on a spare thread, since a cpuset may allow more than the affinity mask shows.
bool can_pin_to(unsigned core);

}  // namespace landfall::os
