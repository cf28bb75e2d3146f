#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bulk/rate_meter.hpp"

namespace landfall::protocol {

/// Finds by trial how many of something, such as senders or streams, it takes to fill a link.
///
/// Fewer are better, but nothing that can be measured shows whether more would move more. So now
/// and then the number is doubled or halved for a moment, and the change is kept if the rate bears
/// it out. Trials grow rarer for as long as they fail and the rate is steady.
class Trials {
 public:
  explicit Trials(std::uint64_t first_count) : settled_(first_count) {}

  [[nodiscard]] std::uint64_t count() const { return trial_.value_or(settled_); }
  [[nodiscard]] bool is_trying() const { return trial_.has_value(); }
  [[nodiscard]] bool is_trying_fewer() const { return is_trying() && !widening_; }
  /// Whether the last trial failed.
  [[nodiscard]] bool is_resting() const { return rests_ > 0; }

  /// Measures the rate over a few windows, and then calls `note_rate` and returns it.
  std::optional<double> note_sample(const RateSample& sample, std::uint64_t window_bytes,
                                    std::uint64_t most);
  /// Takes the rate achieved with `count()`, and picks the next number, up to `most`.
  void note_rate(double bytes_per_second, std::uint64_t most);
  /// Ends the trial under way as a failure.
  void give_up();
  /// The next trial is to be of fewer.
  void prefer_fewer() { widening_ = false; }
  /// Tries twice the number now, which must beat that rate.
  void try_more(double bytes_per_second);
  /// Whether a trial that fails is followed by a long rest, even if it is the first.
  void set_reluctant(bool is_reluctant) { is_reluctant_ = is_reluctant; }
  /// From now on the number is at least this.
  void set_fewest(std::uint64_t fewest);
  /// Demand has lapsed, so that the rates before and after cannot be compared.
  void abandon_trial() {
    trial_.reset();
    meter_ = {};
    skipped_bytes_ = 0;
  }

 private:
  std::uint64_t settled_;
  std::uint64_t fewest_ = 1;
  std::optional<std::uint64_t> trial_;
  double settled_bytes_per_second_ = 1;
  std::uint64_t skipped_bytes_ = 0;  ///< While the last change took effect.
  RateMeter meter_;
  unsigned rests_ = 0;
  unsigned rested_ = 0;
  bool widening_ = true;
  bool is_reluctant_ = false;
};

}  // namespace landfall::protocol
