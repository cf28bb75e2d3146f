#include "net/thread_usage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "os/affinity.hpp"

namespace landfall::net {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

void ThreadUsage::enrol(protocol::LoopIndex loop) {
  Member member{gettid()};
  member.timer.lap();  // A thread of the reserve may have served before.
  const std::lock_guard lock(mutex_);
  members_[loop] = std::move(member);
  enrolled_.notify_all();
}

void ThreadUsage::await_members() {
  std::unique_lock lock(mutex_);
  enrolled_.wait(lock, [this] {
    return is_stopped_ || std::ranges::all_of(std::span(members_).first(1 + movers_),
                                              &std::optional<Member>::has_value);
  });
}

void ThreadUsage::withdraw() {
  const std::lock_guard lock(mutex_);
  for (std::optional<Member>& member : members_) {
    if (member && member->id == gettid()) member.reset();
  }
}

void ThreadUsage::stop() {
  const std::lock_guard lock(mutex_);
  take_sample(os::ElapsedClock::now());
  is_stopped_ = true;
  for (std::optional<Member>& member : members_) member.reset();
  enrolled_.notify_all();
}

void ThreadUsage::update(Time now, Duration interval) {
  if (now - sampled_at_.load(std::memory_order_relaxed) < interval) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  sampled_at_ = now;
  take_sample(now);
  warn_of_long_waits(now);
}

void ThreadUsage::take_sample(Time now) {
  os::ThreadTimes all;
  os::ThreadTimes movers;
  Duration longest_ready{};
  for (protocol::LoopIndex loop = 0; loop < members_.size(); ++loop) {
    std::optional<Member>& member = members_[loop];
    if (!member) continue;
    const os::ThreadTimes lap = member->timer.lap();
    all += lap;
    if (loop != protocol::control_loop && loop <= movers_) movers += lap;
    longest_ready = std::max(longest_ready, lap.running + lap.waiting);
  }
  running_ = running_.load() + all.running;
  waiting_ = waiting_.load() + all.waiting;
  crowding_.note_movers(movers.running, now);
  // Waiting for each other does not count.
  stalled_for_ += std::max(longest_ready - all.running, Duration::zero());
}

void ThreadUsage::warn_of_long_waits(Time now) {
  constexpr Duration period = 10s;
  constexpr Duration between_warnings = 10min;
  if (now < watched_since_) stalled_for_ = {};
  if (now - watched_since_ < period) return;
  const Duration span = now - std::exchange(watched_since_, now);
  const auto percent = 100 * std::exchange(stalled_for_, {}) / span;
  if (percent < 25) return;
  watched_since_ += between_warnings;
  // A smaller rank would lose more by a reserved core than it gained.
  const bool is_large = os::allowed_cores(crowding_.control_thread()).size() >= 16;
  warn_(fmt::format(
      "the progress threads waited for a core during {}% of the last {} s, which delays messages. "
      "{}",
      percent, span / 1s,
      is_large
          ? "Start two workers fewer than the rank has cores, and set LANDFALL_RESERVED_CORES=2"
          : "Give the rank more cores, or start no more workers than it has"));
}

}  // namespace landfall::net
