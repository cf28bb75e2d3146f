#pragma once

#include <cstdint>
#include <string>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// For `duration_us`, relays what this network namespace sends on `interface`, flips some bits of
/// the TCP payload and recomputes the checksums. Returns how many bits it flipped. It changes
/// routes, so run it only in a namespace that was made for a rank.
std::uint64_t flip_bits(const std::string& interface, const std::string& address,
                        Micros duration_us, std::uint64_t seed);

}  // namespace landfall::chaos
