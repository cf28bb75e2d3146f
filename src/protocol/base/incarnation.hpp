#pragma once

#include "wire/member.hpp"

namespace landfall::protocol {

enum class Precedence : std::uint8_t { older, same, newer };

/// Orders two states of one rank. The log gives each generation to one process only.
inline Precedence precedence_of(const wire::Member& other, const wire::Member& known) {
  if (other.supersedes(known)) return Precedence::newer;
  const bool is_same = other.generation == known.generation && other.life == known.life;
  return is_same ? Precedence::same : Precedence::older;
}

}  // namespace landfall::protocol
