#pragma once

namespace landfall::bench {

/// From Linux 6.12, this thread then wins a core from a busy one as soon as it wakes.
void ask_for_short_slices();

}  // namespace landfall::bench
