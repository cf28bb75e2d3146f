#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "landfall/buffer.hpp"

namespace landfall::protocol {

/// A buffer of many pieces, such as a grid's face. Evenly spaced ones are kept as one entry.
///
/// The kernel takes far longer over a short piece than its bytes do, so the message is packed into
/// one block. That is a second copy of it, so a process has only so much room for these.
class Runs {
 public:
  /// Fewer pieces than this are kept as a plain list.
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

  Runs(const Runs&) = delete;
  Runs& operator=(const Runs&) = delete;
  ~Runs();

  /// False if it has no bytes or too many, or a null piece.
  [[nodiscard]] bool is_valid() const { return is_valid_ && bytes_ > 0; }
  /// Reserves room for a packed copy of the first `bytes`, for as long as this lasts. False if
  /// there is none, or if the pieces are long enough to move as they are.
  bool reserve_packing(std::uint64_t bytes);
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::span<std::byte> first_piece() const;

  void for_each_slice(std::uint64_t offset, std::uint64_t length, auto&& visit) const {
    for_each_run(offset, length, [&](const Run& run) {
      for (std::size_t i = 0; i < run.count; ++i) visit(std::span(run.piece(i), run.length));
    });
  }

 private:
  /// A stride that goes down wraps around.
  struct Run {
    std::uintptr_t address = 0;
    std::size_t length = 0;
    std::uintptr_t stride = 0;
    std::size_t count = 1;
    std::uint64_t offset = 0;  ///< In the buffer.

    [[nodiscard]] std::byte* piece(std::size_t index) const {
      return reinterpret_cast<std::byte*>(address + index * stride);
    }
  };

  static std::uintptr_t address_of(auto bytes) {
    return reinterpret_cast<std::uintptr_t>(bytes.data());
  }
  void add(Run run);
  /// Cuts the runs to bytes [offset, offset + length). Part of a piece comes as a run of its own.
  void for_each_run(std::uint64_t offset, std::uint64_t length,
                    absl::FunctionRef<void(const Run&)> visit) const;

  std::vector<Run> runs_;
  std::uint64_t bytes_ = 0;
  std::uint64_t pieces_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  bool is_valid_ = true;
};

}  // namespace landfall::protocol
