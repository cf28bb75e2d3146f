#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/base/config.hpp"
#include "protocol/base/stall_timer.hpp"

namespace landfall::protocol {

/// Decides when a session's frames no longer get through.
///
/// It adds to `StallTimer` what keeps one fault from hiding another. A pause of the peer shows no
/// faults, and when it ends the peer acknowledges what had reached it before.
class StreamStall {
 public:
  /// Nothing is owed, or the wait is for the other application.
  void clear() {
    owed_since_ = never;
    trouble_.reset();
  }
  /// Nothing is being tried. The faults so far still count, but only together with a new one.
  void rest() {
    if (trouble_) trouble_->has_rested = true;
  }
  void note_owed(Time now) { owed_since_ = std::min(owed_since_, now); }
  void note_progress(Time now);
  /// A new connection has said where the stream stands, and so whether the old one lost a message.
  void note_sync(bool has_lost_a_message) {
    if (!trouble_) return;
    trouble_->has_synced = true;
    trouble_->awaits_arrival = has_lost_a_message;
  }
  /// It has, and no message has arrived since.
  [[nodiscard]] bool awaits_arrival() const { return trouble_ && trouble_->awaits_arrival; }
  void note_arrival() {
    if (trouble_) trouble_->awaits_arrival = false;
  }
  /// The peer's bytes keep coming, and its answer may be behind them. That wait is no trouble.
  void note_flow(Time heard_at, const Config& config);
  void note_fault(const Fault& fault, std::string_view why, Time now, const Config& config);
  void note_step(Time now, Duration took, const Config& config) {
    if (trouble_) trouble_->timer.note_step(now, took, config);
  }
  void note_trial(Time now, Duration round_trip, bool has_reached_peer, const Config& config) {
    if (trouble_) trouble_->timer.note_trial(now, round_trip, has_reached_peer, config);
  }
  void note_unanswered(const Fault& overdue) {
    if (trouble_) trouble_->timer.note_unanswered(overdue);
  }
  /// The connection leaves bytes unanswered. That becomes a fault if another takes its place.
  void set_overdue(std::optional<Fault> fault);
  /// Its last round trip began at `asked_at`. It has overtaken only what was waiting before its
  /// first.
  void note_new_connection(Time asked_at, Duration round_trip, Time now, const Config& config);
  /// For each tick with something owed. Returns whether the peer is to be given up.
  bool review(Time now, Time silent_since, const Config& config);
  [[nodiscard]] bool outlasts_the_default(Time now, const Config& config) const {
    return timer().outlasts_the_default(now, config);
  }
  /// After each `review`, with its result: whether any operation involves the peer.
  void note_awaited(bool is_awaited, bool is_due, Time now);
  /// Whether one has done so throughout the trouble, or for as long as a verdict takes.
  [[nodiscard]] bool is_long_awaited(Time now, const Config& config) const {
    return trouble_ && trouble_->unawaited_at <= now - 75 * config.tick();
  }
  /// The peer was due to be given up, and is kept since nothing involves it.
  [[nodiscard]] bool was_tolerated() const { return trouble_ && trouble_->was_tolerated; }

  [[nodiscard]] Duration patience(const Config& config) const {
    return trouble_ && trouble_->was_lasting ? config.retry_after() : timer().patience(config);
  }
  [[nodiscard]] bool has_faults() const { return timer().faults() > 0; }
  [[nodiscard]] bool is_idle() const { return owed_since_ == never && !trouble_; }
  [[nodiscard]] Time owed_since() const { return owed_since_; }
  [[nodiscard]] Time started_at() const { return timer().started_at(); }
  [[nodiscard]] Time last_fault_at() const { return timer().last_fault_at(); }
  [[nodiscard]] std::string describe(Time now) const;

 private:
  struct Trouble {
    StallTimer timer;
    Time progress_at = never;  ///< The one that has not yet stopped the timer.
    bool was_lasting = false;  ///< Before that. One more fault is then enough.
    bool has_synced = false;
    bool awaits_arrival = false;
    Time flowed_at{};
    std::optional<Fault> overdue;
    std::string last_fault{"it does not answer"};
    Time unawaited_at = Time::min();
    bool was_tolerated = false;
    bool has_rested = false;
  };

  Trouble& trouble() { return *(trouble_ ? trouble_ : trouble_ = std::make_unique<Trouble>()); }
  [[nodiscard]] StallTimer timer() const { return trouble_ ? trouble_->timer : StallTimer(); }

  Time owed_since_ = never;
  std::unique_ptr<Trouble> trouble_;  ///< Only while the timer runs, so most peers have none.
};

}  // namespace landfall::protocol
