#pragma once

#include <sched.h>

#include <cstdio>
#include <cstdlib>
#include <string>

#include "landfall/node.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::programs {

/// Ends this rank at once. A run that has gone wrong has no figures worth an orderly exit.
[[noreturn]] inline void fail(const std::string& reason) {
  std::fprintf(stderr, "%s\n", reason.c_str());
  std::_Exit(EXIT_FAILURE);
}

/// A callback that runs `then`, or ends the process if the operation failed.
Callback on_success(auto then) {
  return [then = std::move(then)](const Completion& done) {
    if (!done.ok()) fail(done.error.message);
    then();
  };
}

inline unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

/// This process as one rank of the job that the environment describes.
struct Member {
  explicit Member(unsigned workers) : pool(workers) {}

  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
};

}  // namespace landfall::programs
