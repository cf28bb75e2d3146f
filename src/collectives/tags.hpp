#pragma once

#include <cstdint>

#include "landfall/collectives.hpp"

namespace landfall::collectives {

/// The tags that one operation receives on. They lie above the tags that users give to multicasts.
class TagBlock {
 public:
  static constexpr unsigned local_index_bits = 10;

  TagBlock() = default;

  /// The same on all members, since they number their barriers and reductions alike.
  static TagBlock shared(std::uint64_t number) {
    constexpr unsigned index_bits = 24;
    return TagBlock((number << index_bits) % offer_bit);
  }
  /// Known only to this process and to those that it tells. An earlier process of the rank had
  /// other tags, so nothing that was meant for it can match here.
  static TagBlock local(std::uint32_t generation, std::uint64_t number) {
    constexpr unsigned number_bits = 36;
    const std::uint64_t block = (std::uint64_t{generation} << number_bits) + number;
    return TagBlock(local_bit | block << local_index_bits);
  }

  /// On which a tile's owner hears from its contributors.
  static Tag for_offers(Tag users_tag) { return TagBlock(offer_bit)[users_tag]; }

  [[nodiscard]] Tag operator[](std::uint64_t index) const { return first_ + index; }

 private:
  // The highest of bits 62 to 60 that is set tells a tag's kind. Bit 61 marks the relays' tags.
  static constexpr Tag local_bit = Tag{1} << 62U;
  static constexpr Tag offer_bit = Tag{1} << 60U;
  static_assert(max_reduce_tag < offer_bit);

  explicit TagBlock(Tag first) : first_(~max_multicast_tag | first) {}

  Tag first_ = 0;
};

}  // namespace landfall::collectives
