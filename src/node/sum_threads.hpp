#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "landfall/ready_queue.hpp"
#include "os/thread.hpp"

namespace landfall::detail {

/// `lf-sum`, which does the work of collectives that would hold up records on the control thread.
/// There is none until one is needed. Any thread may use this.
class SumThreads {
 public:
  using Reservation = std::shared_ptr<const void>;

  SumThreads() = default;
  SumThreads(const SumThreads&) = delete;
  ~SumThreads();

  /// For an operation that will submit one job at a time. Up to a limit there is a thread for each
  /// of these, so that one that waits for a page holds up no other.
  [[nodiscard]] Reservation reserve();
  /// False if the threads have ended, or if the system has none to give.
  [[nodiscard]] bool submit(Job& job);
  /// Ends the threads once no job is left. It waits for that, unless a job has called it.
  void stop();

 private:
  struct State {
    void serve();

    std::mutex mutex;
    std::condition_variable has_work;
    std::condition_variable has_ended;
    Batch jobs;
    std::size_t serving = 0;
    bool is_stopping = false;
  };

  /// With the mutex held.
  void grow_to(std::size_t count);

  const std::shared_ptr<State> state_ = std::make_shared<State>();
  const Reservation reservations_ = std::make_shared<char>();  ///< Each holds a reference.
  std::vector<os::Thread> threads_;                            ///< Under the mutex.
};

}  // namespace landfall::detail
