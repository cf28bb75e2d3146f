#pragma once

#include <map>
#include <memory>

#include "membership/arbiter.hpp"
#include "membership/log.hpp"
#include "wire/handshake.hpp"

namespace landfall::membership {

/// All that a keeper does with the calls that it gets, without the sockets and the clock.
class Desk {
 public:
  /// `identity` is new for each keeper. A view waits for up to `replacement_time` for a retired
  /// rank's next process. Calls throw what the storage throws.
  Desk(std::shared_ptr<Storage> storage, std::uint64_t identity,
       Clock::duration replacement_time = {});

  wire::Letter answer(const wire::Greeting& greeting, Clock::time_point now);
  /// A call that `answer` has accepted, with its report.
  void take(const wire::Letter& call, Clock::time_point now);
  /// The process has certainly ended.
  void note_crash(const wire::Member& process);
  /// Catches up with the log, and makes the entries that are due.
  void decide(Clock::time_point now);

  /// Says how far the log has come. That is at least as far as any answer has gone.
  [[nodiscard]] wire::Letter notice() const;
  [[nodiscard]] const Log& log() const { return log_; }

 private:
  /// Null unless the caller's copy of the log is a beginning of this one, which has its job.
  Arbiter* arbiter_for(const wire::Greeting& greeting, Clock::time_point now);
  void restore(const wire::Letter& call, Clock::time_point now);
  [[nodiscard]] bool is_catching_up(Clock::time_point now) const;

  Log log_;
  std::uint64_t identity_;
  Clock::duration replacement_time_;
  std::size_t inherited_jobs_;  ///< They were founded before this keeper began.
  Clock::time_point catching_up_until_{};
  Clock::time_point has_spares_until_{};
  std::map<wire::Run, Arbiter> arbiters_;
};

}  // namespace landfall::membership
