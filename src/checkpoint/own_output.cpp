#include "checkpoint/own_output.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "checkpoint/failure.hpp"

namespace landfall::checkpoint {

void write_own_output() {
  struct stat output {};
  const bool is_a_file = ::fstat(STDOUT_FILENO, &output) == 0 && S_ISREG(output.st_mode);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0 &&
      (!is_a_file || ::fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL))
    return;
  fail(ErrorCode::bad_checkpoint,
       "not all of its standard output could be written, so the checkpoint stays");
}

}  // namespace landfall::checkpoint
