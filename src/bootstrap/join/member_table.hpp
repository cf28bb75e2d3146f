#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "bootstrap/address.hpp"
#include "wire/layout.hpp"

namespace landfall::bootstrap {

/// What a process reports about itself up the tree.
struct Arrival {
  wire::Member member{};
  std::uint64_t host_key = 0;
  std::uint8_t is_verified = 0;  ///< The user chose its address, or it reached another host.
  std::array<std::uint8_t, 7> unused{};
};

static_assert(wire::Packed<Arrival>);

/// The processes that one rank knows to have arrived.
class MemberTable {
 public:
  explicit MemberTable(Rank size) : size_(size) {}

  /// True if the table changed.
  bool add(const Arrival& arrival);
  /// Notes that `rank` has talked to another host from `address`.
  void verify_address(Rank rank, const Address& address);

  [[nodiscard]] bool has(Rank rank) const { return arrivals_.contains(rank); }
  [[nodiscard]] bool is_whole() const { return arrivals_.size() == size_; }
  [[nodiscard]] std::vector<Arrival> arrivals() const;

  /// A process that has only connected within its host takes the verified address of another
  /// process there. The tree is connected, so in a job of several hosts each has one.
  [[nodiscard]] std::vector<wire::Member> roster(const wire::Run& run) const;

 private:
  Rank size_;
  std::map<Rank, Arrival> arrivals_;
};

}  // namespace landfall::bootstrap
