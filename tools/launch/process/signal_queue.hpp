#pragma once

#include <chrono>
#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::launch {

/// One SIGTERM may come by several ways, as through `timeout`. Those within this time are the same.
inline constexpr std::chrono::seconds time_of_one_sigterm{1};

inline bool ends_a_job(int number) {
  return number == SIGHUP || number == SIGINT || number == SIGQUIT || number == SIGTERM;
}

/// The signals, other than those that end a job, with which Slurm can be told to warn one.
std::vector<int> slurms_warnings();
/// Those that a supervisor or an agent catches.
std::vector<int> signals_of_a_job(bool is_under_slurm);

/// Catches signals, on whichever thread they land, for as long as it lives. One at a time.
class SignalQueue {
 public:
  explicit SignalQueue(const std::vector<int>& signal_numbers);
  SignalQueue(const SignalQueue&) = delete;
  SignalQueue& operator=(const SignalQueue&) = delete;
  ~SignalQueue();

  /// The signals that have come, waiting for one until about `deadline` at the latest. It leaves
  /// out a SIGTERM that is the same as the last.
  std::vector<int> take(std::optional<Clock::time_point> deadline);
  /// It is readable while one waits.
  [[nodiscard]] int signal() const { return read_end_; }

 private:
  int read_end_;
  std::optional<Clock::time_point> sigterm_at_;
  std::map<int, struct sigaction> previous_;
};

}  // namespace landfall::launch
