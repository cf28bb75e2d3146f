#pragma once

#include <map>
#include <string>
#include <vector>

#include "chaos/record/history.hpp"

namespace landfall::chaos {

/// The violations of one rule.
struct Breach {
  std::uint64_t count = 0;
  std::multimap<Micros, std::string> earliest{};  ///< The first few, in words.

  void add(Micros at_us, std::string account);
};

struct Verdict {
  std::uint64_t operations = 0;
  std::uint64_t faults = 0;
  Micros slowest_error_us = 0;
  std::string slowest_error{};
  Micros slowest_turn_us = 0;  ///< The longest that a worker took for one pass through its queue.
  std::uint64_t unjudged_waits = 0;  ///< They were too long, but a late worker accounts for that.
  std::map<std::string, Breach> breaches{};  ///< By the rule's name.

  [[nodiscard]] std::uint64_t violations() const;
};

/// What the checker must know of the machines.
struct Leeway {
  /// How far apart the clocks of two processes, or of a process and the list of faults, may be.
  /// Processes of one host read the same clock, but each pairs it with the wall clock for itself.
  Micros clock_error_us = millisecond;
  /// Slow is not dead: tiles get the time that they need at this rate. 0: they need none.
  std::uint64_t slowest_bytes_per_second = 0;
};

/// Holds a history against the promises.
Verdict judge(const History& history, Leeway leeway);

}  // namespace landfall::chaos
