#include "checkpoint/own_output.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <iostream>

#include "checkpoint/failure.hpp"

namespace landfall::checkpoint {
namespace {

std::atomic<bool> has_failed_to_flush = false;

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

}  // namespace landfall::checkpoint
