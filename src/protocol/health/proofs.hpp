#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/base/host.hpp"
#include "wire/health.hpp"

namespace landfall::protocol {

/// The newest proof that each rank was running, as heartbeats carry it: rounded down to
/// `wire::age_unit`, and forgotten after two minutes. Each has a label, which says how it came.
///
/// A rank goes through all of them dozens of times a second, so they are small and merged in lanes.
class Proofs {
 public:
  using Label = std::uint16_t;
  /// Spans of ages, and the ranks that they begin at, are multiples of this.
  static constexpr Rank lanes = 8;
  static constexpr Rank padded(Rank count) { return (count + lanes - 1) / lanes * lanes; }

  explicit Proofs(Rank size) : size_(size), ages_(padded(size), none), labels_(padded(size)) {}

  /// `Time{}` if there is none.
  [[nodiscard]] Time of(Rank rank) const {
    return ages_[rank] == none ? Time{} : Time{(base_ - ages_[rank]) * wire::age_unit};
  }
  [[nodiscard]] Label label_of(Rank rank) const { return labels_[rank]; }
  void forget(Rank rank) { ages_[rank] = none; }
  void set_all(Time at);

  /// Keeps those that are newer, and labels them. The ages are as of `dated`.
  void merge(Rank first, std::span<const wire::Age> ages, Time dated, Label label);
  /// The same, from a table whose clock is so far `ahead` of this one's.
  void merge(const Proofs& other, Duration ahead, Label label);
  /// Adds them to the other bits of `ages`. They round up, so that a proof which goes round in a
  /// circle only ever gets older.
  void write(Rank first, std::span<wire::Age> ages, Time now) const;
  /// In rising order.
  [[nodiscard]] std::vector<Rank> ranks_with_none_after(Time time) const;

 private:
  static constexpr std::int16_t none = wire::no_proof;

  void move_base(std::int64_t to);
  void merge(Rank first, std::span<const std::byte> ages, std::int16_t mask, std::int64_t dated,
             Label label);

  Rank size_;
  std::int64_t base_ = 0;           ///< In units. It moves only every few seconds.
  std::vector<std::int16_t> ages_;  ///< As of `base_`, so the newest are negative.
  std::vector<Label> labels_;
};

}  // namespace landfall::protocol
