#pragma once

namespace landfall::launch {

/// From Linux 6.12, this lets the calling thread take a busy core as soon as it wakes.
void ask_for_short_slices();

/// Makes such requests do nothing, as before Linux 6.12, in the calling thread and in every thread
/// and process that it starts afterwards. It cannot be undone.
void ignore_slice_requests();

}  // namespace landfall::launch
