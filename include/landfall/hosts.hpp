#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall {

/// Where one rank runs.
struct HostSlot {
  std::string host{};      ///< A name in lower case, or an address without brackets.
  std::uint16_t port = 0;  ///< 0 if the file gives none.
  /// The destination for ssh, if the file gives a user, capitals or a port for it. Else empty.
  std::string login{};
  std::string rack{};  ///< Empty if the file gives none.

  bool operator==(const HostSlot&) const = default;
};

/// One slot for each rank, in rank order. Throws `Exception`, naming `source` and the line.
LANDFALL_API std::vector<HostSlot> parse_hosts(std::string_view text, std::string_view source);
LANDFALL_API std::vector<HostSlot> read_hosts_file(const std::string& path);

}  // namespace landfall
