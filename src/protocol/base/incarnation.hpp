#pragma once

#include "wire/member.hpp"

namespace landfall::protocol {

enum class Precedence : std::uint8_t { older, same, newer };

/// Whether a process has spoken for itself since it joined, or is only known by report.
enum class Acquaintance : std::uint8_t { heard_of, met };

/// Orders two incarnations of one rank.
///
/// One that died while joining may be known only to ranks that its successor could not reach, which
/// then took the same generation. Of two such, the first that is seen to have joined wins.
inline Precedence precedence_of(const wire::Member& other, Acquaintance other_is,
                                const wire::Member& known, Acquaintance known_is) {
  if (other.generation != known.generation) {
    return other.generation > known.generation ? Precedence::newer : Precedence::older;
  }
  if (other.life == known.life) return Precedence::same;
  return other.generation > 0 && other_is > known_is ? Precedence::newer : Precedence::older;
}

}  // namespace landfall::protocol
