// Memory whose pages come late, as from a slow file server.
#pragma once
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "common.hpp"

/// Zeros, which no thread can touch for that many seconds.
inline char* slow_memory(std::size_t size, double seconds) {
  void* const slow =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int faults = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API};
  uffdio_register range{.range = {reinterpret_cast<std::uintptr_t>(slow), size},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (faults < 0 || ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &range))
    quit("no userfaultfd");
  std::thread([faults, seconds] { pause_for(seconds), close(faults); }).detach();
  return static_cast<char*>(slow);
}
