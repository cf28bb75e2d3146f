#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// The success of a receive that the urgent lane has filled.
///
/// A reader may lose its core while it pushes, and nobody waits for it. Whoever must queue
/// something behind this callback pushes another job for it instead, and the first of those to
/// start runs it.
class UrgentReport : public std::enable_shared_from_this<UrgentReport> {
 public:
  /// While it lives, this thread's jobs that need a worker decline to run on it. A queue that runs
  /// callbacks inside `push` would otherwise let one close the node from a reader.
  class ReaderScope {
   public:
    ReaderScope() { this_threads_ = this; }
    ReaderScope(const ReaderScope&) = delete;
    ReaderScope& operator=(const ReaderScope&) = delete;
    ~ReaderScope() { this_threads_ = nullptr; }

    bool has_declined = false;
  };

  /// Null if the process has no room for another operation.
  static std::shared_ptr<UrgentReport> make();
  UrgentReport() = default;
  UrgentReport(const UrgentReport&) = delete;
  UrgentReport& operator=(const UrgentReport&) = delete;
  ~UrgentReport();

  /// Takes over the receive's callback. Returns what will be called back, for the rest to be set.
  Operation& take_callback_of(Operation& receive);
  /// Another job that runs the callback unless it has started.
  Function<void()> job();

  void note_queued() { is_queued_ = true; }
  [[nodiscard]] bool is_queued() const { return is_queued_; }

 private:
  void run(std::thread::id maker);

  static inline thread_local ReaderScope* this_threads_ = nullptr;

  std::atomic<Operation*> done_{nullptr};
  std::atomic<bool> is_queued_{false};
  std::thread::id sleeper_;
};

}  // namespace landfall::protocol
