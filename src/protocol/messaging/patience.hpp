#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides whether a record's confirmation may wait a moment, to ride on traffic coming back.
///
/// Sent alone, a confirmation costs as much as the record did. But an application that waits for it
/// would stall, as with Nagle's algorithm and delayed ACKs. Only the sender can tell, so it is
/// patient while its application keeps posting regardless. If posting stops and then resumes right
/// after a late confirmation, the application was waiting, and must keep going for longer next
/// time.
///
/// Posting threads share it. A race between them can only misjudge one record.
class Patience {
 public:
  static constexpr Duration longest_wait = 1ms;

  /// Returns whether this send can be patient.
  bool note_post(Time now) {
    const Duration pause = now - posted_at_.load(relaxed);
    if (pause > longest_pause / 8) posted_at_.store(now, relaxed);
    if (pause <= longest_pause) return now >= patient_from_.load(relaxed);

    const bool was_waiting = now - late_confirm_at_.load(relaxed) < reaction_time;
    const Duration proof = proof_.load(relaxed);
    proof_.store(std::clamp<Duration>(was_waiting ? 2 * proof : proof / 2, 1ms, 128ms), relaxed);
    patient_from_.store(now + proof_.load(relaxed), relaxed);
    return false;
  }

  void note_confirm(Time sent_at, Time now) {
    if (now - sent_at >= longest_wait) late_confirm_at_.store(now, relaxed);
  }

 private:
  static constexpr auto relaxed = std::memory_order_relaxed;
  static constexpr Duration longest_pause = 400us;
  static constexpr Duration reaction_time = 200us;

  alignas(64) std::atomic<Time> posted_at_{};
  std::atomic<Time> patient_from_{};
  std::atomic<Time> late_confirm_at_{};
  std::atomic<Duration> proof_{};
};

}  // namespace landfall::protocol
