// A task group of libgomp's that can be asked whether its tasks have ended.
//
// OpenMP tells that only to a thread that waits for them, and lets only the group's maker wait. So
// this reads a few words of libgomp's own structures, and writes one, in a task of its own.
// `is_available` first proves on the loaded runtime where they are.
#pragma once

#include <omp.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <utility>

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
      as_a_task([&is_right, outer = __builtin_frame_address(0)](std::uintptr_t task) {
        is_right = is_on_the_stack(task, outer) && counts_rightly(task) && marks_reductions(task);
      });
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
  [[nodiscard]] bool has_tasks() const { return group_ && count_at(group_.get()) > 0; }

  /// Whether a task is ready, and none has begun or has a priority. Ask only while no thread runs
  /// tasks. libgomp moves those that have begun to the end of the group's ring.
  [[nodiscard]] bool has_only_unstarted_tasks() const {
    if (!group_) return false;
    static const std::size_t place = find_the_state();
    const Link* const first = place != 0 ? ring_of(group_.get()) : nullptr;
    return first != nullptr && state_at(first, place) == unstarted &&
           state_at(first->previous, place) == unstarted;
  }

  /// As `wait`, on any thread of the team, once the task that has opened the group has ended.
  void take_over_and_wait() {
    as_a_task([this](std::uintptr_t task) {
      std::uintptr_t& current = words_at(task)[group_of_a_task];
      const std::uintptr_t own =
          std::exchange(current, reinterpret_cast<std::uintptr_t>(group_.get()));
      wait();
      current = own;
    });
  }

  /// It then refers to the memory of a group around it, which its tasks must not outlive.
  [[nodiscard]] bool is_inside_a_reduction() const { return group_.get()[reductions] != 0; }

  /// Runs or awaits the tasks. Only the task that has opened the group may call it, and last.
  void wait() {
    if (group_.release() != nullptr) GOMP_taskgroup_end();
  }

 private:
  // Places in `gomp_task` and `gomp_taskgroup`, in words.
  static constexpr std::size_t group_of_a_task = 5;
  static constexpr std::size_t priorities = 1;
  static constexpr std::size_t ring = 3;
  static constexpr std::size_t reductions = 5;
  static constexpr std::size_t task_count = 7;

  // Values of `gomp_task_kind`.
  static constexpr int unstarted = 2;
  static constexpr int running = 3;

  /// A task's place in its group's ring.
  struct Link {
    const Link* next;
    const Link* previous;
  };

  struct Free {
    void operator()(std::uintptr_t* group) const { std::free(group); }
  };

  static std::uintptr_t* words_at(std::uintptr_t address) {
    return reinterpret_cast<std::uintptr_t*>(address);  // NOLINT(performance-no-int-to-ptr)
  }
  static std::uintptr_t count_at(const std::uintptr_t* group) {
    return __atomic_load_n(group + task_count, __ATOMIC_ACQUIRE);
  }

  static const Link* ring_of(const std::uintptr_t* group) {
    if (group[priorities] != 0) return nullptr;
    return reinterpret_cast<const Link*>(words_at(__atomic_load_n(group + ring, __ATOMIC_ACQUIRE)));
  }
  static int state_at(const Link* link, std::size_t place) {
    return __atomic_load_n(reinterpret_cast<const int*>(link) + place, __ATOMIC_ACQUIRE);
  }

  /// libgomp keeps an undeferred task in its own frame, which lies between `outer` and this one.
  [[gnu::noinline]] static bool is_on_the_stack(std::uintptr_t task, const void* outer) {
    return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) < task &&
           task < reinterpret_cast<std::uintptr_t>(outer);
  }

  /// How many ints after its link a task has its state, or 0. One of two tasks compares them.
  static std::size_t find_the_state() {
    std::size_t found = 0;
#pragma omp parallel num_threads(1) shared(found)
    as_a_task([&found](std::uintptr_t task) {
      LibgompGroup pair(task);
      const std::uintptr_t* const group = pair.group_.get();
      std::array<omp_event_handle_t, 2> events{};
      for (omp_event_handle_t& made : events) {
        omp_event_handle_t event{};
#pragma omp task default(shared) detach(event)
        {
          if (count_at(group) == 2) found = place_of_states(ring_of(group), events[0], events[1]);
          omp_fulfill_event(event);
        }
        made = event;
      }
      pair.wait();
    });
    return found;
  }
  static std::size_t place_of_states(const Link* first, omp_event_handle_t waiting,
                                     omp_event_handle_t begun) {
    if (!is_inside(first, waiting) || !is_inside(first->previous, begun)) return 0;
    constexpr std::size_t farthest = 32;
    for (std::size_t place = sizeof(Link) / sizeof(int); place < farthest; ++place) {
      if (state_at(first, place) == unstarted && state_at(first->previous, place) == running)
        return place;
    }
    return 0;
  }

  static bool is_inside(const Link* link, omp_event_handle_t task) {
    constexpr std::uintptr_t task_bytes = 192;
    return reinterpret_cast<std::uintptr_t>(link) - static_cast<std::uintptr_t>(task) < task_bytes;
  }

  static bool marks_reductions(std::uintptr_t task) {
    const auto is_marked = [task] {
      LibgompGroup inner(task);
      const bool is_inside = inner.is_inside_a_reduction();
      inner.wait();
      return is_inside;
    };
    bool is_right = !is_marked();
    [[maybe_unused]] int sum = 0;
#pragma omp taskgroup task_reduction(+ : sum)
    is_right = is_right && is_marked();
    return is_right;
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
