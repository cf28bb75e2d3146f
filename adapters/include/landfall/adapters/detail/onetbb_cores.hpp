#pragma once

#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_scheduler_observer.h>

#include <optional>
#include <span>
#include <vector>

#include "landfall/on_cores.hpp"

namespace landfall::onetbb::detail {

/// While it lives, confines the threads that enter an arena. Workers stay so, since they come and
/// go at each sleep. The program's own threads get their cores back as they leave.
class ConfineThreads final : private tbb::task_scheduler_observer {
 public:
  ConfineThreads(tbb::task_arena& arena, std::span<const unsigned> cores)
      : task_scheduler_observer(arena), cores_(cores.begin(), cores.end()) {
    observe(true);
  }
  ~ConfineThreads() override { observe(false); }

 private:
  void on_scheduler_entry(bool /*is_worker*/) override {
    if (!this_thread_) this_thread_.emplace(cores_);
  }
  void on_scheduler_exit(bool is_worker) override {
    if (!is_worker) this_thread_.reset();
  }

  static inline thread_local std::optional<OnCores> this_thread_;
  std::vector<unsigned> cores_;
};

}  // namespace landfall::onetbb::detail
