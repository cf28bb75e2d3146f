#pragma once

#include <map>
#include <string_view>

#include "protocol/base/config.hpp"
#include "protocol/base/stall_timer.hpp"
#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// Gives the Puller's StallTimers a clock and the engine's suspicions, and reports their verdicts.
class StallJudge {
 public:
  /// A stream that still moves bytes after this many ticks of work has mended any earlier fault.
  static constexpr unsigned ticks_to_prove_a_stream = 10;

  StallJudge(const Config& config, BulkHost& host)
      : config_(config), host_(host), ticked_at_(host.clock()) {}

  /// A clock that leaves out most of this process's own pauses.
  [[nodiscard]] Time now() const;
  [[nodiscard]] Time last_tick() const { return last_tick_; }
  void handle_tick();
  /// The peer's announcements have been held up until now. If its tiles fail as soon as they are
  /// pulled, they have been owed since then, and a trouble is still the same one.
  void note_held_up(Rank peer, Duration age, bool was_trouble);
  /// The sender hears of it too, once attempts keep failing. Its last chunk came at `served_at`.
  void note_fault(Rank peer, StallTimer& timer, const Fault& fault, Time served_at,
                  std::string_view why);
  /// For each tick in which `transfer` waits.
  void review(const Transfer& transfer, StallTimer& timer, Time owed_since, Time served_at,
              std::string_view last_fault);
  void set_suspected(Rank peer, bool is_suspected);
  [[nodiscard]] bool is_suspected(Rank peer) const { return suspects_.contains(peer); }

 private:
  struct Span {
    Time since;
    Time until;
    Time troubled_since;
  };

  /// Null unless one lasted until about `time`.
  [[nodiscard]] const Span* hold_up_before(Rank peer, Time time) const;

  const Config& config_;
  BulkHost& host_;
  Time ticked_at_;  ///< On the host's clock.
  Time last_tick_{};
  std::map<Rank, Span> held_up_;
  std::map<Rank, Time> suspects_;  ///< With when each fell silent.
};

}  // namespace landfall::protocol
