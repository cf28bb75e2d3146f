#pragma once

#include <cassert>
#include <cstddef>
#include <cstdint>
#include <span>

#include "landfall/error.hpp"
#include "wire/layout.hpp"

namespace landfall::wire {

/// docs/internals/wire-format.md gives the fields that each type uses.
enum class FrameType : std::uint8_t {
  // About one control connection. These are not numbered, and die with it.
  sync = 1,
  ack,
  ping,
  bye,
  hang_up,
  // On health connections, which also carry `hang_up` and `revoke`.
  heartbeat,
  members,
  loss,
  // The session's stream. These are numbered by their position, and survive a reconnection.
  eager,
  announce,
  bundled,
  push,
  confirm,
  cancel,
  refuse,
  rewound,
  probe,
  probe_again,
  want,
  resume,
  caught_up,
  revoke,
  leave,
  // On bulk connections.
  grant,
  receipt,
  chunk,
};

inline constexpr std::size_t max_eager_bytes = 256 << 10;
inline constexpr std::size_t max_head_bytes = 16 * max_eager_bytes;
inline constexpr std::size_t max_chunk_bytes = 512 << 10;
inline constexpr std::size_t max_reason_bytes = 256;

// The bits of `extra`, in a frame about a control connection.
inline constexpr std::uint32_t may_push_heads = 1;
inline constexpr std::uint32_t one_of_many = 2;  ///< It has little of the writer's traffic.
inline constexpr std::uint32_t moves_tiles = 4;  ///< The writer does, to or from any peer.
inline constexpr std::uint32_t has_backlog = 8;  ///< The writer's workers have many tasks waiting.

/// The one header that every frame has.
struct Frame {
  FrameType type{};
  ErrorCode code = ErrorCode::ok;
  std::uint16_t patient = 0;  ///< 1 on a record, and its confirmation, that need no hurry.
  ChannelId channel = 0;
  Tag tag = 0;
  std::uint64_t id = 0;
  std::uint64_t size = 0;
  std::int32_t priority = 0;
  std::uint32_t extra = 0;
  std::uint32_t payload_checksum = 0;
  std::uint32_t header_checksum = 0;
};
static_assert(Packed<Frame> && sizeof(Frame) == 48);

/// The longest eager message, as an announcement and the frame that it is pushed in.
inline constexpr std::size_t max_eager_frames_bytes = 2 * sizeof(Frame) + max_eager_bytes;

/// Where a message's frame has the user's header. Each type has one word to spare for it.
constexpr auto& user_header_in(auto& frame) {
  return frame.type == FrameType::announce ? frame.payload_checksum : frame.extra;
}

/// A message on an urgent channel has the highest priority, which leaves that word for its serial.
constexpr void add_serial(Frame& message, std::uint32_t serial) {
  message.patient = 2;
  message.priority = static_cast<std::int32_t>(serial);
}
/// 0 for any other message.
constexpr std::uint32_t serial_in(const Frame& message) {
  return message.patient == 2 ? static_cast<std::uint32_t>(message.priority) : 0;
}

/// Where a `bundled` message's bytes are to be pulled from.
struct BundlePlace {
  std::uint32_t number = 0;  ///< Of the bundle, which grants name in place of a message. 0 is none.
  std::uint32_t offset = 0;

  explicit operator bool() const { return number != 0; }
};

/// Such a message is small and its frame has no payload, which leaves two words for the place.
constexpr void add_place(Frame& frame, BundlePlace place) {
  frame.payload_checksum = place.number;
  frame.size |= std::uint64_t{place.offset} << 32;
}
constexpr BundlePlace place_in(const Frame& frame) {
  return {frame.payload_checksum, static_cast<std::uint32_t>(frame.size >> 32)};
}

constexpr bool is_numbered(FrameType type) { return type >= FrameType::eager; }

/// Counts the frames in one direction of a connection, from a start of its own. It is not sent, but
/// the header's checksum covers it, so a frame that is missing, repeated or astray shows as damage.
using Position = std::uint32_t;

/// Sets the header's checksum.
void seal(Frame& frame, Position position);
/// Likewise for each of the frames that a FrameWriter has laid out. Returns the next position.
Position seal_all(std::span<std::byte> frames, Position first);
bool is_intact(const Frame& frame, Position position);

struct Parsed {
  enum class Status : std::uint8_t { whole, incomplete, corrupt };

  Status status = Status::incomplete;
  Frame frame{};
  std::span<const std::byte> payload{};

  [[nodiscard]] std::size_t length() const { return sizeof frame + payload.size(); }
};

/// The length of the frame that starts with `bytes`, or of a header if less than that is there.
std::uint64_t frame_length(std::span<const std::byte> bytes);

/// Reads and verifies the frame at the front of `bytes`. Chunks are read in place instead.
Parsed parse(std::span<const std::byte> bytes, Position position);

/// Lays frames out one after another in memory that the caller provides. They are not yet sealed.
class FrameWriter {
 public:
  explicit FrameWriter(std::span<std::byte> space) : space_(space) {}

  /// Whether any eager message would still fit, and a bare header after it.
  [[nodiscard]] bool has_room() const {
    return space_.size() - used_ >= max_eager_frames_bytes + sizeof(Frame);
  }
  [[nodiscard]] std::span<std::byte> bytes() const { return space_.first(used_); }

  void add(Frame frame, std::span<const std::byte> payload = {});
  void add_gathered(Frame frame, std::span<const std::span<std::byte>> pieces);
  /// `fill` is given the place for the payload, of `frame.size` bytes.
  void add_filled(Frame frame, auto fill) {
    assert(used_ + sizeof frame + frame.size <= space_.size());
    fill(space_.subspan(used_ + sizeof frame, frame.size));
    finish(frame, frame.size);
  }

 private:
  void finish(Frame frame, std::size_t payload_bytes);

  std::span<std::byte> space_;
  std::size_t used_ = 0;
};

}  // namespace landfall::wire
