#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <thread>
#include <utility>

namespace landfall::starpu_mpi {

/// While it lives, a thread calls `step`, which returns the time until the next call.
class Ticker {
 public:
  explicit Ticker(std::function<std::chrono::milliseconds()> step)
      : thread_([step = std::move(step), stopped = stop_.get_future()] {
          while (stopped.wait_for(step()) != std::future_status::ready) continue;
        }) {}
  ~Ticker() { stop_.set_value(); }

 private:
  std::promise<void> stop_;
  std::jthread thread_;
};

}  // namespace landfall::starpu_mpi
