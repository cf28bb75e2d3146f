#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "landfall/snapshot.hpp"

namespace landfall::report {

/// Indexed by `PeerState`.
inline constexpr std::array<std::string_view, 4> state_names{"live", "lost", "readmitting", "left"};

inline std::string_view state_name(PeerState state) {
  return state_names.at(static_cast<std::size_t>(state));
}

}  // namespace landfall::report
