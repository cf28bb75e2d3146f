#include "tests/cluster/turn_meter.hpp"

#include <ctime>

namespace landfall::test {
namespace {

std::chrono::nanoseconds thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Set on the control thread by the first mark that completes.
thread_local bool is_measured = false;

}  // namespace

void TurnMeter::push(Batch batch) noexcept {
  if (is_measured) longest_ = std::max(longest_, thread_cpu_time() - turn_began_);
  batch.run_all();
  if (is_measured) turn_began_ = thread_cpu_time();
}

void TurnMeter::start(const Channel& channel) {
  channel_ = channel;
  longest_ = {};
  is_wanted_ = true;
  keep_marking();
  is_marking_.wait(false);
}

void TurnMeter::mark_turn(const Channel& channel) {
  channel.receive(max_ranks, 0, {}, [](const Completion&) {});
}

void TurnMeter::keep_marking() {
  channel_->receive(max_ranks, 0, {}, [this](const Completion&) {
    is_measured = is_wanted_;
    if (is_measured) keep_marking();
    is_marking_ = is_measured;
    is_marking_.notify_all();
  });
}

TurnMeter::Milliseconds TurnMeter::stop() {
  is_wanted_ = false;
  is_marking_.wait(true);
  return longest_;
}

}  // namespace landfall::test
