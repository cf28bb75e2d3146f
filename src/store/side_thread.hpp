#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "landfall/types.hpp"
#include "os/thread.hpp"

namespace landfall::store {

/// `lf-store`, which takes a node's checksums and keeps its timers. Both would hold up records if
/// the control thread did them.
class SideThread {
 public:
  /// Throws `std::system_error` if the system has no thread to give.
  explicit SideThread(const char* name = "lf-store");
  SideThread(const SideThread&) = delete;
  /// Drops the work that has not begun. That work itself may destroy the thread.
  ~SideThread();

  void run_at(Clock::time_point time, Function<void()> work);
  /// Only for work on this thread. Leaves what may take long to a second one, if it can have one.
  void run_aside(Function<void()> work);

 private:
  struct State {
    void add(Clock::time_point time, Function<void()> work);
    void serve();

    std::mutex mutex;
    std::condition_variable has_changed;
    std::multimap<Clock::time_point, Function<void()>> agenda;
    bool is_stopping = false;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::unique_ptr<SideThread> second_;
  os::Thread thread_;
};

}  // namespace landfall::store
