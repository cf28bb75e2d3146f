#include "protocol/base/connection.hpp"

#include <algorithm>
#include <array>

namespace landfall::protocol {
namespace {

/// Frees a large buffer that has emptied, or a thousand quiet connections would each keep one.
void trim(std::vector<std::byte>& buffer) {
  if (buffer.empty() && buffer.capacity() > 8192) buffer = std::vector<std::byte>();
}

}  // namespace

Connection::Connection(std::unique_ptr<Socket> socket, Token token, LoopIndex loop)
    : socket_(std::move(socket)), token_(token), loop_(loop) {
  socket_->watch(loop_, token_, false);
}

std::unique_ptr<Connection> Connection::hand_over() {
  socket_->unwatch();
  return std::make_unique<Connection>(std::move(*this));
}

std::unique_ptr<Socket> Connection::release() {
  socket_->unwatch();
  return std::move(socket_);
}

void Connection::replace_socket(std::unique_ptr<Socket> socket) {
  socket_ = std::move(socket);
  move_to(loop_);
}

void Connection::move_to(LoopIndex loop) {
  loop_ = loop;
  socket_->watch(loop_, token_, awaits_writable_);
}

void Connection::await_writable(bool wanted) {
  if (std::exchange(awaits_writable_, wanted) != wanted) socket_->watch(loop_, token_, wanted);
}

void Connection::hold(std::span<const std::byte> bytes) {
  unwritten_.insert(unwritten_.end(), bytes.begin(), bytes.end());
}

void Connection::hold(wire::Frame header) {
  seal(header);
  hold(wire::bytes_of(header));
}

int Connection::write(std::span<const std::byte> bytes) {
  if (unwritten_.empty() && bytes.empty()) return 0;
  const std::array parts{iovec_of(unwritten_), iovec_of(bytes)};
  const Moved moved = socket_->write(std::span(parts).subspan(unwritten_.empty() ? 1 : 0));

  const std::size_t old_bytes = std::min(moved.bytes, unwritten_.size());
  unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ptrdiff_t(old_bytes));
  hold(bytes.subspan(moved.bytes - old_bytes));
  trim(unwritten_);
  return moved.error;
}

void Connection::hang_up() {
  hold({.type = wire::FrameType::hang_up});
  write();
}

wire::Parsed Connection::parse(std::span<const std::byte> bytes) {
  const wire::Parsed parsed = wire::parse(bytes, next_read_);
  if (parsed.status == wire::Parsed::Status::whole) ++next_read_;
  return parsed;
}

Moved Connection::read(std::span<std::byte> scratch, std::span<const std::byte>& available,
                       std::size_t most_bytes) {
  const std::size_t kept = partial_.size();
  const iovec rest = iovec_of(scratch.subspan(kept, std::min(scratch.size() - kept, most_bytes)));
  const Moved moved = socket_->read({&rest, 1});
  available = scratch.first(kept + moved.bytes);
  // A long frame that comes packet by packet must not be copied back and forth for each.
  if (available.size() < wire::frame_length(partial_)) {
    keep(std::exchange(available, {}).subspan(kept));
  } else {
    std::ranges::copy(partial_, scratch.begin());
    partial_.clear();
  }
  return moved;
}

void Connection::keep(std::span<const std::byte> partial_frame) {
  partial_.insert(partial_.end(), partial_frame.begin(), partial_frame.end());
  trim(partial_);
}

}  // namespace landfall::protocol
