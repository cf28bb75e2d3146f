#include "checkpoint/image.hpp"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <memory>

#include "checkpoint/failure.hpp"
#include "landfall/block_pool.hpp"
#include "memory/guarded.hpp"

namespace landfall::checkpoint {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic magic{'L', 'F', 'C', 'K', 'P', 'T', '\r', '\n'};
constexpr std::uint32_t format_version = 1;
constexpr std::size_t alignment = 64;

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

constexpr std::size_t aligned(std::size_t offset) {
  return (offset + alignment - 1) / alignment * alignment;
}

constexpr std::size_t end_of_index(std::size_t block_count) {
  return sizeof(Header) + block_count * sizeof(IndexEntry);
}

}  // namespace

std::uint64_t crc64(std::span<const std::byte> bytes, std::uint64_t so_far) {
  return crc64_ecma_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

void write_image(const Label& label, PartId part, std::span<const SavedBlock> blocks,
                 const std::function<void(std::span<const std::byte>)>& write) {
  static constexpr std::array<std::byte, alignment> zeros{};
  // A piece is still in the cache when it is read for the second time.
  constexpr std::size_t piece_bytes = 256 << 10;
  std::uint64_t checksum = 0;
  std::size_t written = 0;
  const auto put = [&](std::span<const std::byte> bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += piece_bytes) {
      const auto piece = bytes.subspan(at, std::min(piece_bytes, bytes.size() - at));
      const bool is_readable = memory::guarded([&](memory::Guard& guard) {
        guard.cover(piece);
        checksum = crc64(piece, checksum);
      });
      if (!is_readable) fail(ErrorCode::invalid_argument, "a block of part {} is unreadable", part);
      write(piece);
    }
    written += bytes.size();
  };

  put(wire::bytes_of(Header{magic, format_version, part, label, blocks.size()}));
  for (const SavedBlock& block : blocks) {
    put(wire::bytes_of(IndexEntry{block.key, block.bytes.bytes().size()}));
  }
  for (const SavedBlock& block : blocks) {
    put(std::span(zeros).first(aligned(written) - written));
    put(block.bytes.bytes());
  }
  write(wire::bytes_of(checksum));
}

Pinned make_image(const Label& label, PartId part, std::span<const SavedBlock> blocks) {
  std::size_t size = end_of_index(blocks.size());
  for (const SavedBlock& block : blocks) size = aligned(size) + block.bytes.bytes().size();
  return fill_memory(size + sizeof(std::uint64_t), [&](std::span<std::byte> image) {
    auto next = image.begin();
    write_image(label, part, blocks, [&](std::span<const std::byte> piece) {
      next = std::ranges::copy(piece, next).out;
    });
  });
}

Contents read_image(const Pinned& image, std::string_view source) {
  const auto require = [source](bool holds, std::string_view problem = "is cut short or damaged") {
    if (!holds) fail(ErrorCode::bad_checkpoint, "{} {}", source, problem);
  };
  std::span<const std::byte> bytes = image.as<std::byte>();
  require(bytes.size() >= sizeof(Header) + sizeof(std::uint64_t));
  const auto header = wire::load<Header>(bytes);
  require(header.magic == magic, "is damaged, or is not a checkpoint");
  require(header.version == format_version,
          fmt::format("has checkpoint format {}, and this release reads format {}", header.version,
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
  // A pool asks for huge pages. Faults on small ones would cost more than filling them does.
  constexpr std::size_t least_pooled_bytes = 4 << 20;
  struct Pooled {
    BlockPool pool;
    Block block;
  };
  struct alignas(alignment) Line {
    std::array<std::byte, alignment> bytes;
  };
  const auto filled = [&](void* data, std::shared_ptr<const void> owner) {
    const std::span bytes(static_cast<std::byte*>(data), size);
    fill(bytes);
    return Pinned(bytes, std::move(owner));
  };
  if (size < least_pooled_bytes) {
    const auto lines = std::make_shared<std::vector<Line>>(size / alignment + 1);
    return filled(lines->data(), lines);
  }
  const auto pooled = std::make_shared<Pooled>();
  pooled->block = pooled->pool.allocate(size);
  return filled(pooled->block.data(), pooled);
}

}  // namespace landfall::checkpoint
