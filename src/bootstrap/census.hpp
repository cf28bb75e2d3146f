#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "bootstrap/address.hpp"
#include "wire/layout.hpp"

namespace landfall::bootstrap {

/// What travels up the tree about one process.
struct Arrival {
  wire::Member member{};
  std::uint64_t host_key = 0;
  std::uint8_t is_settled = 0;  ///< Its address was chosen by the user, or reached another host.
  std::array<std::uint8_t, 7> unused{};
};

static_assert(wire::Packed<Arrival>);

/// The processes that one rank knows to have arrived.
class Census {
 public:
  explicit Census(Rank size) : size_(size) {}

  /// True if this is news.
  bool add(const Arrival& arrival);
  /// Notes that `rank` has talked to another host from `address`.
  void settle(Rank rank, const Address& address);

  [[nodiscard]] bool has(Rank rank) const { return arrivals_.contains(rank); }
  [[nodiscard]] bool is_whole() const { return arrivals_.size() == size_; }
  [[nodiscard]] std::vector<Arrival> arrivals() const;

  /// A process that only talked within its host takes the address of one there that is settled.
  /// The tree is connected, so in a job of several hosts each has such a process.
  [[nodiscard]] std::vector<wire::Member> roster() const;

 private:
  Rank size_;
  std::map<Rank, Arrival> arrivals_;
};

}  // namespace landfall::bootstrap
