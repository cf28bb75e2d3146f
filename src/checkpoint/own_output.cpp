#include "checkpoint/own_output.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <iostream>
#include <thread>

#include "checkpoint/failure.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

using namespace std::chrono_literals;

std::atomic<bool> has_failed_to_flush = false;

/// 0 if neither standard stream leads straight to that pipe.
std::uint64_t bytes_in(std::uint64_t pipe) {
  int count = 0;
  for (const int file : {STDOUT_FILENO, STDERR_FILENO}) {
    struct stat status {};
    if (::fstat(file, &status) == 0 && S_ISFIFO(status.st_mode) && status.st_ino == pipe &&
        ::ioctl(file, FIONREAD, &count) == 0)
      break;
  }
  return count;
}

}  // namespace

/// The stream's state says nothing, since programs set it to silence a rank.
void flush_own_stream() {
  auto* const buffer = dynamic_cast<std::filebuf*>(std::cout.rdbuf());
  has_failed_to_flush = buffer != nullptr && buffer->is_open() && buffer->pubsync() != 0;
}

void write_own_output() {
  struct stat output {};
  const int file = ::fileno(stdout);
  if (::fstat(file, &output) != 0 && errno == EBADF) return;  // The program has closed it.
  if (!has_failed_to_flush && std::fflush(stdout) == 0 && std::ferror(stdout) == 0 &&
      (!S_ISREG(output.st_mode) || ::fdatasync(file) == 0 || errno == EINVAL))
    return;
  fail(ErrorCode::bad_checkpoint,
       "not all of its standard output could be written, so the checkpoint stays");
}

void await_own_lines(const bootstrap::BoardSlot& slot, const Channel& node, const Waiter& waiter) {
  const Clock::time_point began = Clock::now();
  bool has_warned = false;
  for (std::size_t stream = 0; stream < bootstrap::BoardSlot::streams; ++stream) {
    const std::uint64_t pipe = slot.marks_of(stream).pipe;
    for (std::uint64_t wanted = UINT64_MAX; pipe != 0; waiter.require_view()) {
      // Bytes on their way out of the pipe may count twice, so the least sum is the true one.
      const std::uint64_t unread = bytes_in(pipe);
      const bootstrap::OutputMarks marks = slot.marks_of(stream);
      wanted = std::min(wanted, marks.taken + unread);
      if (marks.safe >= wanted || marks.pipe != pipe) break;
      if (marks.wanted != wanted) slot.set_wanted(stream, wanted);
      const Clock::duration waited = Clock::now() - began;
      if (waited >= detail::warn_after_of(node) && !std::exchange(has_warned, true))
        detail::log_warning(node,
                            "a save waits for this host's agent to pass on the rank's output");
      std::this_thread::sleep_for(std::clamp<Clock::duration>(waited / 8, 100us, 20ms));
    }
  }
}

}  // namespace landfall::checkpoint
