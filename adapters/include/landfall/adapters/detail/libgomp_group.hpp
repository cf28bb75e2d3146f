// A task group of libgomp's that can be asked whether its tasks have ended.
//
// OpenMP tells that only to a thread that waits for them. So this reads three words of libgomp's
// own structures, and writes none. `is_available` first proves on the loaded runtime where they
// are.
#pragma once

#include <omp.h>

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>

// NOLINTBEGIN(readability-identifier-naming): what GCC makes of `#pragma omp taskgroup`
extern "C" void GOMP_taskgroup_start() noexcept;
extern "C" void GOMP_taskgroup_end() noexcept;
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

/// Runs `work` at once, as a task. Its argument is that task's event, which libgomp sets to the
/// task's address.
template <typename Work>
void as_a_task(const Work& work) {
  omp_event_handle_t event{};
#pragma omp task if (false) detach(event) shared(work)
  {
    const auto task = static_cast<std::uintptr_t>(event);
    work(task);
    if (task != 0) omp_fulfill_event(event);
  }
}

class LibgompGroup {
 public:
  static bool is_available() {
    static const bool has_passed = [] {
      bool is_right = false;
      // A team of one runs no task until its thread waits.
#pragma omp parallel num_threads(1) shared(is_right)
      as_a_task([&is_right](std::uintptr_t task) { is_right = task != 0 && counts_rightly(task); });
      return is_right;
    }();
    return has_passed;
  }

  /// Opens a group in the current task, which `as_a_task` has named. That task may end before the
  /// group's do, but this object must outlive them.
  explicit LibgompGroup(std::uintptr_t task) {
    GOMP_taskgroup_start();
    group_.reset(words_at(words_at(task)[group_of_a_task]));
  }

  /// Tasks of tasks count too, and so do those that wait for a dependence or an event.
  [[nodiscard]] bool has_tasks() const { return count_at(group_.get()) > 0; }

  /// It then refers to the memory of a group around it, which its tasks must not outlive.
  [[nodiscard]] bool is_inside_a_reduction() const { return group_.get()[reductions] != 0; }

  /// Runs or awaits the tasks. Only the task that has opened the group may call it, and last.
  void wait() {
    if (group_.release() != nullptr) GOMP_taskgroup_end();
  }

 private:
  // Places in `gomp_task` and `gomp_taskgroup`, in words.
  static constexpr std::size_t group_of_a_task = 5;
  static constexpr std::size_t reductions = 5;
  static constexpr std::size_t task_count = 7;

  struct Free {
    void operator()(std::uintptr_t* group) const { std::free(group); }
  };

  static std::uintptr_t* words_at(std::uintptr_t address) {
    return reinterpret_cast<std::uintptr_t*>(address);  // NOLINT(performance-no-int-to-ptr)
  }
  static std::uintptr_t count_at(const std::uintptr_t* group) {
    return __atomic_load_n(group + task_count, __ATOMIC_ACQUIRE);
  }

  static bool counts_rightly(std::uintptr_t task) {
    if (words_at(task)[group_of_a_task] != 0) return false;
    GOMP_taskgroup_start();
    const std::uintptr_t* const group = words_at(words_at(task)[group_of_a_task]);
    bool is_right = group != nullptr;
    for (std::uintptr_t made = 0; is_right && made < 3; ++made) {
#pragma omp task
      omp_set_dynamic(0);  // It affects only this task. An empty one would be optimised away.
      is_right = count_at(group) == made + 1;
    }
#pragma omp taskwait
    is_right = is_right && count_at(group) == 0;
    GOMP_taskgroup_end();
    return is_right;
  }

  std::unique_ptr<std::uintptr_t, Free> group_;
};

}  // namespace landfall::openmp::detail
