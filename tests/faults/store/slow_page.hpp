// A page whose first use waits for `delay`, as if it were mapped from a file server that hangs.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

static double* slow_page(Clock::duration delay) {
  void* const page =
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY);
  uffdio_api api{.api = UFFD_API};
  uffdio_register range{.range = {reinterpret_cast<std::uint64_t>(page), 4096},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &range) != 0) {
    std::puts("ERROR no userfaultfd");
    std::exit(2);
  }
  std::thread([=] {
    std::this_thread::sleep_for(delay);
    close(faults);  // The page is then an ordinary one.
  }).detach();
  return static_cast<double*>(page);
}
