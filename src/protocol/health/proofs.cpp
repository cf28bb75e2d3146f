#include "protocol/health/proofs.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace landfall::protocol {
namespace {

using Lanes [[gnu::vector_size(Proofs::lanes * sizeof(wire::Age))]] = std::int16_t;

constexpr std::int16_t oldest = wire::no_proof;
/// In units, how far a proof may be ahead of the base.
constexpr std::int16_t longest_lead = 1024;

Lanes load(const void* from) {
  Lanes lanes;
  std::memcpy(&lanes, from, sizeof lanes);
  return lanes;
}

void store(void* to, Lanes lanes) { std::memcpy(to, &lanes, sizeof lanes); }

Lanes all(std::int64_t value) { return Lanes{} + static_cast<std::int16_t>(value); }

std::int64_t units_of(Time time) { return time.time_since_epoch() / wire::age_unit; }

/// Adds to ages, up to the oldest, which stays as it is.
class Ageing {
 public:
  explicit Ageing(std::int64_t units)
      : step_(all(std::clamp<std::int64_t>(units, -oldest, oldest))),
        // A step that the lanes cannot hold leaves no proof.
        limit_(all(units >= oldest ? -oldest : oldest - std::max<std::int64_t>(units, 0))) {}

  Lanes operator()(Lanes ages) const {
    const Lanes lasts = ages < limit_;
    return lasts ? (ages & lasts) + step_ : all(oldest);
  }

 private:
  Lanes step_;
  Lanes limit_;
};

}  // namespace

void Proofs::set_all(Time at) {
  base_ = units_of(at);
  std::ranges::fill(ages_, 0);
}

void Proofs::merge(Rank first, std::span<const wire::Age> ages, Time dated, Label label) {
  const std::int64_t units = units_of(dated);
  if (units > base_ + longest_lead) move_base(units);
  merge(first, std::as_bytes(ages), oldest, units, label);
}

void Proofs::merge(const Proofs& other, Duration ahead, Label label) {
  const std::int64_t units = other.base_ - (ahead + wire::age_unit - Duration(1)) / wire::age_unit;
  if (units > base_) move_base(units);
  merge(0, std::as_bytes(std::span(other.ages_)), -1, units, label);
}

void Proofs::move_base(std::int64_t to) {
  const Ageing ageing(to - std::exchange(base_, to));
  for (std::size_t i = 0; i < ages_.size(); i += lanes) store(&ages_[i], ageing(load(&ages_[i])));
}

void Proofs::merge(Rank first, std::span<const std::byte> ages, std::int16_t mask,
                   std::int64_t dated, Label label) {
  const Ageing ageing(base_ - dated);
  std::int16_t* const own_ages = &ages_[first];
  Label* const labels = &labels_[first];
  for (std::size_t i = 0; i < ages.size() / sizeof(wire::Age); i += lanes) {
    const Lanes theirs = ageing(load(&ages[i * sizeof(wire::Age)]) & mask);
    const Lanes own = load(&own_ages[i]);
    store(&labels[i], theirs < own ? all(label) : load(&labels[i]));
    store(&own_ages[i], theirs < own ? theirs : own);
  }
}

void Proofs::write(Rank first, std::span<wire::Age> ages, Time now) const {
  const Ageing ageing(units_of(now) + 1 - base_);
  const std::int16_t* const own_ages = &ages_[first];
  for (std::size_t i = 0; i < ages.size(); i += lanes)
    store(&ages[i], load(&ages[i]) | ageing(load(&own_ages[i])));
}

std::vector<Rank> Proofs::ranks_with_none_after(Time time) const {
  const Lanes least = all(std::clamp<std::int64_t>(base_ - units_of(time), -oldest, oldest));
  std::vector<Rank> ranks;
  for (Rank first = 0; first < size_; first += lanes) {
    const Lanes is_old = load(&ages_[first]) >= least;
    const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(is_old);
    if ((halves[0] | halves[1]) == 0) continue;
    for (Rank lane = 0; lane < std::min(lanes, size_ - first); ++lane) {
      if (is_old[lane] != 0) ranks.push_back(first + lane);
    }
  }
  return ranks;
}

}  // namespace landfall::protocol
