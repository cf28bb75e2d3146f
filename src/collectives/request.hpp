#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/combiner.hpp"
#include "landfall/types.hpp"

namespace landfall::collectives {

enum class Kind : std::uint64_t { barrier, allreduce, reduce_scatter, all_gather, reduce };

std::string_view name_of(Kind kind);

/// The arguments on which members must agree.
struct Signature {
  Kind kind = Kind::barrier;
  std::uint64_t size_bytes = 0;
  std::uint64_t element_bytes = 0;
  std::uint32_t combiner = 0;
  std::uint32_t counts = 0;  ///< Their checksum.

  /// An all-gather of bytes has no `combiner`, and agrees with one of any type.
  [[nodiscard]] bool agrees_with(const Signature& theirs) const;
  /// Says how `theirs`, which does not agree with this, differs.
  [[nodiscard]] std::string difference(Rank self, Rank peer, const Signature& theirs) const;
};

/// The arguments of a barrier, a reduction or an all-gather.
struct Request {
  Kind kind = Kind::barrier;
  std::span<std::byte> values{};
  std::vector<std::size_t> counts{};  ///< Elements in each member's block, if it has blocks.
  Combiner combiner{};                ///< Only its `element_bytes`, if nothing is combined.

  [[nodiscard]] bool combines() const { return kind != Kind::barrier && kind != Kind::all_gather; }
  [[nodiscard]] bool has_blocks() const {
    return kind == Kind::reduce_scatter || kind == Kind::all_gather;
  }
  [[nodiscard]] bool calls_the_program() const { return combines() && !combiner.is_built_in(); }
  [[nodiscard]] bool needs_a_worker() const { return calls_the_program() && !combiner.at_once; }
  /// Whether the result has the same bits in whichever order the members are taken.
  [[nodiscard]] bool takes_any_order() const;

  /// What is wrong with it, or nothing.
  [[nodiscard]] std::string fault(std::size_t members) const;
  /// Where each member's block starts in `values`, and where the last one ends, in bytes.
  [[nodiscard]] std::vector<std::size_t> block_offsets() const;
  [[nodiscard]] Signature signature() const;
};

/// What is wrong with any collective's buffer, or nothing.
std::string fault_in(std::span<const std::byte> buffer);

}  // namespace landfall::collectives
