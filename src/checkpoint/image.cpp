#include "checkpoint/image.hpp"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <memory>

#include "checkpoint/failure.hpp"
#include "memory/guarded.hpp"

namespace landfall::checkpoint {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic magic{'L', 'F', 'C', 'K', 'P', 'T', '\r', '\n'};
constexpr std::uint32_t format_version = 2;
constexpr std::size_t alignment = image_alignment;

/// The index, the blocks and a checksum of all three follow it.
struct Header {
  Magic magic{};
  std::uint32_t version = 0;
  PartId part = 0;
  Label label{};
  std::uint64_t block_count = 0;
};
struct IndexEntry {
  BlockKey key = 0;
  std::uint64_t size = 0;
};
static_assert(sizeof(Header) == 56 && sizeof(IndexEntry) == 16, "a new layout needs a new version");
static_assert(sizeof(Header) + sizeof(std::uint64_t) == empty_image_bytes);

constexpr std::size_t end_of_index(std::size_t block_count) {
  return sizeof(Header) + block_count * sizeof(IndexEntry);
}

}  // namespace

std::uint64_t crc64(std::span<const std::byte> bytes, std::uint64_t so_far) {
  return crc64_ecma_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

ImageSource::ImageSource(const Label& label, PartId part, std::span<const SavedBlock> blocks,
                         std::uint32_t version)
    : part_(part), blocks_(blocks), size_(end_of_index(blocks.size())) {
  wire::append(head_, wire::bytes_of(Header{magic, version, part, label, blocks.size()}));
  for (const SavedBlock& block : blocks) {
    wire::append(head_, wire::bytes_of(IndexEntry{block.key, block.bytes.bytes().size()}));
    size_ = aligned(size_) + block.bytes.bytes().size();
  }
  size_ += sizeof checksum_;
  run_ = std::as_bytes(std::span(head_));
}

std::span<const std::byte> ImageSource::next_run() {
  static constexpr std::array<std::byte, alignment> zeros{};
  if (blocks_.empty()) return wire::bytes_of(checksum_);
  if (aligned(taken_) != taken_) return std::span(zeros).first(aligned(taken_) - taken_);
  return std::exchange(blocks_, blocks_.subspan(1)).front().bytes.bytes();
}

void ImageSource::take(std::span<std::byte> piece) {
  // So much is still in the cache when the checksum reads it.
  constexpr std::size_t most_bytes = 256 << 10;
  while (!piece.empty()) {
    while (run_.empty()) run_ = next_run();
    const std::size_t count = std::min({piece.size(), run_.size(), most_bytes});
    if (!memory::read_guarded(run_.first(count), piece.first(count)))
      fail(ErrorCode::invalid_argument, "a block of part {} is unreadable", part_);
    if (left() > sizeof checksum_) checksum_ = crc64(piece.first(count), checksum_);
    run_ = run_.subspan(count);
    piece = piece.subspan(count);
    taken_ += count;
  }
}

Label claimed_label(const Pinned& beginning) {
  if (beginning.size() < sizeof(Header)) return {};
  const auto header = wire::load<Header>(beginning.as<std::byte>());
  return header.magic == magic ? header.label : Label();
}

bool has_later_format(const Pinned& image) {
  if (image.size() < sizeof(Header)) return false;
  const auto header = wire::load<Header>(image.as<std::byte>());
  return header.magic == magic && header.version > format_version;
}

Contents read_image(const Pinned& image, std::string_view source) {
  const auto require = [source](bool holds, std::string_view problem = "is cut short or damaged") {
    if (!holds) fail(ErrorCode::bad_checkpoint, "{} {}", source, problem);
  };
  std::span<const std::byte> bytes = image.as<std::byte>();
  require(bytes.size() >= sizeof(Header) + sizeof(std::uint64_t));
  const auto header = wire::load<Header>(bytes);
  require(header.magic == magic, "is damaged, or is not a checkpoint");
  require(header.version >= 1 && header.version <= format_version,
          fmt::format("has checkpoint format {}, and this release reads up to {}", header.version,
                      format_version));
  const auto checksum = wire::load<std::uint64_t>(bytes.last(sizeof(std::uint64_t)));
  bytes = bytes.first(bytes.size() - sizeof checksum);
  require(checksum == crc64(bytes));
  require(header.block_count <= (bytes.size() - sizeof(Header)) / sizeof(IndexEntry));

  Contents contents{header.label, header.part};
  const auto whole = std::make_shared<Pinned>(image);
  std::size_t end = end_of_index(header.block_count);
  for (std::size_t block = 0; block < header.block_count; ++block) {
    const auto [key, size] = wire::load<IndexEntry>(bytes.subspan(end_of_index(block)));
    const std::size_t begin = aligned(end);
    require(begin <= bytes.size() && size <= bytes.size() - begin);
    contents.blocks.push_back({header.part, key, Pinned(bytes.subspan(begin, size), whole)});
    end = begin + size;
  }
  require(end == bytes.size());
  return contents;
}

std::vector<RestoredBlock> read_part(const Pinned& image, const Label& label, PartId part,
                                     std::string_view source) {
  Contents contents = read_image(image, source);
  if (contents.label != label) {
    fail(ErrorCode::bad_checkpoint, "{} belongs to another checkpoint, of step {}", source,
         contents.label.step);
  }
  if (contents.part != part) {
    fail(ErrorCode::bad_checkpoint, "{} holds part {}, not part {}", source, contents.part, part);
  }
  return std::move(contents.blocks);
}

Pinned fill_memory(std::size_t size, const std::function<void(std::span<std::byte>)>& fill) {
  FreshMemory memory = fresh_memory(size);
  fill(memory.bytes);
  return {memory.bytes, std::move(memory.owner)};
}

}  // namespace landfall::checkpoint
