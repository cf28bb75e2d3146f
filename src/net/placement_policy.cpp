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
/// The kernel needs a few ticks to move a worker away from a new home.
constexpr Duration settling_time = 20ms;
constexpr Duration longest_rest = 2s;

/// In cores. With less work than this, the threads need no free core.
constexpr double least_running = 0.02;
/// In cores. Records alone are no reason to take a worker.
constexpr double least_moving = 0.1;
/// How much of the rank's CPU time a borrowed core may spend idle. It is less while tasks wait.
constexpr double most_waste = 0.22;
constexpr double most_waste_under_backlog = 0.05;

double ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }

}  // namespace

void PlacementPolicy::handle_sample(const Sample& sample, Time now) {
  if (now <= sampled_at_) return;
  const Duration span = now - std::exchange(sampled_at_, now);
  const double weight = 1 - std::exp(-ratio(span, memory));
  running_ += weight * (ratio(sample.running, span) - running_);
  moving_ += weight * (ratio(sample.moving, span) - moving_);
  intruders_ += weight * (ratio(sample.longest_ready - sample.running, span) - intruders_);
  workers_fill_cores_ = sample.workers > 1 && sample.workers == cores_;
  if (sample.longest_waiting >= stall) stalled_at_ = now;

  if (wants_worker_ || !home_.empty()) return review_home(sample);
  wants_worker_ = now - stalled_at_ < memory && now >= rest_until_ &&
                  now - idle_cores_seen_at_ > 3 * survey_interval && is_worth_a_worker(sample, 1);
}

/// A loan outlasts a dip in the load, since ending it and beginning another costs a stall.
void PlacementPolicy::review_home(const Sample& sample) {
  if (wants_worker_ ? !is_worth_a_worker(sample, 2) : running_ < least_running) return give_up();
  const Duration stay = sampled_at_ - settled_at_;
  if (home_.empty() || stay < settling_time || intruders_ < 0.5) return;
  // Where other processes share the cores, no home lasts. So it is tried ever more rarely.
  last_rest_ = stay > 10 * settling_time ? 0s : std::min(2 * last_rest_ + memory, longest_rest);
  rest_until_ = sampled_at_ + last_rest_;
  give_up();
}

bool PlacementPolicy::is_worth_a_worker(const Sample& sample, double leniency) const {
  const double waste = (1 - leniency * running_) / static_cast<double>(cores_);
  return workers_fill_cores_ && leniency * moving_ >= least_moving &&
         waste <= (sample.backlog > 0 ? most_waste_under_backlog : most_waste);
}

bool PlacementPolicy::wants_survey() const {
  if (sampled_at_ - surveyed_at_ < survey_interval || sampled_at_ < rest_until_) return false;
  return !home_.empty() || (stalled_at_ > surveyed_at_ && running_ >= 2 * least_running);
}

void PlacementPolicy::handle_survey(const Cores& free_cores) {
  // After a longer time, the survey is mostly about the past.
  const bool is_recent =
      sampled_at_ - std::exchange(surveyed_at_, sampled_at_) < 3 * survey_interval;
  if (workers_fill_cores_) {
    // A free core is an idle worker's, which may want it back at any moment. One is the lent one.
    if (!is_recent || free_cores.size() < 2) return;
    idle_cores_seen_at_ = sampled_at_;
    give_up();
  } else if (free_cores.size() == cores_) {
    give_up();
  } else if (!free_cores.empty()) {
    settle(free_cores);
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

void PlacementPolicy::give_up() {
  home_.clear();
  wants_worker_ = false;
}

}  // namespace landfall::net
