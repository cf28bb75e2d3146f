#include "tests/cluster/tap.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <forward_list>
#include <vector>

#include "os/socket.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" {
ssize_t __real_recvmsg(int fd, msghdr* message, int flags);
ssize_t __real_sendmsg(int fd, const msghdr* message, int flags);
int __real_listen(int fd, int backlog);
}

namespace landfall::test {
namespace {

std::atomic<const Tap*> installed = nullptr;

/// Makes `call` on the front of `message`, and shows `hook` what it moved.
template <typename Call, typename Hook>
ssize_t pass(msghdr& message, std::size_t most_bytes, Call call, const Hook& hook) {
  const std::span<iovec> whole(message.msg_iov, message.msg_iovlen);
  std::vector<iovec> parts(whole.begin(), whole.end());
  for (iovec& part : parts) most_bytes -= part.iov_len = std::min(part.iov_len, most_bytes);
  message.msg_iov = parts.data();
  const ssize_t moved = call(message);
  message.msg_iov = whole.data();
  std::size_t unseen = hook && moved > 0 ? moved : 0;
  for (const iovec& part : parts) {
    const std::size_t size = std::min(part.iov_len, unseen);
    if (size > 0) hook({static_cast<std::byte*>(part.iov_base), size});
    unseen -= size;
  }
  return moved;
}

msghdr message_of(iovec& part) {
  msghdr message{};
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  return message;
}

}  // namespace

void install(Tap tap) {
  static std::forward_list<Tap> taps;  // A thread may still be inside an earlier one.
  installed = &taps.emplace_front(std::move(tap));
}

bool contains(std::span<const std::byte> bytes, std::span<const std::byte> part) {
  return memmem(bytes.data(), bytes.size(), part.data(), part.size()) != nullptr;
}

extern "C" {

ssize_t __wrap_recvmsg(int fd, msghdr* message, int flags) {
  const auto call = [&](msghdr& each) { return __real_recvmsg(fd, &each, flags); };
  const Tap* const tap = installed;
  if (tap == nullptr || (flags & (MSG_TRUNC | MSG_PEEK)) != 0) return call(*message);
  return pass(*message, tap->most_bytes_per_call, call, tap->received);
}

ssize_t __wrap_sendmsg(int fd, const msghdr* message, int flags) {
  const auto call = [&](const msghdr& each) { return __real_sendmsg(fd, &each, flags); };
  const Tap* const tap = installed;
  if (tap == nullptr) return call(*message);
  msghdr copy = *message;
  return pass(copy, tap->most_bytes_per_call, call, tap->sent);
}

ssize_t __wrap_recv(int fd, void* data, std::size_t size, int flags) {
  iovec part{data, size};
  msghdr message = message_of(part);
  return __wrap_recvmsg(fd, &message, flags);
}

ssize_t __wrap_send(int fd, const void* data, std::size_t size, int flags) {
  iovec part{const_cast<void*>(data), size};
  const msghdr message = message_of(part);
  return __wrap_sendmsg(fd, &message, flags);
}

int __wrap_listen(int fd, int backlog) {
  const Tap* const tap = installed;
  if (tap == nullptr) return __real_listen(fd, backlog);
  const int result = __real_listen(fd, std::min(backlog, tap->most_backlog));
  if (result == 0 && tap->listening) {
    sockaddr_storage storage{};
    socklen_t length = sizeof storage;
    auto* const address = reinterpret_cast<sockaddr*>(&storage);
    getsockname(fd, address, &length);
    tap->listening(os::endpoint_of(*address).port);
  }
  return result;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace landfall::test
