#pragma once

#include <cstddef>
#include <functional>
#include <list>

#include "bootstrap/call.hpp"

namespace landfall::bootstrap {

/// Places and answers short calls on the calling thread, within the descriptor limit. Handlers
/// run inside `wait`.
class Switchboard {
 public:
  explicit Switchboard(const wire::Secret& secret);

  /// From now on, `answerer` answers each member that calls. `on_letter` then gets its letter,
  /// with the report if the answer was `accepted`.
  void serve(const os::Descriptor& listener, Answerer answerer, CallHandler on_letter);

  /// The timeout starts when the call gets its turn.
  void call(const Endpoints& endpoints, Letter letter, Clock::duration timeout,
            CallHandler handler);
  [[nodiscard]] bool has_calls() const { return !calls_.empty() || !queued_.empty(); }
  /// Drops every outgoing call, without running its handler.
  void abandon_calls();

  /// Returns when something has happened, or at `deadline`.
  void wait(Clock::time_point deadline);
  /// Carries on for all of `duration`.
  void wait_for(Clock::duration duration);
  void finish_calls();
  /// Takes no more connections, and gives those in mid-handshake a moment to get their answer.
  void stop_serving();

 private:
  bool update_calls();
  void update_visitors();
  void accept_visitors();
  [[nodiscard]] Clock::time_point next_accept() const;

  wire::Secret secret_;
  std::size_t most_lines_;  // Of outgoing calls.
  std::size_t most_visitors_;
  std::list<Call> queued_;
  std::list<Call> calls_;

  int listener_ = -1;
  Answerer answerer_;
  CallHandler on_letter_;
  std::list<Line> visitors_;  // Oldest first.
  Clock::time_point accept_paused_until_{};
};

}  // namespace landfall::bootstrap
