#pragma once

#include <cstdint>
#include <string_view>

namespace landfall::launch {

/// Reads a rate such as "10gbit", "2.5Gbit/s" or "100mbit" as bits a second. Throws on other text.
std::uint64_t parse_link_rate(std::string_view text);

}  // namespace landfall::launch
