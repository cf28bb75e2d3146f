// Keeps a team of one from deadlock on libgomp.
//
// A detached task that libgomp runs at once, or in a wait for dependences, holds the only thread
// until its operation ends. So no earlier task, which a peer may be waiting for, may still be
// queued.
#pragma once

#include <omp.h>

#include <atomic>
#include <optional>
#include <utility>

#include "landfall/adapters/detail/libgomp_alarm.hpp"
#include "landfall/adapters/detail/openmp_entries.hpp"
#include "landfall/adapters/detail/task_group.hpp"

namespace landfall::openmp::detail {

class TeamOfOne {
 public:
  /// Spans a call in which the thread runs its task's children, but not their children.
  class Wait {
   public:
    Wait() {
      if (team_ != nullptr && team_->waits_++ == 0 && team_->has_tasks_of_tasks_)
        team_->alarm_.emplace();
    }
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() {
      if (team_ != nullptr && --team_->waits_ == 0) team_->alarm_.reset();
    }

   private:
    TeamOfOne* team_ = current();
  };

  TeamOfOne() : outer_(std::exchange(innermost_, this)) {}
  TeamOfOne(const TeamOfOne&) = delete;
  TeamOfOne& operator=(const TeamOfOne&) = delete;
  ~TeamOfOne() { innermost_ = outer_; }

  /// Null in any other team, and while the adapter makes tasks of its own.
  static TeamOfOne* current() {
    TeamOfOne* const team = innermost_;
    return team != nullptr && !team->is_busy_ && team->level_ == omp_get_level() ? team : nullptr;
  }

  /// Whether the next `tasks` tasks will be queued. If not, all of them will be run at once.
  bool try_reserve(int tasks) {
    mark_the_queue();
    reserved_ = tasks;
    return has_room_for(tasks);
  }

  /// Whether the task that is about to be created may hold the thread.
  bool note_task(bool is_detached, bool has_dependences, bool is_deferrable) {
    if (is_detached && waits_ > 0 && !std::exchange(has_tasks_of_tasks_, true)) alarm_.emplace();
    const bool is_reserved = reserved_ > 0;
    if (is_reserved) --reserved_;
    if (!is_detached && !has_dependences) return false;
    return !is_deferrable || (!is_reserved && !has_room_for(1));
  }

  /// Runs the caller's children that are ready, and waits for no event. The end of a group whose
  /// only task is blocked runs those, the newest first, and the mark that blocks it is the oldest.
  void start_queued_tasks() {
    if (!is_marked_) return;
    is_busy_ = true;
#pragma omp taskwait depend(out : *&spare_)
    if (!has_room_for(1)) return;
    is_busy_ = true;
#pragma omp taskgroup
    {
#pragma omp task depend(out : *&is_marked_)
      std::atomic_signal_fence(std::memory_order_relaxed);
      is_busy_ = false;
    }
    reserved_ = 0;
    mark_the_queue();
  }

 private:
  /// The spare task keeps a place for the one that `start_queued_tasks` needs. A wait for it would
  /// first run any task of a higher priority.
  void mark_the_queue() {
    if (std::exchange(is_marked_, true)) return;
    is_busy_ = true;
#pragma omp task depend(in : *&is_marked_)
    is_marked_ = false;
#pragma omp task depend(in : *&spare_) priority(omp_get_max_task_priority())
    std::atomic_signal_fence(std::memory_order_relaxed);
    is_busy_ = false;
  }

  /// libgomp does not say how many tasks it has, so this creates as many empty ones. They are taken
  /// out again if all fit, and otherwise stay to keep the queue full until the next `taskwait`.
  bool has_room_for(int tasks) {
    const int first_in_line = omp_get_max_task_priority();
    is_busy_ = true;
    probe_ran_ = false;
    for (int probe = 0; probe < tasks && !probe_ran_; ++probe) {
#pragma omp task depend(in : *&probe_ran_) priority(first_in_line)
      probe_ran_ = true;
    }
    const bool all_fit = !probe_ran_;
    if (all_fit) {
#pragma omp taskwait depend(out : *&probe_ran_)
    }
    is_busy_ = false;
    return all_fit;
  }

  [[gnu::visibility("default")]] static inline thread_local TeamOfOne* innermost_ = nullptr;

  TeamOfOne* outer_;
  int level_ = omp_get_level();
  int reserved_ = 0;
  int waits_ = 0;
  bool has_tasks_of_tasks_ = false;  // Of transfers.
  std::optional<Alarm> alarm_;
  bool is_busy_ = false;
  bool is_marked_ = false;
  bool probe_ran_ = false;
  [[maybe_unused]] char spare_ = 0;
};

void create_task(void (*body)(void*), void* data, void (*copy)(void*, void*), long size,
                 long alignment, bool is_deferrable, unsigned flags, void** dependences,
                 int priority, void* event) asm("GOMP_task");
LANDFALL_OPENMP_ENTRY void create_task(void (*body)(void*), void* data, void (*copy)(void*, void*),
                                       long size, long alignment, bool is_deferrable,
                                       unsigned flags, void** dependences, int priority,
                                       void* event) {
  auto* const pass_on = like(create_task, NextEntries::get().create_task);
  constexpr unsigned depends = 1U << 3;
  constexpr unsigned detaches = 1U << 13;
  TeamOfOne* const team = TeamOfOne::current();
  std::optional<TeamOfOne::Wait> wait;
  if (team != nullptr &&
      team->note_task((flags & detaches) != 0, (flags & depends) != 0, is_deferrable)) {
    wait.emplace();
    team->start_queued_tasks();
  }
  pass_on(body, data, copy, size, alignment, is_deferrable, flags, dependences, priority, event);
  look_for_a_cancel();
}

void await_dependences(void** dependences) asm("GOMP_taskwait_depend");
LANDFALL_OPENMP_ENTRY void await_dependences(void** dependences) {
  auto* const pass_on = like(await_dependences, NextEntries::get().await_dependences);
  const TeamOfOne::Wait wait;
  if (TeamOfOne* const team = TeamOfOne::current()) team->start_queued_tasks();
  pass_on(dependences);
}

}  // namespace landfall::openmp::detail
