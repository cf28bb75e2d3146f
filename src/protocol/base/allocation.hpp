#pragma once

#include <cstddef>
#include <memory>
#include <new>
#include <utility>

namespace landfall::protocol {

/// Says whether this thread's failed allocations wait for memory, until the end of the scope. The
/// protocol's must, since an exception would leave its work half done.
class AllocationScope {
 public:
  explicit AllocationScope(bool waits) : outer_(std::exchange(this_thread_waits_, waits)) {}
  AllocationScope(const AllocationScope&) = delete;
  AllocationScope& operator=(const AllocationScope&) = delete;
  ~AllocationScope() { this_thread_waits_ = outer_; }

  static bool waits() { return this_thread_waits_; }

 private:
  static inline thread_local bool this_thread_waits_ = false;

  bool outer_;
};

/// For memory that only one message needs. Null at once if there is none.
inline std::unique_ptr<std::byte[]> try_to_allocate(std::size_t bytes) {
  const AllocationScope scope(false);
  return std::unique_ptr<std::byte[]>(new (std::nothrow) std::byte[bytes]);
}

}  // namespace landfall::protocol
