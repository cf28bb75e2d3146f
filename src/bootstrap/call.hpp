#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <list>

#include "bootstrap/address.hpp"
#include "bootstrap/line.hpp"

namespace landfall::bootstrap {

using CallHandler = std::function<void(Outcome&)>;

/// One letter to one rank, at whichever of its addresses answers first.
///
/// Each address gets a head start on the next, so a dead end costs little and the preferred
/// network still wins.
class Call {
 public:
  Call(const Endpoints& endpoints, Letter letter, Clock::duration timeout, CallHandler handler);

  /// Takes in the lines that have ended, and dials what is due. True once the call is over.
  bool update(const wire::Secret& secret, Clock::time_point now);
  [[nodiscard]] Clock::time_point next_update() const;
  void report() { handler_(outcome_); }

  std::list<Line>& lines() { return lines_; }
  /// The most lines that it may yet have open at once.
  [[nodiscard]] std::size_t share_of_lines() const { return lines_.size() + untried_.size(); }

 private:
  void take(Line& line, Clock::time_point now);
  void record(Outcome outcome);
  void dial(const wire::Secret& secret);

  std::deque<wire::Endpoint> untried_;
  Letter letter_;
  Clock::duration timeout_;
  CallHandler handler_;
  std::list<Line> lines_;
  Clock::time_point deadline_{};
  Clock::time_point next_dial_{};
  bool is_backing_off_ = false;
  unsigned hang_ups_ = 0;
  Outcome outcome_;
};

}  // namespace landfall::bootstrap
