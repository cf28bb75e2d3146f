#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "landfall/types.hpp"

namespace landfall::wire {

/// Where an IPv4 address starts, when mapped into an IPv6 one.
inline constexpr unsigned ipv4_offset = 12;

struct Endpoint {
  std::array<std::uint8_t, 16> address{};  ///< IPv6, or IPv4 mapped into it (::ffff:a.b.c.d).
  std::uint16_t port = 0;

  [[nodiscard]] bool is_ipv4() const;
  bool operator==(const Endpoint&) const = default;
};

/// "192.0.2.1:7000" or "[2001:db8::1]:7000".
std::string to_string(const Endpoint& endpoint);

/// Drawn at random when a job's ranks gather. All zeros in a process that has no roster yet.
using Run = std::array<std::uint8_t, 6>;

/// One process that holds, or held, a rank.
struct Member {
  std::uint64_t life = 0;        ///< Random: tells two processes of one generation apart.
  std::uint32_t generation = 0;  ///< Orders the processes of one rank.
  Rank rank = 0;
  Endpoint endpoint{};
  Run run{};  ///< Tells apart the runs that share hosts, secret and id.
};

}  // namespace landfall::wire
