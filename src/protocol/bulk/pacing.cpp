#include "protocol/bulk/pacing.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {
namespace {

/// A cut must have had time to drain the queue before the next is made.
constexpr Duration step_time = 6ms;
/// The flows are sampled at different moments, so a rate takes several steps to measure.
constexpr unsigned fewest_steps = 4;
constexpr double weight_of_earlier_steps = 0.85;
/// A shorter queue may be the packets of several flows that left together.
constexpr double longest_harmless_queue_bytes = 128 << 10;

constexpr double cut = 0.975;
/// At the least growth, a cut is won back in about 35 steps and a doubling of the link in 65.
constexpr double least_growth = 1e-4;
constexpr double most_growth = 0.1;
constexpr double acceleration = 1.11;

// Parts of the best rate. Packets may wait for another reason, which no cut would cure.
constexpr double lowest_cut = 0.88;
constexpr double highest_cut = 1.05;
constexpr double highest_limit = 1.5;
/// With a queue and yet short of the limit for this long, the link has slowed.
constexpr unsigned steps_to_forget_best = 16;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void Pacing::note_sample(std::uint64_t bytes, Duration wait, Time now) {
  if (steps_ == 0) {
    steps_ = 1;
    bytes_ = seconds_ = 0;
    stepped_at_ = now;
    least_wait_ = wait;
    return;
  }
  bytes_ += static_cast<double>(bytes);
  least_wait_ = std::min(least_wait_, wait);
  if (now - stepped_at_ < step_time) return;

  seconds_ += seconds(now - std::exchange(stepped_at_, now));
  const double rate = bytes_ / seconds_;
  bytes_ *= weight_of_earlier_steps;
  seconds_ *= weight_of_earlier_steps;
  const double queued_bytes = rate * seconds(std::exchange(least_wait_, Duration::max()));
  if (steps_ < fewest_steps) {
    ++steps_;
    return;
  }
  const bool has_queued = queued_bytes > longest_harmless_queue_bytes;
  slow_steps_ = has_queued && rate < cut * limit_ ? slow_steps_ + 1 : 0;
  best_ = slow_steps_ >= steps_to_forget_best ? rate : std::max(best_, rate);
  step(has_queued);
}

void Pacing::step(bool has_queued) {
  if (has_queued) {
    // The first queue may come from a stall, so the growth slows only as further ones bear it out.
    if (!was_cut_) growth_ = std::max((limit_ > 0 ? growth_ : most_growth) / 16, least_growth);
    limit_ = std::clamp(limit_ > 0 ? cut * limit_ : highest_cut * best_, lowest_cut * best_,
                        highest_cut * best_);
  } else if (limit_ > 0) {
    growth_ = std::min(acceleration * growth_, most_growth);
    limit_ *= 1 + growth_;
    if (limit_ > highest_limit * best_) limit_ = 0;
  }
  was_cut_ = has_queued;
}

}  // namespace landfall::protocol
