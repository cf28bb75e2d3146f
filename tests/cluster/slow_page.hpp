#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "os/descriptor.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

inline constexpr std::size_t page_bytes = 64 * kib;  // A whole number of pages on any machine.

inline os::Descriptor open_userfaultfd() {
  return os::Descriptor(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
}

/// Takes a page away, and makes whoever touches it wait until `page_in`.
class SlowPage {
 public:
  explicit SlowPage(std::byte* page)
      : range_{reinterpret_cast<std::uintptr_t>(page), page_bytes},
        contents_(page, page + page_bytes) {
    uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
    uffdio_register watch{.range = range_, .mode = UFFDIO_REGISTER_MODE_MISSING, .ioctls = 0};
    EXPECT_EQ(ioctl(faults_.get(), UFFDIO_API, &api), 0);
    EXPECT_EQ(ioctl(faults_.get(), UFFDIO_REGISTER, &watch), 0);
    EXPECT_EQ(madvise(page, page_bytes, MADV_DONTNEED), 0);
  }

  void await_touch() const {
    pollfd watched{.fd = faults_.get(), .events = POLLIN, .revents = 0};
    EXPECT_EQ(poll(&watched, 1, patience / std::chrono::milliseconds(1)), 1);
  }

  void page_in() const {
    uffdio_copy copy{.dst = range_.start,
                     .src = reinterpret_cast<std::uintptr_t>(contents_.data()),
                     .len = page_bytes,
                     .mode = 0,
                     .copy = 0};
    EXPECT_EQ(ioctl(faults_.get(), UFFDIO_COPY, &copy), 0);
  }

 private:
  os::Descriptor faults_ = open_userfaultfd();
  uffdio_range range_;
  Bytes contents_;
};

}  // namespace landfall::test
