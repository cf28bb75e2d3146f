#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/base/host.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

inline iovec iovec_of(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

/// A socket that deals in whole frames. It keeps the tail of a short write and the head of a short
/// read, so that no half-moved frame points into an application's buffer.
class Connection {
 public:
  Connection(std::unique_ptr<Socket> socket, Token token, LoopIndex loop = control_loop);

  [[nodiscard]] Socket& socket() const { return *socket_; }
  [[nodiscard]] Token token() const { return token_; }
  [[nodiscard]] LoopIndex loop() const { return loop_; }
  /// Leaves the control loop, on the way to a mover's.
  std::unique_ptr<Connection> hand_over();
  /// Gives up the socket, which then reports to no loop. No bytes may be held.
  std::unique_ptr<Socket> release();
  /// Before any byte has moved.
  void replace_socket(std::unique_ptr<Socket> socket);
  void move_to(LoopIndex loop);
  void await_writable(bool wanted);

  /// The handshake says where the count of each direction's frames starts.
  void write_from(wire::Position first) { next_written_ = first; }
  void read_from(wire::Position first) { next_read_ = first; }
  /// Gives frames their places. They must be the next that are held or written.
  void seal(wire::Frame& header) { wire::seal(header, next_written_++); }
  std::span<const std::byte> seal(std::span<std::byte> frames) {
    next_written_ = wire::seal_all(frames, next_written_);
    return frames;
  }
  /// Takes the next frame from the front of `bytes`, if it is whole.
  wire::Parsed parse(std::span<const std::byte> bytes);
  /// Takes the next header. False if it is damaged or out of place.
  bool verify(const wire::Frame& header) { return wire::is_intact(header, next_read_++); }

  /// Keeps `bytes` to go ahead of the next write.
  void hold(std::span<const std::byte> bytes);
  /// Seals it first.
  void hold(wire::Frame header);
  /// Writes what is held and then `bytes`, and holds the rest. Returns an errno value, or 0.
  int write(std::span<const std::byte> bytes = {});
  /// Says, as far as the socket takes it, that the close which follows is no fault.
  void hang_up();
  [[nodiscard]] std::size_t held_bytes() const { return unwritten_.size(); }
  [[nodiscard]] bool holds_output() const { return !unwritten_.empty(); }
  [[nodiscard]] std::size_t partial_bytes_read() const { return partial_.size(); }

  /// Reads into `scratch`, after the part of a frame that was kept. Nothing is `available` until
  /// that frame is whole. The result counts only the new bytes.
  Moved read(std::span<std::byte> scratch, std::span<const std::byte>& available,
             std::size_t most_bytes = wire::max_chunk_bytes);
  /// Takes back what the caller could not use: the start of a frame, with any header verified.
  void keep(std::span<const std::byte> partial_frame);

 private:
  std::unique_ptr<Socket> socket_;
  Token token_;
  LoopIndex loop_;
  bool awaits_writable_ = false;
  wire::Position next_written_ = 0;
  wire::Position next_read_ = 0;
  std::vector<std::byte> unwritten_;
  std::vector<std::byte> partial_;
};

}  // namespace landfall::protocol
