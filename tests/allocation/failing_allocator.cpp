#include "tests/allocation/failing_allocator.hpp"

#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <new>
#include <string_view>
#include <utility>

namespace {

constexpr int never = -1;
thread_local int allocations_before_failure = never;
std::atomic<const char*> failing_threads = nullptr;

bool must_fail() {
  if (allocations_before_failure != never) return allocations_before_failure-- == 0;
  const char* const failing = failing_threads;
  if (failing == nullptr) return false;
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()) == failing;
}

}  // namespace

// Out of line, so that the compiler does not take this `free` for a mismatch with `new`.
[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return must_fail() ? nullptr : std::malloc(size);
}
[[gnu::noinline]] void* operator new(std::size_t size) {
  for (;;) {
    if (void* const memory = operator new(size, std::nothrow)) return memory;
    const std::new_handler handler = std::get_new_handler();
    if (handler == nullptr) throw std::bad_alloc();
    handler();
  }
}
[[gnu::noinline]] void* operator new[](std::size_t size) { return operator new(size); }
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete[](void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}
[[gnu::noinline]] void operator delete[](void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

namespace landfall::test {

bool fail_allocation(int nth, const std::function<void()>& work) {
  allocations_before_failure = nth;
  try {
    work();
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the caller checks the effects
  }
  return std::exchange(allocations_before_failure, never) == never;
}

int fail_each_allocation(const std::function<void()>& work, const std::function<void()>& check) {
  int failures = 0;
  for (; fail_allocation(failures, work); ++failures) check();
  return failures;
}

void fail_allocations_on(const char* thread_name) { failing_threads = thread_name; }

}  // namespace landfall::test
