#pragma once

#include <pthread.h>

#include "landfall/thread_pool.hpp"

namespace landfall::scheduling {

/// The benchmarks tell workers from progress threads by this name.
inline constexpr const char* worker_thread_name = "lf-worker";

/// Gives the calling thread a worker's name and scheduling class.
inline void become_worker(WorkerClass worker_class) {
  pthread_setname_np(pthread_self(), worker_thread_name);
  if (worker_class == WorkerClass::background) lower_this_thread();
}

}  // namespace landfall::scheduling
