#pragma once

// Null unless the program is built with -fsanitize=thread.
extern "C" {
// NOLINTBEGIN: their names
[[gnu::weak, gnu::visibility("default")]] void AnnotateIgnoreWritesBegin(const char*, int);
[[gnu::weak, gnu::visibility("default")]] void AnnotateIgnoreWritesEnd(const char*, int);
// NOLINTEND
}

namespace landfall::memory {

/// A scatter list may name a piece many times, so two movers may write to it at once. While this
/// lasts, ThreadSanitizer takes nothing that this thread does for a race.
struct OverlappingWrites {
  OverlappingWrites() {
    if (AnnotateIgnoreWritesBegin != nullptr) AnnotateIgnoreWritesBegin(__FILE__, __LINE__);
  }
  OverlappingWrites(const OverlappingWrites&) = delete;
  OverlappingWrites& operator=(const OverlappingWrites&) = delete;
  ~OverlappingWrites() {
    if (AnnotateIgnoreWritesEnd != nullptr) AnnotateIgnoreWritesEnd(__FILE__, __LINE__);
  }
};

}  // namespace landfall::memory
