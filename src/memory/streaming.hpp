#pragma once

#include <cstddef>
#include <span>

namespace landfall::memory {

/// Copies to memory past the caches, where the processor can. An ordinary store first fetches the
/// line that it is about to overwrite, which from another core's cache takes longer than the copy.
/// Other threads may see the bytes only after this one has called `finish_streaming`.
void stream_copy(std::span<const std::byte> from, std::byte* to);
void finish_streaming();

}  // namespace landfall::memory
