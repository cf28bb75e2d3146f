#include "net/crowding.hpp"

#include <unistd.h>

#include <algorithm>

#include "net/progress_thread.hpp"

namespace landfall::net {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

void Crowding::note_movers(Duration ran, Time now) {
  constexpr Duration shortest_span = 8ms;  // Two of the kernel's ticks.
  constexpr Duration memory = 250ms;
  running_ += ran;
  if (now - times_since_ < shortest_span) return;
  const Duration span = now - std::exchange(times_since_, now);
  const Duration running = std::exchange(running_, {});
  const Duration used_before = std::exchange(process_time_, {});
  if (!is_possible_ || running < span / 10) return;
  process_time_ = os::cpu_time_of_process();
  if (used_before == Duration::zero()) return;
  // The movers' own waits would not tell. They may be short while the control thread's are long.
  if (process_time_ - used_before - running > cores_ * span / 2)
    crowded_until_.store(now + memory, std::memory_order_relaxed);
}

bool Crowding::shares_core_with_a_mover(Time now) const {
  return is_crowded(now) &&
         std::ranges::any_of(movers_cores_, [own = 1 + sched_getcpu()](const auto& core) {
           return core.load(std::memory_order_relaxed) == own;
         });
}

void Crowding::enrol_control_thread() { control_thread_ = gettid(); }

void Crowding::note_pause(Duration pause, bool is_taken, Time now) {
  constexpr Duration shortest_of_a_backlog = 400us;
  constexpr Duration memory = 20ms;
  if (pause >= shortest_of_a_backlog) backlog_until_.store(now + memory, std::memory_order_relaxed);
  pauses_until_.store(is_taken ? now + pause : Time{}, std::memory_order_relaxed);
}

void Crowding::help_control_thread(Time now) {
  constexpr Duration usual_turn = 100us;
  if (!is_crowded(now) || now - looked_at_.load(std::memory_order_relaxed) < usual_turn) return;
  if (now < pauses_until_.load(std::memory_order_relaxed)) return;
  looked_at_.store(now, std::memory_order_relaxed);
  const std::uint64_t steps = steps_.load(std::memory_order_relaxed);
  const bool is_same = steps_seen_.exchange(steps, std::memory_order_relaxed) == steps;
  const bool is_late = steps % 2 == 1 ? is_same : engines_events_.has_events();
  if (const pid_t thread = control_thread_; is_late && thread != 0)
    prompt_core_of_control_thread(thread, ++prompts_);
}

}  // namespace landfall::net
