#pragma once

#include <compare>
#include <cstdint>

namespace landfall::detail {

/// Which links a rank shares with others. Both are checksums, so two can be taken for one, which
/// may cost only time.
struct Site {
  std::uint32_t rack = 0;  ///< The same for all ranks that name none.
  std::uint32_t host = 0;  ///< The same for the ranks that listen on one address.

  auto operator<=>(const Site&) const = default;
};

}  // namespace landfall::detail
