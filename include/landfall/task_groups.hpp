#pragma once

#include <utility>

#include "landfall/api.h"

namespace landfall {

/// While it lives, each callback that its thread calls waits for the tasks that it has created. It
/// is for a runtime whose tasks refer to their creator's variables, as OpenMP's do. The ready queue
/// cannot wait itself, since a job has destroyed its callback and the arguments when it returns.
class LANDFALL_API TaskGroups {
 public:
  using Step = void (*)() noexcept;

  /// `end` waits for the tasks since the matching `begin`, and for theirs.
  TaskGroups(Step begin, Step end) : begin_(begin), end_(end) {}
  TaskGroups(const TaskGroups&) = delete;
  TaskGroups& operator=(const TaskGroups&) = delete;
  ~TaskGroups() { innermost_ = outer_; }

  template <typename F, typename... Args>
  static void call(F&& callable, Args&&... args) {
    Group group;
    // One expression, at whose end the C++ ABI destroys the parameters that are taken by value.
    static_cast<void>(callable(std::forward<Args>(args)...)), group.end();
  }

 private:
  class Group {
   public:
    Group() {
      if (groups_ != nullptr) groups_->begin_();
    }
    Group(const Group&) = delete;
    Group& operator=(const Group&) = delete;
    ~Group() { end(); }

    void end() {
      if (groups_ != nullptr) std::exchange(groups_, nullptr)->end_();
    }

   private:
    const TaskGroups* groups_ = innermost_;
  };

  // The library defines it, so that a program and its plug-ins share it.
  static constinit thread_local const TaskGroups* innermost_;

  Step begin_;
  Step end_;
  const TaskGroups* outer_ = std::exchange(innermost_, this);
};

}  // namespace landfall
