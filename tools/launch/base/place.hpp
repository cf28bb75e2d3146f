#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

namespace landfall::launch {

/// An agent's position in the job.
using Place = std::uint32_t;

/// Of a record. Each supervisor has a *term* of its own.
struct Position {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

/// Where the supervisor of a term is called.
struct Office {
  std::uint64_t launch = 0;
  std::uint64_t term = 0;
  std::string host{};
  std::uint16_t port = 0;
  std::string address{};  ///< That of `host`, if its agent knows one.

  static auto fields(auto& m) { return std::tie(m.launch, m.term, m.host, m.port, m.address); }
};

/// The order in which hosts take over: 0, N/2, N/4, 3N/4 and so on, so that the first few share no
/// rack.
inline bool comes_before(Place one, Place other) {
  const Place lowest_difference = (one ^ other) & ~((one ^ other) - 1);
  return (other & lowest_difference) != 0;
}

}  // namespace landfall::launch
