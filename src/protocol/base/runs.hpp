#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "landfall/buffer.hpp"

namespace landfall::protocol {

/// A buffer of many short pieces, such as a grid's face. The kernel takes far longer over each than
/// its bytes do, so the message is packed. Evenly spaced pieces are kept as one entry.
class Runs {
 public:
  /// Fewer pieces than this are never packed.
  static constexpr std::size_t fewest_pieces = 64;

  template <typename Byte>
  explicit Runs(std::span<const BasicBuffer<Byte>> pieces) {
    for (std::size_t next = 0; next < pieces.size();) {
      const auto first = pieces[next++].bytes();
      Run run{.address = address_of(first), .length = first.size()};
      if (next < pieces.size()) run.stride = address_of(pieces[next].bytes()) - run.address;
      for (auto expected = run.address + run.stride; next < pieces.size(); expected += run.stride) {
        const auto piece = pieces[next].bytes();
        if (address_of(piece) != expected || piece.size() != run.length) break;
        ++next;
        ++run.count;
      }
      add(run);
    }
  }

  /// False if the pieces are long enough to move as they are, or if one is not valid.
  [[nodiscard]] bool are_worth_packing() const;
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::span<std::byte> first_piece() const;
  /// Some of the first `bytes`, that between them lie in every page which those do.
  [[nodiscard]] std::vector<iovec> sample_pages(std::uint64_t bytes) const;

  void pack(std::byte* to) const;
  /// `from` may be shorter than the buffer.
  void unpack(std::span<const std::byte> from) const;

 private:
  /// A stride that goes down wraps around.
  struct Run {
    std::uintptr_t address = 0;
    std::size_t length = 0;
    std::uintptr_t stride = 0;
    std::size_t count = 1;

    [[nodiscard]] std::byte* piece(std::size_t index) const {
      return reinterpret_cast<std::byte*>(address + index * stride);
    }
  };

  static std::uintptr_t address_of(auto bytes) {
    return reinterpret_cast<std::uintptr_t>(bytes.data());
  }
  void add(const Run& run);
  /// Cuts the runs off after `bytes`, even within a piece.
  void for_each_run(std::uint64_t bytes, auto visit) const;

  std::vector<Run> runs_;
  std::uint64_t bytes_ = 0;
  std::uint64_t pieces_ = 0;
  bool is_valid_ = true;
};

}  // namespace landfall::protocol
