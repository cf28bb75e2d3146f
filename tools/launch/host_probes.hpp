#pragma once

#include <map>
#include <memory>
#include <vector>

#include "landfall/types.hpp"
#include "launch/guardian.hpp"

namespace landfall::launch {

/// Asks silent hosts over new connections. After an outage, TCP may take
/// as long again to send anything on the old ones.
class HostProbes {
 public:
  explicit HostProbes(const Guardian& guardian) : guardian_(guardian) {}

  /// `command` runs `keeper::probe` on the host. Call this about once a second until it is true.
  /// Only an answer that was seen after `since` counts.
  bool has_answered(const Command& command, Clock::time_point since);

 private:
  struct Probe {
    std::filesystem::path answer;
    std::vector<std::unique_ptr<Process>> attempts{};  ///< Oldest first.
    Clock::time_point began_at{};
    Clock::time_point answered_at{};
  };

  const Guardian& guardian_;
  std::map<Command, Probe> probes_;
  /// One that has connected may have come to carry other connections.
  std::vector<std::unique_ptr<Process>> lingering_;
};

}  // namespace landfall::launch
