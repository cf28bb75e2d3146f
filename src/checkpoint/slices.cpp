#include "checkpoint/slices.hpp"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <mutex>
#include <vector>

#include "memory/guarded.hpp"
#include "net/progress_thread.hpp"
#include "os/affinity.hpp"

namespace landfall::checkpoint {
namespace {

/// Two threads that fault on one huge page both clear one, so a batch has several.
constexpr std::size_t batch_bytes = 8 << 20;
constexpr std::size_t batches_for_a_thread = 2;
constexpr std::size_t most_threads = 8;

/// Hands out the slices in order, a batch at a time.
class Dealer {
 public:
  explicit Dealer(std::span<const std::size_t> sizes) : sizes_(sizes) {}

  /// False if none is left, or if a thread has failed.
  bool deal(std::vector<Slice>& batch) {
    batch.clear();
    const std::scoped_lock lock(mutex_);
    for (std::size_t bytes = 0; bytes < batch_bytes && item_ < sizes_.size() && !failure_;) {
      const std::size_t size = std::min(slice_bytes, sizes_[item_] - offset_);
      if (size > 0) batch.push_back({item_, offset_, size});
      bytes += size > 0 ? std::max<std::size_t>(size, 1024) : 0;
      offset_ += size;
      if (offset_ < sizes_[item_]) continue;
      ++item_;
      offset_ = 0;
    }
    return !batch.empty();
  }

  void note_failure() {
    const std::scoped_lock lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
  }
  void throw_any_failure() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  std::span<const std::size_t> sizes_;
  std::mutex mutex_;
  std::size_t item_ = 0;
  std::size_t offset_ = 0;
  std::exception_ptr failure_;
};

}  // namespace

void for_each_slice(std::span<const std::size_t> sizes, absl::FunctionRef<void(const Slice&)> work,
                    Check check) {
  Dealer dealer(sizes);
  const auto serve = [&] {
    try {
      for (std::vector<Slice> batch; dealer.deal(batch);) {
        check();
        const memory::GuardedTurn turn;
        for (const Slice& slice : batch) work(slice);
      }
    } catch (...) {
      dealer.note_failure();
    }
  };

  std::size_t bytes = 0;
  for (const std::size_t size : sizes) bytes += size;
  std::size_t threads = std::min(bytes / (batch_bytes * batches_for_a_thread), most_threads);
  if (threads > 1) threads = std::min(threads, os::allowed_cores().size());
  std::vector<os::Thread> helpers;
  try {
    helpers.reserve(threads);
    while (helpers.size() + 1 < threads) {
      helpers.push_back(net::start_spare_thread([&serve] {
        pthread_setname_np(pthread_self(), "lf-copy");
        serve();
      }));
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // Fewer threads only take longer.
  }
  serve();
  for (os::Thread& helper : helpers) helper.join();
  dealer.throw_any_failure();
}

}  // namespace landfall::checkpoint
