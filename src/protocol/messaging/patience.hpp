#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides whether a record's confirmation may wait a moment, to ride on traffic coming back.
///
/// Sent alone, a confirmation costs as much as the record did. But an application that waits for it
/// would stall, as with Nagle's algorithm and delayed ACKs. Only the sender can tell, so it is
/// patient while its application keeps posting regardless, or posts only in reaction to messages.
/// Two things show that it is waiting after all:
///
/// - Posting stops, and resumes right after a confirmation that waited in vain for its ride. Then
///   the application must keep going for longer next time.
/// - Posts follow the last outstanding confirmation, rather than a message. One that gets a ride
///   arrives with a message and hides this, so now and then a send is prompt as a test.
///
/// Posting threads share it. A race between them can only misjudge one record.
class Patience {
 public:
  static constexpr Duration longest_wait = 1ms;

  /// Returns whether this send can be patient.
  bool note_post(Time now) {
    const Event cause = latest_.load(relaxed);
    if (cause != Event::none) weigh(cause);
    return keeps_posting(now) && doubts_.load(relaxed) == 0;
  }

  /// `is_last` says that no other send is unconfirmed.
  void note_confirm(bool is_last) {
    if (is_last) latest_.store(Event::last_confirm, relaxed);
  }
  void note_delayed_confirm(Time sent_at, Time now) {
    if (now - sent_at >= longest_wait) late_confirm_at_.store(now, relaxed);
  }
  /// A message has found its receive waiting.
  void note_arrival(Time now) {
    // A store takes the line from every poster's cache, so one stands for all of a turn.
    if (now <= arrived_at_.load(relaxed) && latest_.load(relaxed) != Event::last_confirm) return;
    arrived_at_.store(now, relaxed);
    latest_.store(Event::arrival, relaxed);
  }

 private:
  enum class Event : std::uint8_t { none, arrival, last_confirm };

  static constexpr auto relaxed = std::memory_order_relaxed;
  static constexpr Duration longest_pause = 400us;
  static constexpr Duration reaction_time = 200us;
  static constexpr unsigned enough_reactions = 32;
  static constexpr int most_doubts = 16;
  static constexpr unsigned events_between_tests = 32;

  /// Of two ranks in lockstep, the one that is ahead sees a message last. So that counts for less.
  void weigh(Event cause) {
    latest_.store(Event::none, relaxed);
    const int doubts = doubts_.load(relaxed) + (cause == Event::last_confirm ? 2 : -1);
    const bool is_test = events_.fetch_add(1, relaxed) % events_between_tests == 0;
    doubts_.store(std::clamp(doubts, is_test ? 1 : 0, most_doubts), relaxed);
  }

  [[nodiscard]] bool only_reacts() const { return reactions_.load(relaxed) >= enough_reactions; }

  /// A worker that wakes late makes one reaction in a hundred slow, and that is no wait for a send.
  void count_reaction(Duration since_arrival, bool was_waiting) {
    const unsigned before = reactions_.load(relaxed);
    unsigned after = std::min(before + 1, 2 * enough_reactions);
    if (since_arrival >= reaction_time) {
      const bool may_have_waited = was_waiting || since_arrival >= longest_wait;
      after = may_have_waited ? 0 : before - std::min(before, enough_reactions / 4);
    }
    reactions_.store(after, relaxed);
  }

  bool keeps_posting(Time now) {
    const Duration pause = now - posted_at_.load(relaxed);
    if (pause > longest_pause / 8) posted_at_.store(now, relaxed);
    if (pause <= longest_pause) return only_reacts() || now >= patient_from_.load(relaxed);

    const bool was_waiting = now - late_confirm_at_.load(relaxed) < reaction_time;
    count_reaction(now - arrived_at_.load(relaxed), was_waiting);
    const Duration proof = proof_.load(relaxed);
    proof_.store(std::clamp<Duration>(was_waiting ? 2 * proof : proof / 2, 1ms, 128ms), relaxed);
    patient_from_.store(now + proof_.load(relaxed), relaxed);
    return only_reacts();
  }

  alignas(64) std::atomic<Time> posted_at_{};
  std::atomic<Time> patient_from_{};
  std::atomic<Time> late_confirm_at_{};
  std::atomic<Time> arrived_at_{};
  std::atomic<Duration> proof_{};
  std::atomic<unsigned> reactions_{0};
  std::atomic<int> doubts_{0};
  std::atomic<unsigned> events_{0};
  std::atomic<Event> latest_{Event::none};
};

}  // namespace landfall::protocol
