#include "protocol/bulk/pacing.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {
namespace {

constexpr Duration step_time = 2ms;
/// The flows are sampled at different moments, so a rate takes several steps to measure.
constexpr unsigned steps_for_a_rough_rate = 4;
constexpr unsigned steps_for_a_close_rate = 12;
constexpr double weight_of_earlier_steps = 0.92;
/// A shorter queue may be the packets of several flows that left together.
constexpr double longest_harmless_queue_bytes = 128 << 10;

/// The part of the limit that applies while a queue stands.
constexpr double draining_part = 0.93;
constexpr double cut = 0.975;
constexpr unsigned steps_between_cuts = 4;
/// A queue that comes with less than this part of the limit was made by a stall, or by far too high
/// a limit. Neither says where the link's rate is.
constexpr double telling_part = 0.93;

/// On a steady link a cut is won back in about 150 steps, and a doubling of the link in 270.
constexpr double least_growth = 5e-6;
constexpr double searching_growth = 0.003;
constexpr double most_growth = 0.03;
constexpr double acceleration = 1.03;
constexpr double slowing = 64;

// Parts of the best rate. Packets may wait for another reason, which no cut would cure.
constexpr double lowest_cut = 0.93;
constexpr double highest_cut = 1.04;
constexpr double highest_limit = 1.5;
/// With a queue and yet short of the limit for this long, the link has slowed.
constexpr unsigned steps_to_forget_best = 48;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

double Pacing::bytes_per_second() const { return (queued_steps_ > 0 ? draining_part : 1) * limit_; }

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
  steps_ = std::min(steps_ + 1, steps_for_a_close_rate);
  if (steps_ <= steps_for_a_rough_rate) return;

  const bool has_queued = queued_bytes > longest_harmless_queue_bytes;
  slow_steps_ = has_queued && rate < cut * bytes_per_second() ? slow_steps_ + 1 : 0;
  if (steps_ == steps_for_a_close_rate)
    best_ = slow_steps_ >= steps_to_forget_best ? rate : std::max(best_, rate);
  has_queued ? hold_back(rate) : grow(rate);
}

void Pacing::note_pause() {
  steps_ = 0;
  if (best_ == 0) *this = {};  // A limit from a rough rate ends with its burst.
}

void Pacing::hold_back(double rate) {
  const double best = std::max(best_, rate);
  if (limit_ == 0) {
    limit_ = cut * best;
    growth_ = searching_growth;
  } else if (queued_steps_ % steps_between_cuts == 0 && rate >= telling_part * bytes_per_second()) {
    limit_ *= cut;
    if (queued_steps_ == 0) growth_ /= slowing;
  }
  ++queued_steps_;
  growth_ = std::clamp(growth_, least_growth, searching_growth);
  limit_ = std::clamp(limit_, lowest_cut * best, highest_cut * best);
}

void Pacing::grow(double rate) {
  queued_steps_ = 0;
  growth_ = std::min(acceleration * growth_, most_growth);
  limit_ *= 1 + growth_;
  if (limit_ > highest_limit * std::max(best_, rate)) limit_ = 0;
}

}  // namespace landfall::protocol
