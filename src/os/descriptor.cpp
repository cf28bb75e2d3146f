#include "os/descriptor.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>

namespace landfall::os {
namespace {

std::atomic<std::size_t> set_aside = 0;

}  // namespace

std::size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void set_descriptors_aside(std::size_t count) { set_aside = count; }

std::size_t descriptors_to_share() {
  const std::size_t limit = descriptor_limit();
  return limit - std::min(limit, set_aside.load());
}

void grow_descriptor_table(std::size_t more) {
  const Descriptor lowest(eventfd(0, EFD_CLOEXEC));
  if (!lowest) return;
  const auto highest = static_cast<int>(std::min(lowest.get() + more, descriptor_limit() - 1));
  const Descriptor copy(fcntl(lowest.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace landfall::os
