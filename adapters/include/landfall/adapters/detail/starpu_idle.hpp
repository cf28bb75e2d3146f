// StarPU's idle workers spin, and a network thread that woke beside one would often wait for the
// kernel's next tick. See journal/starpu-idle-workers.md.
#pragma once

#include <dlfcn.h>
#include <sched.h>
#include <starpu.h>

#include <algorithm>
#include <chrono>
#include <ctime>

#include "landfall/types.hpp"

namespace landfall::starpu::detail {

/// A yield gives a whole slice to any busy thread on the core, while a task may be waiting for the
/// worker. So it stops yielding for a while, once long yields have taken well over half of its
/// time. One long yield proves nothing, since a mover takes as long over a tile.
class YieldLimit {
 public:
  [[nodiscard]] bool allows(Clock::time_point now) const { return now >= allowed_from_; }

  void note_yield(Clock::time_point from, Clock::time_point to) {
    constexpr std::chrono::microseconds long_yield(500);
    constexpr Clock::duration most_given = std::chrono::milliseconds(30);
    constexpr std::chrono::milliseconds without_yields(100);
    if (to - from <= long_yield) return;
    given_ = std::max(std::min(given_, most_given) - (from - allowed_from_), {}) + (to - from);
    allowed_from_ = given_ > most_given ? to + without_yields : to;
  }

 private:
  Clock::time_point allowed_from_{};
  Clock::duration given_{};  ///< The time in long yields, less that between them.
};

/// Runs each time that a worker has found no task.
inline unsigned give_way(void* /*argument*/) {
  thread_local YieldLimit limit;
  if (const Clock::time_point now = Clock::now(); limit.allows(now)) {
    sched_yield();
    limit.note_yield(now, Clock::now());
  } else {
    // This has the kernel look at the core again, and costs the worker none of its share.
    timespec unused{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &unused);
  }
  return 1;
}

/// It holds for good, since removing a hook needs a lock that spinning workers seldom all let go
/// of. So the library that contains this code must never be unloaded.
[[gnu::visibility("default")]] inline void have_idle_workers_give_way() {
  [[maybe_unused]] static const int hook = [] {
    if (Dl_info library{}; dladdr(reinterpret_cast<void*>(give_way), &library) != 0)
      dlopen(library.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
    return starpu_idle_hook_register(give_way, nullptr);
  }();
}

}  // namespace landfall::starpu::detail
