#include "protocol/urgent/pipe.hpp"

namespace landfall::protocol {
namespace {

constexpr std::int64_t most_undelivered_bytes = 128 << 10;

}  // namespace

Pipe::Pipe(Rank its_peer, Connection&& its_connection, wire::Position of_frames)
    : peer(its_peer), position(of_frames), connection(std::move(its_connection)) {
  // The kernel counts its own overhead too.
  connection.socket().limit_held_bytes(3 * most_undelivered_bytes);
  connection.socket().give_priority();
}

Pipe::Outcome Pipe::write(std::span<std::byte> frame) {
  Socket& socket = connection.socket();
  has_written = true;
  if ((room_bytes_ -= std::ssize(frame)) < 0) {
    const std::int64_t left_bytes =
        most_undelivered_bytes -
        static_cast<std::int64_t>(socket.undelivered_bytes() + frame.size());
    room_bytes_ = left_bytes;
    if (left_bytes < 0) return Outcome::dropped;
  }
  wire::seal_all(frame, position);
  const iovec whole = iovec_of(frame);
  const Moved moved = socket.write({&whole, 1});
  if (moved.bytes == frame.size()) return Outcome::written;
  return moved.error == 0 && moved.bytes == 0 ? Outcome::dropped : Outcome::broken;
}

}  // namespace landfall::protocol
