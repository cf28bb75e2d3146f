#include "os/descriptor.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>

namespace landfall::os {

void grow_descriptor_table(std::size_t more) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const Descriptor lowest(eventfd(0, EFD_CLOEXEC));
  if (!lowest) return;
  const auto highest = static_cast<int>(std::min<rlim_t>(lowest.get() + more, limit.rlim_cur - 1));
  const Descriptor copy(fcntl(lowest.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace landfall::os
