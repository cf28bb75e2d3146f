#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <memory>
#include <utility>

#include "landfall/function.hpp"

namespace landfall::detail {

/// Threads for callbacks that none of a runtime's own can take. Each ends with its work.
class SpareThreads {
 public:
  /// Only one thread may call it. False if no thread can be had now.
  bool start(Function<void()> work) {
    auto spare = std::make_unique<Spare>(Spare{std::move(work), count_});
    pthread_t thread{};
    if (++*count_ <= most && pthread_create(&thread, nullptr, run, spare.get()) == 0) {
      pthread_detach(thread);
      return spare.release() != nullptr;
    }
    count_down(*count_);
    if (!std::exchange(has_warned_, true)) {
      std::fprintf(stderr,
                   "landfall: callbacks are held up: %u of them wait on spare threads, and no more "
                   "threads can be had\n",
                   count());
    }
    return false;
  }

  [[nodiscard]] unsigned count() const { return *count_; }

  void wait_for_all() const {
    while (const unsigned left = count()) count_->wait(left);
  }

 private:
  static constexpr unsigned most = 1024;

  struct Spare {
    Function<void()> work;
    std::shared_ptr<std::atomic<unsigned>> count;
  };

  static void* run(void* argument) {
    const std::unique_ptr<Spare> spare(static_cast<Spare*>(argument));
    std::exchange(spare->work, {})();
    count_down(*spare->count);
    return nullptr;
  }

  static void count_down(std::atomic<unsigned>& count) {
    if (--count == 0) count.notify_all();
  }

  std::shared_ptr<std::atomic<unsigned>> count_ = std::make_shared<std::atomic<unsigned>>(0);
  bool has_warned_ = false;
};

}  // namespace landfall::detail
