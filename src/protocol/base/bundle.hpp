#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Small messages of one peer and channel, which the movers carry as if they were one tile. Each
/// member is lent for as long as it points here. See docs/internals/bundles.md.
struct Bundle {
  /// Has a bit for each member, by its index.
  using Mask = std::uint64_t;
  static constexpr std::size_t most_members = 64;

  explicit Bundle(const Operation& first) {
    whole.kind = first.kind;
    whole.channel = first.channel;
    whole.tag = first.tag;
    whole.sources = first.peer();
    whole.priority = first.priority;
    whole.is_bundle = true;
    whole.bundle = this;
    whole.pieces.reserve(most_members);
  }
  Bundle(const Bundle&) = delete;
  Bundle& operator=(const Bundle&) = delete;

  static bool could_hold(const Operation& operation) {
    return operation.pieces.size() == 1 && !operation.runs;
  }

  void add(Operation& member) {
    member.bundle = this;
    members.push_back(&member);
    whole.pieces.emplace_back(member.pieces.front().data(), member.size);
    whole.capacity = whole.size += member.size;
  }

  /// The members that have any of these bytes.
  [[nodiscard]] Mask members_in(std::uint64_t offset, std::uint64_t size) const {
    Mask found = 0;
    std::uint64_t end = 0;
    for (std::size_t i = 0; i < whole.pieces.size() && end < offset + size; ++i) {
      end += whole.pieces[i].size();
      if (offset < end) found |= Mask{1} << i;
    }
    return found;
  }

  Operation whole;  ///< All that the movers see. It has a piece for each member.
  absl::InlinedVector<Operation*, most_members> members;  ///< Null once released.
};

}  // namespace landfall::protocol
