// Sockets, and the other descriptors that a thread can wait for.

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cstring>

#include "os/socket.hpp"
#include "tests/sim/plane/host/calls.hpp"
#include "tests/sim/plane/host/pipe.hpp"
#include "tests/sim/plane/host/socket.hpp"

namespace landfall::sim::plane {
namespace {

Scheduler& world() { return Scheduler::instance(); }

template <typename Kind>
int open_file() {
  return add_file(std::make_shared<Kind>(*Scheduler::caller()));
}

/// Runs `use` on the file, if the descriptor is one of that kind.
template <typename Kind = Socket>
auto with(int descriptor, auto use) -> decltype(use(std::declval<Kind&>())) {
  Kind* const file = find_file<Kind>(descriptor);
  return file != nullptr ? use(*file) : result_of(EBADF);
}

Time deadline_in(int milliseconds) {
  return milliseconds < 0 ? never : world().now() + std::chrono::milliseconds(milliseconds);
}

int give(const wire::Endpoint& endpoint, sockaddr* address, socklen_t* length) {
  if (address == nullptr) return 0;
  const os::SocketAddress given(endpoint);
  std::memcpy(address, given.get(), std::min(*length, given.length));
  *length = given.length;
  return 0;
}

ssize_t read_from(int descriptor, std::span<const iovec> parts) {
  const ssize_t moved = with<Stream>(descriptor, [&](Stream& from) { return from.read(parts); });
  return moved < 0 ? result_of(static_cast<int>(-moved)) : moved;
}

ssize_t write_to(int descriptor, std::span<const iovec> parts) {
  std::string bytes;
  for (const iovec& part : parts) bytes.append(static_cast<char*>(part.iov_base), part.iov_len);
  const ssize_t moved =
      with<Stream>(descriptor, [&](Stream& to) { return to.write(std::move(bytes)); });
  if (moved < 0) return result_of(static_cast<int>(-moved));
  world().note_write();
  return moved;
}

int wait_for_events(int descriptor, epoll_event* events, int most, int milliseconds) {
  return with<Epoll>(descriptor, [&](Epoll& epoll) {
    world().await_files([&] { return epoll.events() != 0; }, deadline_in(milliseconds));
    return static_cast<int>(epoll.collect({events, static_cast<std::size_t>(most)}));
  });
}

bool is_simulated(int descriptor) { return find_file(descriptor) != nullptr; }

std::string name_in(const sockaddr* address, socklen_t length) {
  return {reinterpret_cast<const char*>(address), length};
}

tcp_info statistics_of(const Socket& socket) {
  tcp_info info{};
  info.tcpi_rtt = info.tcpi_min_rtt = socket.round_trip() / 1us;
  info.tcpi_advmss = 1448;
  info.tcpi_unacked = socket.callers();
  info.tcpi_bytes_acked = socket.acknowledged_bytes() + (socket.is_connected() ? 1 : 0);
  return info;
}

}  // namespace

HOST_CALL(socket, int, (int family, int type, int protocol), (family, type, protocol)) {
  if (family == AF_UNIX) return open_file<Pipe>();
  if (family != AF_INET) return result_of(EAFNOSUPPORT);
  const int descriptor = open_file<Socket>();
  find_file<Socket>(descriptor)->is_datagram = (type & SOCK_DGRAM) != 0;
  return descriptor;
}

HOST_CALL(bind, int, (int fd, const sockaddr* address, socklen_t length), (fd, address, length)) {
  if (auto* const local = find_file<Pipe>(fd))
    return result_of(local->listen_as(name_in(address, length)));
  return with(fd, [&](Socket& it) { return result_of(it.bind(os::endpoint_of(*address))); });
}

HOST_CALL(listen, int, (int fd, int backlog), (fd, backlog)) {
  if (find_file<Pipe>(fd) != nullptr) return 0;
  return with(fd, [](Socket& socket) { return result_of(socket.listen()); });
}

HOST_CALL(accept4, int, (int fd, sockaddr* address, socklen_t* length, int flags),
          (fd, address, length, flags)) {
  return with(fd, [&](Socket& listener) {
    std::shared_ptr<Socket> socket = listener.accept();
    if (!socket) return result_of(EAGAIN);
    give(socket->remote(), address, length);
    return add_file(std::move(socket));
  });
}

HOST_CALL(connect, int, (int fd, const sockaddr* address, socklen_t length),
          (fd, address, length)) {
  if (auto* const local = find_file<Pipe>(fd))
    return result_of(local->call(name_in(address, length)));
  return with(fd, [&](Socket& socket) {
    socket.aim_at(os::endpoint_of(*address));
    if (socket.is_datagram) return 0;
    socket.connect();
    return result_of(EINPROGRESS);
  });
}

HOST_CALL(recv, ssize_t, (int fd, void* bytes, size_t size, int flags), (fd, bytes, size, flags)) {
  return read_from(fd, std::array{iovec{bytes, size}});
}

HOST_CALL(read, ssize_t, (int fd, void* bytes, size_t size), (fd, bytes, size)) {
  if (!is_simulated(fd)) return __real_read(fd, bytes, size);
  return read_from(fd, std::array{iovec{bytes, size}});
}

HOST_CALL(write, ssize_t, (int fd, const void* bytes, size_t size), (fd, bytes, size)) {
  if (!is_simulated(fd)) return __real_write(fd, bytes, size);
  return write_to(fd, std::array{iovec{const_cast<void*>(bytes), size}});
}

HOST_CALL(recvmsg, ssize_t, (int fd, msghdr* message, int flags), (fd, message, flags)) {
  return read_from(fd, {message->msg_iov, message->msg_iovlen});
}

HOST_CALL(send, ssize_t, (int fd, const void* bytes, size_t size, int flags),
          (fd, bytes, size, flags)) {
  return write_to(fd, std::array{iovec{const_cast<void*>(bytes), size}});
}

HOST_CALL(sendmsg, ssize_t, (int fd, const msghdr* message, int flags), (fd, message, flags)) {
  return write_to(fd, {message->msg_iov, message->msg_iovlen});
}

HOST_CALL(shutdown, int, (int fd, int how), (fd, how)) {
  return with<Stream>(fd, [](Stream& stream) {
    stream.shut_down();
    return 0;
  });
}

HOST_CALL(close, int, (int fd), (fd)) {
  if (fd < first_descriptor && !is_simulated(fd)) return __real_close(fd);
  close_file(fd);
  return 0;
}

HOST_CALL(getsockname, int, (int fd, sockaddr* address, socklen_t* length), (fd, address, length)) {
  return with(fd, [&](Socket& socket) { return give(socket.local(), address, length); });
}

HOST_CALL(getpeername, int, (int fd, sockaddr* address, socklen_t* length), (fd, address, length)) {
  return with(fd, [&](Socket& socket) {
    return socket.is_connected() ? give(socket.remote(), address, length) : result_of(ENOTCONN);
  });
}

HOST_CALL(setsockopt, int, (int fd, int level, int option, const void* value, socklen_t length),
          (fd, level, option, value, length)) {
  return with(fd, [&](Socket& socket) {
    if (level == SOL_SOCKET && option == SO_LINGER)
      socket.resets_on_close = static_cast<const linger*>(value)->l_onoff != 0;
    socket.defers_accept |= level == IPPROTO_TCP && option == TCP_DEFER_ACCEPT;
    return 0;
  });
}

HOST_CALL(getsockopt, int, (int fd, int level, int option, void* value, socklen_t* length),
          (fd, level, option, value, length)) {
  if (const auto* const local = find_file<Pipe>(fd); local != nullptr && option == SO_PEERCRED) {
    *static_cast<ucred*>(value) = {local->callee(), geteuid(), getegid()};
    return 0;
  }
  return with(fd, [&](Socket& socket) {
    if (level != IPPROTO_TCP || option != TCP_INFO) return result_of(ENOPROTOOPT);
    const tcp_info info = statistics_of(socket);
    std::memcpy(value, &info, std::min<std::size_t>(*length, sizeof info));
    return 0;
  });
}

HOST_CALL(ioctl, int, (int fd, unsigned long request, void* value), (fd, request, value)) {
  if (const auto* const stream = find_file<Stream>(fd); stream != nullptr && request == FIONREAD) {
    *static_cast<int*>(value) = static_cast<int>(stream->unread_bytes());
    return 0;
  }
  return with(fd, [&](Socket& socket) {
    if (request != SIOCOUTQ) return result_of(EOPNOTSUPP);
    *static_cast<int*>(value) = static_cast<int>(socket.unacknowledged_bytes());
    return 0;
  });
}

HOST_CALL(poll, int, (pollfd * list, nfds_t count, int milliseconds), (list, count, milliseconds)) {
  const auto& files = Scheduler::caller()->files;
  const auto count_ready = [&] {
    int ready = 0;
    for (pollfd& each : std::span(list, count)) {
      const auto file = files.find(each.fd);
      const std::uint32_t events = file == files.end() ? 0 : file->second->events();
      each.revents = static_cast<short>(events & (each.events | POLLERR | POLLHUP));
      ready += each.revents != 0 ? 1 : 0;
    }
    return ready;
  };
  world().await_files([&] { return count_ready() > 0; }, deadline_in(milliseconds));
  return count_ready();
}

HOST_CALL(epoll_create1, int, (int flags), (flags)) { return open_file<Epoll>(); }

HOST_CALL(epoll_ctl, int, (int fd, int operation, int watched, epoll_event* interest),
          (fd, operation, watched, interest)) {
  return with<Epoll>(
      fd, [&](Epoll& epoll) { return result_of(epoll.control(operation, watched, interest)); });
}

HOST_CALL(epoll_wait, int, (int fd, epoll_event* events, int most, int milliseconds),
          (fd, events, most, milliseconds)) {
  return wait_for_events(fd, events, most, milliseconds);
}

HOST_CALL(epoll_pwait, int,
          (int fd, epoll_event* events, int most, int milliseconds, const sigset_t* signals),
          (fd, events, most, milliseconds, signals)) {
  return wait_for_events(fd, events, most, milliseconds);
}

HOST_CALL(eventfd, int, (unsigned count, int flags), (count, flags)) {
  return open_file<Counter>();
}

HOST_CALL(eventfd_write, int, (int fd, std::uint64_t count), (fd, count)) {
  return with<Counter>(fd, [&](Counter& counter) {
    counter.add(count);
    return 0;
  });
}

HOST_CALL(eventfd_read, int, (int fd, std::uint64_t* count), (fd, count)) {
  return with<Counter>(fd, [&](Counter& counter) {
    *count = counter.take();
    return result_of(*count == 0 ? EAGAIN : 0);
  });
}

HOST_CALL(timerfd_create, int, (int clock, int flags), (clock, flags)) {
  return open_file<Counter>();
}

HOST_CALL(timerfd_settime, int, (int fd, int flags, const itimerspec* setting, itimerspec* old),
          (fd, flags, setting, old)) {
  return with<Counter>(fd, [&](Counter& timer) {
    const Time from = (flags & TFD_TIMER_ABSTIME) != 0 ? Time{} : world().now();
    timer.set_timer(from + duration_of(setting->it_value));
    return 0;
  });
}

}  // namespace landfall::sim::plane
