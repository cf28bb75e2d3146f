#include "tests/support/usual_threads.hpp"

#include <sys/resource.h>

#include <cstdlib>
#include <string>

namespace landfall::test {

void keep_usual_threads(Options& options) {
  const char* const given = secure_getenv("TEST_CORES");
  if (given == nullptr || options.progress_threads != 0 || options.reserved_cores != 0) return;
  if (std::to_string(options.worker_cores().size()) != given) return;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  options.progress_threads = descriptors.rlim_cur >= 1024 ? 5 : 4;
}

}  // namespace landfall::test
