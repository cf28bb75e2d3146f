#include "net/network.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>
#include <string_view>

#include "os/socket.hpp"

namespace landfall::net {

using protocol::Moved;

class Network::TcpSocket final : public protocol::Socket {
 public:
  TcpSocket(Network& network, os::Descriptor descriptor)
      : network_(network), descriptor_(std::move(descriptor)) {
    const int on = 1;
    setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    // The grant window does the congestion control. Reno, which every process may choose, adds no
    // pacing and no probing pauses to it.
    constexpr std::string_view reno = "reno";
    setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_CONGESTION, reno.data(), reno.size());
    // What the kernel has not taken can still be overtaken by something more urgent.
    const int unsent_bytes = 1 << 20;
    setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_bytes,
               sizeof unsent_bytes);
    network_.peak_sockets_ = std::max(network_.peak_sockets_, ++network_.open_sockets_);
  }

  ~TcpSocket() override {
    unwatch();  // A forked child's copy of the descriptor would keep it in the poller.
    --network_.open_sockets_;
  }

  Moved read(std::span<const iovec> into) override {
    msghdr message = message_of(into);
    const ssize_t result = recvmsg(descriptor_.get(), &message, 0);
    return result == 0 ? Moved{.error = ECONNRESET} : moved(result);
  }

  Moved write(std::span<const iovec> from) override {
    const msghdr message = message_of(from);
    return moved(sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL));
  }

  void watch(protocol::LoopIndex loop, protocol::Token token, bool writable) override {
    const bool is_new = poller_ == nullptr;
    poller_ = &network_.poller(loop);
    poller_->watch(descriptor_.get(), token, writable ? EPOLLIN | EPOLLOUT : EPOLLIN, is_new);
  }

  void unwatch() override {
    if (poller_ != nullptr) std::exchange(poller_, nullptr)->unwatch(descriptor_.get());
  }

  void shut_down() override {
    unwatch();
    shutdown(descriptor_.get(), SHUT_RDWR);
  }

  [[nodiscard]] bool is_connected() const override {
    sockaddr_storage address{};
    socklen_t length = sizeof address;
    return getpeername(descriptor_.get(), reinterpret_cast<sockaddr*>(&address), &length) == 0;
  }

 private:
  static msghdr message_of(std::span<const iovec> parts) {
    msghdr message{};
    message.msg_iov = const_cast<iovec*>(parts.data());
    message.msg_iovlen = parts.size();
    return message;
  }

  static Moved moved(ssize_t result) {
    if (result >= 0) return {.bytes = static_cast<std::size_t>(result)};
    return {.error = errno == EAGAIN || errno == EINTR ? 0 : errno};
  }

  Network& network_;
  os::Descriptor descriptor_;
  Poller* poller_ = nullptr;
};

Network::Network(os::Descriptor listener, unsigned loops)
    : pollers_(loops), listener_(std::move(listener)) {
  poller(protocol::control_loop).watch(listener_.get(), listener_token, EPOLLIN, true);
}

protocol::Opened Network::wrap(os::Descriptor descriptor) {
  if (!descriptor) return {.error = errno};
  return {.socket = std::make_unique<TcpSocket>(*this, std::move(descriptor))};
}

protocol::Opened Network::dial(const wire::Endpoint& endpoint) {
  return wrap(os::start_connecting(endpoint));
}

protocol::Opened Network::accept() {
  auto opened = wrap(
      os::Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
  if (opened.error == EAGAIN || opened.error == EINTR || opened.error == ECONNABORTED) return {};
  return opened;
}

void Network::set_accepting(bool accepting) {
  if (!listener_) return;
  poller(protocol::control_loop)
      .watch(listener_.get(), listener_token, accepting ? EPOLLIN : 0U, false);
}

void Network::stop_listening() {
  poller(protocol::control_loop).unwatch(listener_.get());
  listener_ = {};
  --open_sockets_;
}

}  // namespace landfall::net
