#include "membership/line.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "os/socket.hpp"
#include "wire/checksum.hpp"

namespace landfall::membership {
namespace {

struct Header {
  std::uint32_t bytes = 0;
  std::uint32_t checksum = 0;
};

constexpr std::size_t largest_message = 32 << 20;

std::uint32_t checksum_of(std::string_view body) {
  return wire::checksum(std::as_bytes(std::span(body)));
}

/// A large message must not leave its buffer behind in each of the keeper's lines.
void drop_front(std::string& buffer, std::size_t bytes) {
  if (buffer.erase(0, bytes).empty()) buffer.shrink_to_fit();
}

}  // namespace

Line::Line(os::Descriptor socket) : socket_(std::move(socket)) {
  const int yes = 1;
  const int seconds = 30;
  const linger in_order{};
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &in_order, sizeof in_order);
  // Firewalls forget a connection that has been silent for some minutes.
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, &yes, sizeof yes);
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
}

void Line::break_off() {
  if (socket_) os::reset_on_close(socket_);
  state_ = State::broken;
}

void Line::send_bytes(std::string_view body) {
  wire::append(output_,
               wire::bytes_of(Header{static_cast<std::uint32_t>(body.size()), checksum_of(body)}));
  output_ += body;
  flush();
}

void Line::flush() {
  if (!is_open() || !has_output()) return;
  const ssize_t sent = ::send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN ? void() : break_off();
  moved_bytes_ += sent;
  drop_front(output_, sent);
}

bool Line::read_more() {
  std::array<char, 16 << 10> buffer;
  const ssize_t read = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (read > 0) {
    input_.append(buffer.data(), read);
    moved_bytes_ += read;
  } else if (read == 0 && !has_input()) {
    state_ = State::ended;
  } else if (read == 0 || errno != EAGAIN) {
    break_off();
  }
  return read > 0;
}

std::optional<std::string> Line::receive_bytes() {
  while (is_open()) {
    if (input_.size() >= sizeof(Header)) {
      const auto header = wire::load<Header>(std::as_bytes(std::span(input_)));
      if (header.bytes > largest_message) break_off();
      if (input_.size() - sizeof header >= header.bytes) {
        std::string body = input_.substr(sizeof header, header.bytes);
        drop_front(input_, sizeof header + header.bytes);
        if (checksum_of(body) == header.checksum) return body;
        break_off();
      }
    }
    if (!is_open() || !read_more()) break;
  }
  return std::nullopt;
}

}  // namespace landfall::membership
