#include <algorithm>
#include <cstdlib>

#include "checkpoint/image.hpp"

using namespace landfall;

namespace {

void read(const std::string& bytes) {
  const Pinned image = checkpoint::fill_memory(bytes.size(), [&](std::span<std::byte> memory) {
    std::ranges::copy(std::as_bytes(std::span(bytes)), memory.begin());
  });
  checkpoint::Contents contents;
  try {
    contents = checkpoint::read_image(image, "the input");
  } catch (const Exception&) {
    return;
  }
  std::vector<SavedBlock> blocks;
  blocks.reserve(contents.blocks.size());
  for (const RestoredBlock& block : contents.blocks)
    blocks.push_back({block.part, block.key, block.bytes});
  checkpoint::ImageSource source(contents.label, contents.part, blocks);
  if (source.left() != image.size()) std::abort();
  std::vector<std::byte> made(source.left());
  source.take(made);
}

}  // namespace

/// Any bytes are refused, or give blocks that fill the image exactly. They are read as they are,
/// and with a checksum after them.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  std::string bytes(data, size);
  read(bytes);
  wire::append(bytes, wire::bytes_of(checkpoint::crc64(std::as_bytes(std::span(bytes)))));
  read(bytes);
  return 0;
}
