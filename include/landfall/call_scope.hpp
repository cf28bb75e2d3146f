#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace landfall {

class Job;

/// While it lives, it hears of its thread's calls of the program's closures, except those that such
/// a call makes. So a ready queue can keep a closure alive for the tasks that it has made.
class [[gnu::visibility("default")]] CallScope {
 public:
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  /// From now on a `Function` puts the program's closures on the heap, where a scope can keep them.
  static void share_closures() noexcept { shares_closures_ = true; }
  static bool shares_closures() { return shares_closures_.load(std::memory_order_relaxed); }

  static bool is_on_this_thread() { return innermost_ != nullptr; }

  /// `call` calls `closure`.
  template <typename Closure>
  static void call(const std::shared_ptr<Closure>& closure, const auto& call) {
    if (innermost_ == nullptr) return call();
    std::shared_ptr<const void> owner = closure;  // The call may destroy its own `Function`.
    auto restore = [](CallScope* hidden) { innermost_ = hidden; };
    const std::unique_ptr<CallScope, decltype(restore)> scope(std::exchange(innermost_, nullptr));
    call();
    scope->handle_return(std::move(owner));
  }

  /// For what a call that has returned may have shared with its tasks.
  static void keep(std::shared_ptr<const void> shared) {
    if (innermost_ != nullptr) innermost_->handle_return(std::move(shared));
  }

  /// For a job that runs others, so that each of them can have a scope of its own.
  static void run_part(const Job* whole, Job* part);

 protected:
  CallScope() = default;
  ~CallScope() { innermost_ = outer_; }

 private:
  virtual void handle_return(std::shared_ptr<const void> closure) = 0;
  /// It must run `part`.
  virtual void handle_part(const Job* whole, Job* part) = 0;

  // The library defines these, so that a program and its plug-ins share them.
  static constinit std::atomic<bool> shares_closures_;
  static constinit thread_local CallScope* innermost_;

  CallScope* outer_ = std::exchange(innermost_, this);
};

#if defined(_OPENMP) && !defined(__clang__) && !defined(LANDFALL_IS_BEING_BUILT)
namespace detail {
// GCC's OpenMP tasks reach a lambda's captures through the lambda. Any code that can make such
// tasks sets this on loading, since the adapter may come later, in a plug-in.
inline const bool shares_closures = (CallScope::share_closures(), true);
}  // namespace detail
#endif

}  // namespace landfall
