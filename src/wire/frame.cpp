#include "wire/frame.hpp"

#include <algorithm>
#include <cassert>

#include "wire/checksum.hpp"

namespace landfall::wire {
namespace {

constexpr std::size_t sealed_bytes = offsetof(Frame, header_checksum);

std::uint32_t checksum_of(const Frame& frame, Position position) {
  return checksum_of_words<sealed_bytes>(bytes_of(frame).data()) ^ position;
}

/// Most frames have none.
std::uint32_t checksum_of_payload(std::span<const std::byte> payload) {
  return payload.empty() ? 0 : checksum(payload);
}

std::uint64_t payload_bytes_of(const Frame& frame) {
  using enum FrameType;
  const FrameType type = frame.type;
  const bool has_payload =
      type == eager || type == push || type == revoke || (type >= heartbeat && type <= loss);
  return has_payload ? frame.size : 0;
}

/// The others use that word for something else.
bool has_payload_checksum(const Frame& frame) {
  return frame.type != FrameType::announce && frame.type != FrameType::bundled;
}

}  // namespace

void seal(Frame& frame, Position position) { frame.header_checksum = checksum_of(frame, position); }

Position seal_all(std::span<std::byte> frames, Position first) {
  for (; !frames.empty(); frames = frames.subspan(frame_length(frames))) {
    const std::uint32_t seal = checksum_of_words<sealed_bytes>(frames.data()) ^ first++;
    std::memcpy(&frames[sealed_bytes], &seal, sizeof seal);
  }
  return first;
}

bool is_intact(const Frame& frame, Position position) {
  return frame.header_checksum == checksum_of(frame, position);
}

std::uint64_t frame_length(std::span<const std::byte> bytes) {
  return sizeof(Frame) + (bytes.size() < sizeof(Frame) ? 0 : payload_bytes_of(load<Frame>(bytes)));
}

Parsed parse(std::span<const std::byte> bytes, Position position) {
  if (bytes.size() < sizeof(Frame)) return {};
  const auto frame = load<Frame>(bytes);
  const std::uint64_t payload_bytes = payload_bytes_of(frame);
  if (!is_intact(frame, position) || payload_bytes > max_eager_bytes)
    return {Parsed::Status::corrupt};
  if (!has_payload_checksum(frame)) return {Parsed::Status::whole, frame};
  if (bytes.size() < sizeof frame + payload_bytes) return {};

  const auto payload = bytes.subspan(sizeof frame, payload_bytes);
  if (checksum_of_payload(payload) != frame.payload_checksum) return {Parsed::Status::corrupt};
  return {Parsed::Status::whole, frame, payload};
}

void FrameWriter::add(Frame frame, std::span<const std::byte> payload) {
  assert(used_ + sizeof frame + payload.size() <= space_.size());
  std::ranges::copy(payload, space_.data() + used_ + sizeof frame);
  finish(frame, payload.size());
}

void FrameWriter::add_gathered(Frame frame, std::span<const std::span<std::byte>> pieces) {
  add_filled(frame, [pieces](std::span<std::byte> payload) {
    std::byte* end = payload.data();
    for (const auto piece : pieces) end = std::copy_n(piece.data(), piece.size(), end);
  });
}

void FrameWriter::finish(Frame frame, std::size_t payload_bytes) {
  if (has_payload_checksum(frame))
    frame.payload_checksum =
        checksum_of_payload(space_.subspan(used_ + sizeof frame, payload_bytes));
  std::memcpy(&space_[used_], &frame, sizeof frame);
  used_ += sizeof frame + payload_bytes;
}

}  // namespace landfall::wire
