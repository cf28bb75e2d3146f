#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides whether records that wait for their connection should overflow to the movers.
///
/// A cap on each flow and a link that is simply full look the same to one connection. On the latter
/// more flows gain nothing, and put a longer queue ahead of urgent records. So an overflow has to
/// beat the connection's own rate, or else it ends and is not tried again for a while.
class OverflowTrial {
 public:
  /// How things stand when a ping is answered.
  struct Answer {
    Time at;
    std::uint64_t confirmed_bytes;  ///< Of all sends to the peer so far.
    bool is_full;                   ///< The connection is the limit.
    bool stays_full;                ///< It has been for longer than a burst lasts.
    bool overflows;
  };

  /// Returns whether sends are to overflow from now on.
  bool review(const Answer& answer) {
    // A stream with gaps says nothing of what the path can carry.
    const bool has_paused = answer.at - std::exchange(answered_at_, answer.at) > span;
    if (has_paused || !(answer.overflows || (answer.is_full && was_full_))) begin_span(answer);
    was_full_ = answer.is_full;
    return answer.overflows ? !has_failed(answer) : begins(answer);
  }

  /// No overflow is under way. If the sends have run out or a tile has come before the verdict, the
  /// trial has failed only if it was slower than the connection.
  void note_end(Time now, std::uint64_t confirmed_bytes) {
    if (rate_to_beat_ == 0) return;
    rate_to_beat_ /= least_gain;
    if (!has_won(now, confirmed_bytes)) rest(now);
  }

 private:
  static constexpr Duration span = 50ms;
  /// The movers must first dial, and find out how many flows pay.
  static constexpr unsigned most_spans = 3;
  static constexpr double least_gain = 1.4;
  static constexpr Duration longest_rest = 64s;

  bool begins(const Answer& answer) {
    const double rate = rate_of_span(answer.at, answer.confirmed_bytes);
    // With no rate to beat, the trial would never end.
    if (!answer.stays_full || answer.at < rests_until_ || rate == 0) return false;
    rate_to_beat_ = least_gain * rate;
    spans_ = 0;
    begin_span(answer);
    return true;
  }

  bool has_failed(const Answer& answer) {
    if (rate_to_beat_ == 0 || answer.at - span_began_ < span) return false;
    if (has_won(answer.at, answer.confirmed_bytes)) return false;
    begin_span(answer);
    if (++spans_ < most_spans) return false;
    rest(answer.at);
    return true;
  }

  bool has_won(Time now, std::uint64_t confirmed_bytes) {
    if (rate_of_span(now, confirmed_bytes) < rate_to_beat_) return false;
    rate_to_beat_ = 0;
    rest_ = {};
    return true;
  }

  void rest(Time now) {
    rate_to_beat_ = 0;
    rest_ = std::clamp<Duration>(4 * rest_, longest_rest / 16, longest_rest);
    rests_until_ = now + rest_;
  }

  void begin_span(const Answer& answer) {
    span_began_ = answer.at;
    bytes_before_ = answer.confirmed_bytes;
  }

  [[nodiscard]] double rate_of_span(Time now, std::uint64_t confirmed_bytes) const {
    const std::chrono::duration<double> time = std::max<Duration>(now - span_began_, 1us);
    return static_cast<double>(confirmed_bytes - bytes_before_) / time.count();
  }

  Time answered_at_{};
  Time span_began_{};
  std::uint64_t bytes_before_ = 0;
  double rate_to_beat_ = 0;  ///< 0 once the trial has been judged.
  Time rests_until_{};
  Duration rest_{};
  unsigned spans_ = 0;
  bool was_full_ = false;
};

}  // namespace landfall::protocol
