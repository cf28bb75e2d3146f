#include "bench/harness/cores.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace landfall::bench {

void ask_for_short_slices() {
  struct {  // The kernel's sched_attr, which the C library does not declare.
    std::uint32_t size = 48, policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::uint32_t nice = 0, priority = 0;
    std::uint64_t slice_ns = 100'000, deadline = 0, period = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace landfall::bench
