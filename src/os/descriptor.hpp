#pragma once

#include <unistd.h>

#include <cstddef>
#include <utility>

namespace landfall::os {

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) ::close(fd_);
  }

  explicit operator bool() const { return fd_ >= 0; }
  [[nodiscard]] int get() const { return fd_; }
  /// The caller must close it.
  [[nodiscard]] int release() { return std::exchange(fd_, -1); }

 private:
  int fd_ = -1;
};

/// How many descriptors this process may have open.
std::size_t descriptor_limit();
/// Keeps so many from the parts that take a share of what there is, and can do with fewer.
void set_descriptors_aside(std::size_t count);
/// The limit, less those.
std::size_t descriptors_to_share();

/// Makes room for that many more descriptors. The kernel doubles the table on demand, and in a
/// process with threads the call that does so sleeps for about 20 ms. The table never shrinks.
void grow_descriptor_table(std::size_t more);

}  // namespace landfall::os
