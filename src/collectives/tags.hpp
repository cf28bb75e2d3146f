#pragma once

#include <cstdint>

#include "landfall/collectives.hpp"

namespace landfall::collectives {

/// The tags that one operation receives on. They lie above the tags that users give to multicasts.
class TagBlock {
 public:
  TagBlock() = default;

  /// The same on all members, since they number their barriers and reductions alike.
  static TagBlock shared(std::uint64_t number) { return TagBlock(number << 1U); }
  /// Known only to this rank and to those that it tells.
  static TagBlock local(std::uint64_t number) { return TagBlock(number << 1U | 1U); }

  /// Nothing is ever sent on this one.
  [[nodiscard]] Tag unused() const { return first_; }
  [[nodiscard]] Tag operator[](std::uint64_t index) const { return first_ + 1 + index; }

 private:
  static constexpr unsigned index_bits = 24;

  explicit TagBlock(std::uint64_t block) : first_(~max_multicast_tag | block << index_bits) {}

  Tag first_ = 0;
};

}  // namespace landfall::collectives
