#pragma once

#include <pthread.h>

#include <optional>
#include <utility>

#include "landfall/function.hpp"

namespace landfall::os {

/// Like `std::thread`, but its stack has room whatever the program's settings. glibc takes the
/// program's thread-local data out of each thread's stack, and that may leave almost nothing.
class Thread {
 public:
  Thread() = default;
  /// Throws `std::system_error` if the system has no thread to give.
  explicit Thread(Function<void()> body);
  Thread(Thread&& other) noexcept : handle_(std::exchange(other.handle_, std::nullopt)) {}
  Thread& operator=(Thread&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Thread();

  [[nodiscard]] bool joinable() const { return handle_.has_value(); }
  [[nodiscard]] bool is_this_thread() const { return handle_ == pthread_self(); }
  void join();
  void detach();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace landfall::os
