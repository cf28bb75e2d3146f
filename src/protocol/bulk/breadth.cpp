#include "protocol/bulk/breadth.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace landfall::protocol {
namespace {

/// A smaller shortfall may be noise, and is left to the trials.
constexpr double short_part = 0.7;
/// Of the hope, for each path. Where threads wait for cores, it is halved and must last.
constexpr double slow_part = 0.3;
constexpr Duration longest_wait_for_cores = 20ms;
/// The effect of serving only a few more could not be told from noise.
constexpr double least_step = 1.25;
/// For a leap that serves twice as many or more. Of a smaller one, less is asked.
constexpr double least_gain_of_a_leap = 1.25;
/// A path's first bytes pass a shaper at once, so the first rates are too high.
constexpr double margin = 1.25;
/// A rate that was only beginning to grow does not gain this much.
constexpr double gain_of_slow_paths = 4;

// Among slow paths, a trial of fewer leaves half of the link idle. So it waits for this many
// chunks' times after such a gain, and for this many times the link time that the last one lost.
constexpr double rest_after_leap = 100;
constexpr double rest_after_narrowing = 60;

/// A shaper passes the first bytes of a path at any speed, so those prove nothing.
bool may_be_a_burst(const RateSample& sample) {
  return sample.arrived_bytes < (256 << 10) && sample.elapsed < 1ms;
}

Duration rest_for(double times, Duration time) {
  return std::min<Duration>(std::chrono::duration_cast<Duration>(times * time), 3s);
}

}  // namespace

bool Breadth::Change::measure(const Arrival& arrival) {
  if (arrival.at - 2 * arrival.sample.elapsed < made_at) return false;
  since.add(arrival.sample);
  return true;
}

bool Breadth::is_short(double bytes_per_second) const {
  return bytes_per_second < short_part * hoped_bytes_per_second_;
}

/// More peers at once would also hide the pauses of late threads, but cost those more CPU.
bool Breadth::shows_slow_paths(const Arrival& arrival) const {
  const double rate = arrival.sample.bytes_per_second();
  const double part = arrival.lacks_cores ? slow_part / 2 : slow_part;
  const std::uint64_t paths = count() + (arrival.served_peers > count() + 1 ? 1 : 0);
  return is_short(rate) && rate < part * hoped_bytes_per_second_ * static_cast<double>(paths);
}

double Breadth::served(const Arrival& arrival) const {
  return static_cast<double>(std::max(arrival.served_peers, count()));
}

bool Breadth::falls_short(const Arrival& arrival) {
  // Its own measurement would last as long as a few windows take, at a fraction of their rate.
  if (narrowing_ && narrowing_->measure(arrival) && is_wide() &&
      narrowing_->since.bytes() >= arrival.sample.arrived_bytes &&
      narrowing_->gain() < short_part) {
    trials_.give_up();
    end_narrowing(arrival.at);
    return false;
  }
  if (may_be_a_burst(arrival.sample)) return false;
  if (narrowing_ || !shows_slow_paths(arrival) ||
      static_cast<double>(arrival.available_peers) < least_step * served(arrival)) {
    short_since_ = never;
    return false;
  }
  if (short_since_ == never) {
    short_since_ = arrival.at;
    shortfall_ = {};
  }
  shortfall_.add(arrival.sample);
  // A thread that was late holds up the chunks in flight, but not those that are issued afterwards.
  if (arrival.at - arrival.sample.elapsed < short_since_) return false;
  if (arrival.lacks_cores && !is_wide() && arrival.at - short_since_ < longest_wait_for_cores)
    return false;
  short_since_ = never;
  return !leap_ ||
         shortfall_.bytes_per_second() > least_gain_of_a_leap * leap_->bytes_per_second_before;
}

void Breadth::leap(const Arrival& arrival) {
  const double rate = std::max(shortfall_.bytes_per_second(), arrival.sample.bytes_per_second());
  const double served_before = served(arrival);
  const auto needed =
      static_cast<std::uint64_t>(margin * served_before * hoped_bytes_per_second_ / rate);
  trials_.abandon_trial();
  leap_ = Leap{
      {arrival.at, rate}, count(), served_before, leap_ ? leap_->first_bytes_per_second : rate};
  has_leapt_ = true;
  trials_ = Trials(std::bit_ceil(std::min(needed + 1, arrival.available_peers)));
}

void Breadth::judge_leap(const Arrival& arrival) {
  const Leap leap = *std::exchange(leap_, std::nullopt);
  const double rate = leap.since.bytes_per_second();
  const double step = static_cast<double>(arrival.served_peers) / leap.served_before;
  if (!arrival.lacks_cores && is_short(rate) &&
      rate > gain_of_slow_paths * leap.first_bytes_per_second)
    stays_wide_until_ = arrival.at + rest_for(rest_after_leap, arrival.sample.elapsed);
  if (step >= least_step && 2 * rate > arrival.estimated_bytes_per_second &&
      leap.gain() < 1 + (least_gain_of_a_leap - 1) * std::min(step - 1, 1.0)) {
    hoped_bytes_per_second_ = std::max(rate, leap.bytes_per_second_before);
    trials_ = Trials(leap.count_before);
  } else if (leap.gain() < std::max(step / 2, least_gain_of_a_leap)) {
    trials_.prefer_fewer();
  }
}

void Breadth::run_trials(const Arrival& arrival, std::uint64_t window_bytes) {
  const RateSample& sample = arrival.sample;
  if (leap_) {
    if (leap_->measure(arrival) && leap_->since.bytes() >= window_bytes) judge_leap(arrival);
    return;
  }
  if (!trials_.is_trying()) has_leapt_ = is_wide();
  // Each slow peer adds its own rate, so only rates with about the same peers can be compared.
  const auto [fewer, more] = std::minmax(arrival.available_peers, compared_peers_);
  if (4 * fewer < 3 * more) {
    compared_peers_ = arrival.available_peers;
    if (is_wide() && is_short(sample.bytes_per_second())) abandon_trial(arrival.at);
  }
  const std::uint64_t tried = count();
  const std::optional<double> rate =
      trials_.note_sample(sample, window_bytes, arrival.available_peers);
  if (!rate) return;
  hoped_bytes_per_second_ = std::max(hoped_bytes_per_second_, *rate);
  if (std::exchange(last_bytes_per_second_, *rate) < short_part * *rate && !is_short(*rate))
    stays_wide_until_ = {};  // The paths have changed.
  if (count() > tried) end_narrowing(arrival.at);
  narrowing_.reset();
  if (!trials_.is_trying_fewer()) return;
  if (arrival.at < stays_wide_until_) return trials_.give_up();
  narrowing_ = Change{arrival.at, *rate};
}

void Breadth::note_contest() {
  short_since_ = never;
  if (const auto leap = std::exchange(leap_, std::nullopt)) trials_ = Trials(leap->count_before);
}

void Breadth::abandon_trial(Time now) {
  trials_.abandon_trial();
  end_narrowing(now);
}

void Breadth::end_narrowing(Time now) {
  const std::optional<Change> narrowing = std::exchange(narrowing_, std::nullopt);
  if (!narrowing || !is_wide()) return;
  const double lost_part = narrowing->since.bytes() == 0 ? 0 : std::max(1 - narrowing->gain(), 0.0);
  stays_wide_until_ = now + rest_for(rest_after_narrowing * lost_part, now - narrowing->made_at);
}

}  // namespace landfall::protocol
