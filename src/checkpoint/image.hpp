#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/slab.hpp"
#include "landfall/checkpoints.hpp"
#include "wire/layout.hpp"

/// An image is one part of one checkpoint as a run of bytes, as a file has it.
/// docs/internals/checkpoints.md gives the format.
namespace landfall::checkpoint {

/// Names a checkpoint.
struct Label {
  std::uint64_t sequence = 0;  ///< One more than that of the checkpoint which it replaces.
  std::uint64_t nonce = 0;     ///< Tells apart the attempts that share a sequence number.
  std::uint64_t step = 0;
  std::uint64_t parts = 0;

  bool operator==(const Label&) const = default;
};
static_assert(wire::Packed<Label>);

struct Contents {
  Label label{};
  PartId part = 0;
  std::vector<RestoredBlock> blocks{};
};

/// Of an image with no blocks.
inline constexpr std::size_t empty_image_bytes = 64;

/// Gives the image of `blocks`, piece by piece. It reads each block once, under a guard, since the
/// file behind one may be truncated at any moment.
class ImageSource {
 public:
  /// Version 2 has the same layout, and is that of a seal which names its lineage.
  ImageSource(const Label& label, PartId part, std::span<const SavedBlock> blocks,
              std::uint32_t version = 1);
  ImageSource(const ImageSource&) = delete;

  [[nodiscard]] std::size_t left() const { return size_ - taken_; }
  /// Fills all of `piece` with the next bytes. Throws `invalid_argument` for an unreadable block.
  void take(std::span<std::byte> piece);

 private:
  std::span<const std::byte> next_run();

  PartId part_;
  std::string head_;                    ///< The header and the index.
  std::span<const SavedBlock> blocks_;  ///< Those that have not been begun.
  std::span<const std::byte> run_;      ///< What is left of the head, a block or some padding.
  std::size_t size_;
  std::size_t taken_ = 0;
  std::uint64_t checksum_ = 0;
};

/// What the first `empty_image_bytes` of an image say, unchecked. All zeros if it is none.
Label claimed_label(const Pinned& beginning);
bool has_later_format(const Pinned& image);
/// Checks every byte. Throws `bad_checkpoint`, with `source` in the message, if one is wrong.
Contents read_image(const Pinned& image, std::string_view source);
/// Also throws unless it is that part of that checkpoint.
std::vector<RestoredBlock> read_part(const Pinned& image, const Label& label, PartId part,
                                     std::string_view source);

/// Has `fill` write `size` bytes into fresh memory that is aligned for an image.
Pinned fill_memory(std::size_t size, const std::function<void(std::span<std::byte>)>& fill);

std::uint64_t crc64(std::span<const std::byte> bytes, std::uint64_t so_far = 0);

}  // namespace landfall::checkpoint
