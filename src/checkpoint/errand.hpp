#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "checkpoint/failure.hpp"
#include "landfall/types.hpp"

namespace landfall::checkpoint {

/// What work on files shares with the thread that waits for it, and that may stop waiting.
class Errand {
 public:
  struct Progress {
    std::string path;
    Clock::time_point at;
  };

  /// Says that the work has got as far as this file, and throws if it has been abandoned. The
  /// program's blocks may be read while the result is held, but no file may be touched.
  std::unique_lock<std::mutex> reach(const std::string& path) {
    std::unique_lock lock(mutex_);
    if (is_abandoned_) fail(ErrorCode::revoked, "the work on {} was abandoned", path);
    if (is_called_off_ && *is_called_off_)
      fail(ErrorCode::try_again, "the work on {} was called off", path);
    progress_ = {path, Clock::now()};
    return lock;
  }

  /// For the work itself. From now on `reach` also throws once this is set, and the view goes on.
  void heed(std::shared_ptr<const std::atomic<bool>> is_called_off) {
    is_called_off_ = std::move(is_called_off);
  }

  [[nodiscard]] Progress progress() {
    const std::scoped_lock lock(mutex_);
    return progress_;
  }

  /// Once it has returned, the work reads none of the program's blocks.
  void abandon() {
    is_abandoned_ = true;
    const std::scoped_lock lock(mutex_);
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> is_abandoned_ = false;
  std::shared_ptr<const std::atomic<bool>> is_called_off_;
  Progress progress_;
};

}  // namespace landfall::checkpoint
