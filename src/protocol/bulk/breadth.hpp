#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bulk/trials.hpp"

namespace landfall::protocol {

/// How many peers it takes to fill the link.
///
/// Trials double or halve the number. Where each path carries a small part of the link, they take
/// too many steps, and are misled as peers come and go. So this also keeps the rate that the link
/// is hoped to carry. While peers wait and the rate falls far short of that, the number *leaps* to
/// what would make up the difference. A leap that gains nothing is undone, and lowers the hope to
/// the rate. See journal/a-fast-rank-among-slow-peers.md.
class Breadth {
 public:
  static constexpr std::uint64_t most = 128;

  /// A sample, and how things stood when its chunk arrived.
  struct Arrival {
    RateSample sample;
    std::uint64_t served_peers = 0;
    std::uint64_t available_peers = 0;      ///< Served or not.
    double estimated_bytes_per_second = 0;  ///< Of the link. It falls slowly.
    bool lacks_cores = false;  ///< Then a shortfall is more likely the threads' than the paths'.
    Time at{};
  };

  explicit Breadth(std::uint64_t first_count) : trials_(first_count) {}

  [[nodiscard]] std::uint64_t count() const { return trials_.count(); }
  /// Whether a leap has found that each path carries only a small part of the link.
  [[nodiscard]] bool is_wide() const { return has_leapt_ && count() >= 4; }
  [[nodiscard]] bool is_trying() const { return leap_ || trials_.is_trying(); }

  /// For each arrival, even while the rate grows. True if it is time to call `leap`.
  bool falls_short(const Arrival& arrival);
  void leap(const Arrival& arrival);
  /// For each arrival at a steady rate.
  void run_trials(const Arrival& arrival, std::uint64_t window_bytes);
  /// A peer has others to serve, so a shortfall may not be its path's. A leap on trial is undone.
  void note_contest();
  /// Demand has lapsed, so that the rates before and after cannot be compared.
  void abandon_trial(Time now);

 private:
  /// A change of the number, until its effect has been measured.
  struct Change {
    Time made_at{};
    double bytes_per_second_before = 0;
    RateMeter since{};

    /// False while the chunks of the peers before may still have been in flight.
    bool measure(const Arrival& arrival);
    [[nodiscard]] double gain() const { return since.bytes_per_second() / bytes_per_second_before; }
  };
  struct Leap : Change {
    std::uint64_t count_before = 0;
    double served_before = 0;
    double first_bytes_per_second = 0;  ///< Before the first of several leaps in a row.
  };

  [[nodiscard]] bool is_short(double bytes_per_second) const;
  [[nodiscard]] bool shows_slow_paths(const Arrival& arrival) const;
  [[nodiscard]] double served(const Arrival& arrival) const;
  void judge_leap(const Arrival& arrival);
  void end_narrowing(Time now);

  Trials trials_;
  double hoped_bytes_per_second_ = 1.2e9;  ///< At first, what a link of 10 Gbit/s carries.
  Time short_since_ = never;
  RateMeter shortfall_;  ///< Since then.
  std::optional<Leap> leap_;
  bool has_leapt_ = false;  ///< Since the number was last small.
  std::optional<Change> narrowing_;
  double last_bytes_per_second_ = 0;  ///< That the trials measured.
  Time stays_wide_until_{};
  std::uint64_t compared_peers_ = 0;  ///< Available, when the trials' rates were measured.
};

}  // namespace landfall::protocol
