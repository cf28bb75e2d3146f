#pragma once

#include <memory>
#include <utility>

namespace landfall {

/// While it lives, its thread's calls of the program's closures go through it, except those that
/// such a call makes. So a ready queue can keep a closure alive for the tasks that it has made.
class [[gnu::visibility("default")]] CallScope {
 public:
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  template <typename Call>
  static void call(Call call) {
    if (innermost_ == nullptr) return call();
    auto restore = [](CallScope* hidden) { innermost_ = hidden; };
    const std::unique_ptr<CallScope, decltype(restore)> scope(std::exchange(innermost_, nullptr));
    scope->surround([](void* erased) { (*static_cast<Call*>(erased))(); }, &call);
  }

 protected:
  CallScope() = default;
  ~CallScope() { innermost_ = outer_; }

 private:
  /// Calls `function(argument)` once.
  virtual void surround(void (*function)(void*), void* argument) = 0;

  /// The library defines it, so that a program and its plug-ins share one.
  static constinit thread_local CallScope* innermost_;
  CallScope* outer_ = std::exchange(innermost_, this);
};

}  // namespace landfall
