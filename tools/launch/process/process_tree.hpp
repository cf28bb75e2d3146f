#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "bootstrap/notes.hpp"
#include "landfall/types.hpp"

// What /proc says of a rank's processes. That of another namespace says nothing.
namespace landfall::launch {

/// The process groups in these POSIX sessions.
std::set<pid_t> groups_in(const std::set<pid_t>& sessions);

/// False for one that has ended, even if nobody has reaped it.
bool is_running(pid_t process);

/// Tells a rank's parent whether a signal keeps it stopped, or is slow to end it.
///
/// That is so if the signal has stopped the parent's child, or a descendant that has or had a node.
/// A script that works may keep another child stopped, so that counts only while the script has no
/// other child, and does not run. Nor is a process stopped that gets to run between two looks.
class StopWatch {
 public:
  static constexpr std::chrono::milliseconds period{500};

  [[nodiscard]] bool is_due() const { return Clock::now() >= next_look_; }
  void look(pid_t child, const bootstrap::Notes& noted);
  /// As `Ranks::stop_of`.
  [[nodiscard]] std::optional<std::chrono::milliseconds> verdict() const { return verdict_; }
  /// As `Ranks::crash_of`.
  [[nodiscard]] int crash() const { return crash_; }

 private:
  Clock::time_point next_look_{};
  std::string last_stop_;
  std::optional<std::chrono::milliseconds> verdict_;
  int crash_ = 0;
};

}  // namespace landfall::launch
