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
#include "protocol/base/printer.hpp"

namespace landfall::checkpoint {
namespace {

using namespace std::chrono_literals;
using bootstrap::BoardSlot;
using bootstrap::Mark;

std::atomic<bool> has_failed_to_flush = false;

bool leads_to(int file, std::uint64_t pipe) {
  struct stat status {};
  return ::fstat(file, &status) == 0 && S_ISFIFO(status.st_mode) && status.st_ino == pipe;
}

/// 0 if neither standard stream leads straight to that pipe.
std::uint64_t bytes_in(std::uint64_t pipe) {
  int count = 0;
  for (const int file : {STDOUT_FILENO, STDERR_FILENO}) {
    if (leads_to(file, pipe) && ::ioctl(file, FIONREAD, &count) == 0) break;
  }
  return count;
}

/// The launcher only writes on the board, so nothing wakes this thread.
void await_launcher(const Channel& node, const Waiter& waiter,
                    absl::FunctionRef<bool(Clock::duration waited)> is_done) {
  const Clock::time_point began = Clock::now();
  bool has_warned = false;
  for (Clock::duration waited{}; !is_done(waited); waited = Clock::now() - began) {
    waiter.require_view();
    if (waited >= detail::warn_after_of(node) && !std::exchange(has_warned, true))
      detail::log_warning(node, "the checkpoints wait for the launcher to take this rank's output");
    std::this_thread::sleep_for(std::clamp<Clock::duration>(waited / 8, 100us, 20ms));
  }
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

void OwnLines::await(const BoardSlot& board, const Channel& node, const Waiter& waiter) {
  for (std::size_t stream = 0; stream < BoardSlot::streams; ++stream) {
    const std::uint64_t pipe = board.if_usable().get(Mark::pipe, stream);
    if (pipe == 0) continue;
    const std::uint64_t warnings =
        leads_to(STDERR_FILENO, pipe) ? protocol::Printer::printed_bytes.load() : 0;
    Stream& last = streams_.at(stream);
    std::uint64_t written = UINT64_MAX;
    std::uint64_t wanted = 0;
    await_launcher(node, waiter, [&](Clock::duration) {
      const BoardSlot slot = board.if_usable();
      // Bytes on their way out of the pipe may count twice, so the least sum is the true one.
      const std::uint64_t unread = slot.file >= 0 ? bytes_in(pipe) : 0;
      written = std::min(written, unread + slot.get(Mark::taken, stream));
      wanted = written - warnings == last.printed ? std::min(last.end, written) : written;
      if (slot.get(Mark::safe, stream) >= wanted || slot.get(Mark::pipe, stream) != pipe)
        return true;
      slot.set(Mark::wanted, wanted, stream);
      return false;
    });
    last = {written - warnings, wanted};
  }
}

void pass_the_gate(const BoardSlot& board, const Channel& node, const Waiter& waiter) {
  const std::uint64_t gate = board.if_usable().get(Mark::gate);
  struct stat output {};
  if (gate == 0 || ::fstat(STDOUT_FILENO, &output) != 0 || !S_ISFIFO(output.st_mode)) return;
  if (output.st_ino == gate && bootstrap::leaves_notes()) return;
  // A filter need not read until this process has ended.
  await_launcher(node, waiter, [&](Clock::duration waited) {
    return output.st_ino == gate || waited > 1s || bytes_in(output.st_ino) == 0;
  });
  // Programs that run side by side share the marks. Any answer after this read covers its lines.
  const std::uint64_t number = board.if_usable().get(Mark::asked) + 1;
  await_launcher(node, waiter, [&](Clock::duration) {
    const BoardSlot slot = board.if_usable();
    if (slot.get(Mark::asked) < number) slot.set(Mark::asked, number);
    return slot.get(Mark::passed) >= number || slot.get(Mark::gate) != gate;
  });
}

}  // namespace landfall::checkpoint
