#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "protocol/base/connection.hpp"

namespace landfall::protocol {

/// The memory into which the control connections are read.
///
/// They share one buffer, and each keeps a copy of a frame's start until the rest comes. A long
/// frame comes in several reads, and would be copied out and back whole. So its connection takes
/// the buffer itself, reads on into it, and returns it when the frame is whole.
class ReadBuffers {
 public:
  /// Large enough to make system calls cheap, and small enough to stay in cache.
  static constexpr std::size_t buffer_bytes = (128 << 10) + wire::max_eager_bytes;
  using Buffer = std::unique_ptr<std::byte[]>;

  /// A connection's part: the start of a long frame, if one is under way.
  struct Unfinished {
    Buffer buffer;
    std::span<std::byte> bytes;
  };

  /// Reads about `most_bytes`, or the rest of a long frame if `may_finish`. What is `available`
  /// stays valid until the next call, whatever becomes of the connection.
  Moved read(Connection& connection, Unfinished& frame, std::span<const std::byte>& available,
             std::size_t most_bytes, bool may_finish) {
    if (!frame.buffer) return connection.read({shared_.get(), buffer_bytes}, available, most_bytes);

    const std::size_t length = wire::frame_length(frame.bytes);
    if (may_finish) most_bytes += length - frame.bytes.size();
    const std::span rest(std::to_address(frame.bytes.end()), frame.buffer.get() + buffer_bytes);
    const iovec into = iovec_of(rest.first(std::min(rest.size(), most_bytes)));
    const Moved moved = connection.socket().read({&into, 1});
    frame.bytes = {frame.bytes.data(), frame.bytes.size() + moved.bytes};
    if (frame.bytes.size() < length) return moved;

    available = std::exchange(frame.bytes, {});
    Buffer unused = std::exchange(shared_, std::move(frame.buffer));
    if (spares_.size() < most_spares) spares_.push_back(std::move(unused));
    return moved;
  }

  /// Takes back the end of what was available: the start of a frame, with any header verified.
  void keep(Connection& connection, Unfinished& frame, std::span<const std::byte> rest) {
    const std::size_t length = wire::frame_length(rest);
    if (length <= longest_copied_frame) return connection.keep(rest);
    std::size_t offset = rest.data() - shared_.get();
    if (offset + length > buffer_bytes) {
      std::ranges::copy(rest, shared_.get());
      offset = 0;
    }
    frame.bytes = {&shared_[offset], rest.size()};
    frame.buffer = replace_shared();
  }

  /// Returns the buffer that was last read into.
  Buffer replace_shared() {
    if (spares_.empty()) return std::exchange(shared_, make_buffer());
    Buffer spare = std::move(spares_.back());
    spares_.pop_back();
    return std::exchange(shared_, std::move(spare));
  }

 private:
  /// Only a few peers at a time have a share that allows longer ones.
  static constexpr std::size_t longest_copied_frame = sizeof(wire::Frame) + (64 << 10);
  static constexpr std::size_t most_spares = 3;

  static Buffer make_buffer() { return std::make_unique_for_overwrite<std::byte[]>(buffer_bytes); }

  Buffer shared_ = make_buffer();
  std::vector<Buffer> spares_;
};

}  // namespace landfall::protocol
