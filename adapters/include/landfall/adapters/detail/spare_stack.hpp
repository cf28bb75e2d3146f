#pragma once

#include <sys/mman.h>
#include <ucontext.h>

#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

#include "landfall/adapters/detail/stack.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::detail {

/// Room for a job that has to start above others which have filled their stack.
class SpareStack {
 public:
  explicit SpareStack(std::size_t bytes)
      : bytes_(bytes),
        memory_(mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0)) {
    if (memory_ != MAP_FAILED && mprotect(memory_, guard_bytes, PROT_NONE) == 0) return;
    std::fputs("landfall: so many callbacks wait that no memory is left for their stacks\n",
               stderr);
    std::abort();
  }
  SpareStack(const SpareStack&) = delete;
  SpareStack& operator=(const SpareStack&) = delete;
  ~SpareStack() { munmap(memory_, bytes_); }

  [[nodiscard]] StackExtent extent() const {
    return {reinterpret_cast<std::uintptr_t>(memory_), bytes_};
  }

  /// Returns when the job has.
  void run(Job& job) {
    static thread_local Job* starting = nullptr;
    starting = &job;
    ucontext_t caller;
    ucontext_t callee;
    getcontext(&callee);
    callee.uc_stack = {.ss_sp = memory_, .ss_flags = 0, .ss_size = bytes_};
    callee.uc_link = &caller;
    makecontext(
        &callee, [] { starting->run(); }, 0);
    swapcontext(&caller, &callee);
  }

 private:
  static constexpr std::size_t guard_bytes = 64 << 10;

  std::size_t bytes_;
  void* memory_;
};

}  // namespace landfall::detail
