#include "net/lender.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>

namespace landfall::net {
namespace {

bool are_descriptors_plentiful() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur >= 1024;
}

}  // namespace

Lender::Lender(unsigned most_pipes) : unopened_(are_descriptors_plentiful() ? most_pipes : 0) {
  idle_.reserve(unopened_);
}

std::optional<ssize_t> Lender::lend(int socket, std::span<const std::byte> bytes) {
  std::optional<Pipe> pipe = take_pipe();
  if (!pipe) return std::nullopt;
  std::size_t sent = 0;
  std::size_t piped = 0;
  int error = 0;
  while (sent < bytes.size() && piped == 0) {
    const iovec rest{const_cast<std::byte*>(&bytes[sent]), bytes.size() - sent};
    // A sandbox may forbid this, and a device's memory has no pages to lend.
    const ssize_t taken = vmsplice(pipe->in.get(), &rest, 1, SPLICE_F_NONBLOCK);
    if (taken <= 0) break;
    piped = taken;
    const unsigned more = piped < rest.iov_len ? SPLICE_F_MORE : 0;
    const ssize_t written =
        splice(pipe->out.get(), nullptr, socket, nullptr, piped, SPLICE_F_NONBLOCK | more);
    if (written < 0) {
      error = errno;
    } else {
      sent += written;
      piped -= written;
    }
  }
  give_back(std::move(*pipe), piped);
  if (sent > 0) return sent;
  if (error != EAGAIN && error != ECONNRESET) return std::nullopt;
  errno = error;
  return -1;
}

/// Pipes keep their usual size, since larger ones would use up a quota of all the user's processes.
std::optional<Lender::Pipe> Lender::take_pipe() {
  const std::scoped_lock lock(mutex_);
  if (!idle_.empty()) {
    Pipe pipe = std::move(idle_.back());
    idle_.pop_back();
    return pipe;
  }
  if (unopened_ == 0) return std::nullopt;
  if (!drain_) drain_ = os::Descriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
  std::array<int, 2> ends{};
  if (!drain_ || pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  --unopened_;
  return Pipe{.out = os::Descriptor(ends[0]), .in = os::Descriptor(ends[1])};
}

void Lender::give_back(Pipe pipe, std::size_t left_bytes) {
  const bool is_empty =
      left_bytes == 0 || splice(pipe.out.get(), nullptr, drain_.get(), nullptr, left_bytes,
                                SPLICE_F_NONBLOCK) == static_cast<ssize_t>(left_bytes);
  const std::scoped_lock lock(mutex_);
  if (is_empty) idle_.push_back(std::move(pipe));
}

}  // namespace landfall::net
