#include "bootstrap/rpc/put_through.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <span>

#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

constexpr int longest_silence_ms = 1000;

bool send_all(int socket, std::span<const std::byte> bytes) {
  for (pollfd interest{socket, POLLOUT, 0}; !bytes.empty();) {
    if (::poll(&interest, 1, longest_silence_ms) <= 0) return false;
    const ssize_t sent = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent <= 0) return false;
    bytes = bytes.subspan(static_cast<std::size_t>(sent));
  }
  return true;
}

bool pass_on(int from, int to) {
  std::array<std::byte, 16 << 10> buffer;
  const ssize_t read = ::recv(from, buffer.data(), buffer.size(), 0);
  return read > 0 && send_all(to, std::span(buffer).first(static_cast<std::size_t>(read)));
}

}  // namespace

void put_through(const os::Descriptor& caller, const wire::Endpoint& callee) {
  const os::Descriptor socket = os::start_connecting(callee);
  std::array ends{pollfd{caller.get(), POLLIN, 0}, pollfd{socket.get(), POLLIN, 0}};
  while (socket && ::poll(ends.data(), ends.size(), longest_silence_ms) > 0) {
    const std::size_t from = ends[0].revents != 0 ? 0 : 1;
    if (!pass_on(ends[from].fd, ends[1 - from].fd)) return;
  }
}

}  // namespace landfall::bootstrap
