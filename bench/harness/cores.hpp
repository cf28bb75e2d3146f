#pragma once

#include <span>

namespace landfall::bench {

/// Threads that it starts afterwards inherit the limit.
void confine_this_thread(std::span<const unsigned> cores);
/// From Linux 6.12, this thread then wins a core from a busy one as soon as it wakes.
void ask_for_short_slices();

}  // namespace landfall::bench
