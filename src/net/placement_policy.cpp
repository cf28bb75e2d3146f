#include "net/placement_policy.hpp"

#include <algorithm>
#include <cmath>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

/// The time constant of the averages: two scheduler ticks.
constexpr Duration memory = 8ms;
/// Threads that only queue behind each other wait less than this.
constexpr Duration stall = 1ms;
/// The kernel counts a core's time in steps of 10 ms.
constexpr Duration survey_interval = 40ms;
/// Time that workers lose between two backlogs is missing during the second.
constexpr Duration backlog_memory = 2s;
/// The kernel needs a few ticks to move a worker away from a new home.
constexpr Duration settling_time = 20ms;
constexpr Duration longest_rest = 2s;

/// In cores. With less work than this, the threads need no free core.
constexpr double least_running = 0.02;
/// In cores. Records alone are no reason to take a worker.
constexpr double least_moving = 0.1;
/// How much of the rank's CPU time a borrowed core may spend idle. It is less while tasks wait.
constexpr double most_waste = 0.22;
constexpr double most_waste_under_backlog = 0.02;
/// While tasks wait, even a loan that wastes nothing makes a small rank slower.
constexpr std::size_t fewest_cores_under_backlog = 12;

double ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }

}  // namespace

void PlacementPolicy::handle_sample(const Sample& sample, Time now) {
  if (now <= sampled_at_) return;
  const Duration span = now - std::exchange(sampled_at_, now);
  const double weight = 1 - std::exp(-ratio(span, memory));
  running_ += weight * (ratio(sample.running, span) - running_);
  moving_ += weight * (ratio(sample.moving, span) - moving_);
  intruders_ += weight * (ratio(sample.longest_ready - sample.running, span) - intruders_);
  // The kernel adds up other threads' time only at its ticks, so this needs a longer memory.
  tasks_ += (1 - std::exp(-ratio(span, 2 * memory))) *
            (ratio(sample.process - sample.running, span) - tasks_);
  workers_fill_cores_ = sample.workers > 1 && sample.workers == cores_;
  if (sample.longest_waiting >= stall) stalled_at_ = now;
  if (sample.backlog > 0) backlog_seen_at_ = now;

  if (wants_worker_ || !home_.empty()) return review_home();
  wants_worker_ = now - stalled_at_ < memory && now >= rest_until_ && is_worth_a_worker(1) &&
                  are_workers_busy(0.85);
}

/// A loan outlasts a dip in the load, since ending it and beginning another costs a stall.
void PlacementPolicy::review_home() {
  if (wants_worker_ ? !is_worth_a_worker(2) : running_ < least_running) return give_up();
  if (home_.empty()) return;
  // Idle workers leave cores to the movers. They may also be waiting for the lender's share of the
  // tasks, as in a program that runs one on each worker in lockstep.
  const bool is_needless = wants_worker_ && !are_workers_busy(0.7);
  const bool is_shared = sampled_at_ - settled_at_ >= settling_time && intruders_ > 0.5;
  if (is_needless || is_shared) back_off();
}

bool PlacementPolicy::is_worth_a_worker(double leniency) const {
  const bool has_backlog = sampled_at_ - backlog_seen_at_ < backlog_memory;
  if (has_backlog && cores_ < fewest_cores_under_backlog) return false;
  const double waste = (1 - running_) / static_cast<double>(cores_);
  return workers_fill_cores_ && leniency * moving_ >= least_moving &&
         waste <= leniency * (has_backlog ? most_waste_under_backlog : most_waste);
}

/// One core is left out: the lender's, or what the progress threads take from the workers.
bool PlacementPolicy::are_workers_busy(double share) const {
  return tasks_ >= share * static_cast<double>(cores_ - 1);
}

/// Where workers fill the cores, a free one is an idle worker's, which may soon want it back.
bool PlacementPolicy::wants_survey() const {
  if (workers_fill_cores_ || sampled_at_ < std::max(surveyed_at_ + survey_interval, rest_until_)) {
    return false;
  }
  return !home_.empty() || (stalled_at_ > surveyed_at_ && running_ >= 2 * least_running);
}

void PlacementPolicy::handle_survey(Cores free_cores) {
  surveyed_at_ = sampled_at_;
  if (free_cores.size() == cores_) {
    give_up();
  } else if (!free_cores.empty()) {
    settle(std::move(free_cores));
  }
}

void PlacementPolicy::handle_loan(unsigned core) { settle({core}); }

void PlacementPolicy::handle_lapse() {
  rest_until_ = sampled_at_ + longest_rest;
  give_up();
}

void PlacementPolicy::settle(Cores home) {
  if (home_.empty()) {
    settled_at_ = sampled_at_;
    intruders_ = 0;
  }
  home_ = std::move(home);
}

/// Where no home lasts, as when other processes share the cores, one is tried ever more rarely.
void PlacementPolicy::back_off() {
  const bool has_lasted = sampled_at_ - settled_at_ > 10 * settling_time;
  last_rest_ = has_lasted ? 0s : std::min(2 * last_rest_ + memory, longest_rest);
  rest_until_ = sampled_at_ + last_rest_;
  give_up();
}

void PlacementPolicy::give_up() {
  home_.clear();
  wants_worker_ = false;
}

}  // namespace landfall::net
