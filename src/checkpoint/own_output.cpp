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

bool has_its_own_buffer() { return dynamic_cast<std::filebuf*>(std::cout.rdbuf()) != nullptr; }

}  // namespace

void flush_own_stream() {
  if (has_its_own_buffer())
    has_failed_to_flush = std::cout.rdbuf()->pubsync() != 0 || std::cout.bad();
}

void write_own_output() {
  struct stat output {};
  const bool is_a_file = ::fstat(STDOUT_FILENO, &output) == 0 && S_ISREG(output.st_mode);
  if (!has_failed_to_flush && std::fflush(stdout) == 0 && std::ferror(stdout) == 0 &&
      (!is_a_file || ::fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL))
    return;
  fail(ErrorCode::bad_checkpoint,
       "not all of its standard output could be written, so the checkpoint stays");
}

}  // namespace landfall::checkpoint
