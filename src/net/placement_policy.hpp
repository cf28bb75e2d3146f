#pragma once

#include <cstddef>
#include <vector>

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Decides where a node's progress threads run. It has no clock and makes no system call.
///
/// A thread that wakes on a busy core often waits for the next scheduler tick. After such a stall,
/// the threads get a *home* without a worker: the cores that the program leaves free, or else the
/// core of one worker, which sleeps meanwhile. Without a home, the kernel places them.
class PlacementPolicy {
 public:
  using Cores = std::vector<unsigned>;

  /// What the progress threads did since the last sample, and how the ready queue stands.
  struct Sample {
    protocol::Duration running{};          ///< Of all threads together.
    protocol::Duration moving{};           ///< The movers' part of that.
    protocol::Duration longest_waiting{};  ///< The most that one thread waited for a core.
    protocol::Duration longest_ready{};    ///< The most that one thread ran or waited.
    protocol::Duration process{};          ///< The CPU time of the whole process.
    unsigned workers = 0;
    std::size_t backlog = 0;
  };

  PlacementPolicy(std::size_t cores, protocol::Time now) : cores_(cores), sampled_at_(now) {}

  void handle_sample(const Sample& sample, protocol::Time now);
  /// Whether `handle_survey` should follow the last sample.
  [[nodiscard]] bool wants_survey() const;
  /// Takes the cores that have had no worker since the last survey.
  void handle_survey(Cores free_cores);

  /// Whether a worker should lend its core, or go on doing so.
  [[nodiscard]] bool wants_worker() const { return wants_worker_; }
  void handle_loan(unsigned core);
  /// No other worker came to take over, so they may all be waiting for the one that sleeps.
  void handle_lapse();

  /// Empty if there is none.
  [[nodiscard]] const Cores& home() const { return home_; }

 private:
  void review_home();
  void settle(Cores home);
  void give_up();
  void back_off();
  [[nodiscard]] bool is_worth_a_worker(double leniency) const;
  [[nodiscard]] bool are_workers_busy(double share) const;

  const std::size_t cores_;
  protocol::Time sampled_at_;
  // Recent averages, in cores.
  double running_ = 0;
  double moving_ = 0;
  double tasks_ = 0;
  double intruders_ = 0;  ///< Other threads' use of the home while a progress thread was ready.

  Cores home_;
  bool wants_worker_ = false;
  bool workers_fill_cores_ = false;
  protocol::Time stalled_at_{};
  protocol::Time surveyed_at_{};
  protocol::Time settled_at_{};
  protocol::Time backlog_seen_at_{};
  protocol::Time rest_until_{};
  protocol::Duration last_rest_{};
};

}  // namespace landfall::net
