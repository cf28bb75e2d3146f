#include "tests/cluster/proxy.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <thread>
#include <tuple>

#include "launch/process/command.hpp"

namespace landfall::test {
namespace {

constexpr std::uint16_t proxy_port = 15001;
constexpr int own_mark = 1;
constexpr int original_destination = 80;  // SO_ORIGINAL_DST, whose header clashes with glibc's.

os::Descriptor make_socket() {
  os::Descriptor made(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  constexpr int on = 1;
  setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(made.get(), SOL_SOCKET, SO_MARK, &own_mark, sizeof own_mark);
  return made;
}

}  // namespace

Proxy& Proxy::start() {
  static Proxy& proxy = *new Proxy;
  return proxy;
}

Proxy::Proxy() : listener_(make_socket()) {
  const sockaddr_in address{AF_INET, htons(proxy_port), {htonl(INADDR_LOOPBACK)}, {}};
  EXPECT_EQ(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  EXPECT_EQ(listen(listener_.get(), SOMAXCONN), 0);
  launch::run_command(
      {"/usr/sbin/nft",
       fmt::format("table ip mesh {{ chain out {{ type nat hook output priority -100; "
                   "meta mark != {} meta l4proto tcp redirect to :{}; }}; }}",
                   own_mark, proxy_port)});
  std::thread([this] {
    for (;;) {
      os::Descriptor near(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      std::thread([this, near = std::move(near), number = ++accepted_] {
        serve(near, number);
      }).detach();
    }
  }).detach();
}

void Proxy::keep_ports_on(const std::string& address) {
  other_address_ = inet_addr(address.c_str());
}

void Proxy::bind_like_caller(const os::Descriptor& far, const os::Descriptor& near) const {
  sockaddr_in caller{};
  socklen_t length = sizeof caller;
  auto* const address = reinterpret_cast<sockaddr*>(&caller);
  if (getpeername(near.get(), address, &length) != 0) return;
  caller.sin_addr.s_addr = other_address_;
  // If the port is still taken, this one connection gets another.
  std::ignore = bind(far.get(), address, length);
}

void Proxy::serve(const os::Descriptor& near, unsigned number) const {
  sockaddr address{};
  socklen_t length = sizeof address;
  const os::Descriptor far = make_socket();
  if (other_address_ != 0) bind_like_caller(far, near);
  if (getsockopt(near.get(), IPPROTO_IP, original_destination, &address, &length) != 0 ||
      connect(far.get(), &address, length) != 0) {
    return;
  }
  std::array<pollfd, 2> ends{{{near.get(), POLLIN, 0}, {far.get(), POLLIN, 0}}};
  std::array<char, 16 << 10> bytes;
  while (poll(ends.data(), ends.size(), -1) > 0) {
    for (const bool outward : {true, false}) {
      const pollfd& from = outward ? ends.front() : ends.back();
      if (from.revents == 0) continue;
      const ssize_t size = recv(from.fd, bytes.data(), bytes.size(), 0);
      if (size <= 0) return;
      if (number <= (outward ? swallowed_outward_ : swallowed_inward_)) continue;
      if (send((outward ? far : near).get(), bytes.data(), size, MSG_NOSIGNAL) != size) return;
    }
  }
}

}  // namespace landfall::test
