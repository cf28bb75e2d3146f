#pragma once

#include <future>

#include "node/observing/work_meter.hpp"
#include "os/thread.hpp"

namespace landfall::detail {

/// Keeps the file of `bootstrap::WorkFile` up to date, if the rank's agent has asked for one.
class WorkReporter {
 public:
  explicit WorkReporter(const WorkMeter& meter);
  WorkReporter(const WorkReporter&) = delete;
  WorkReporter& operator=(const WorkReporter&) = delete;
  ~WorkReporter();

 private:
  std::promise<void> end_;
  os::Thread thread_;
};

}  // namespace landfall::detail
