#include "chaos/record/log.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace landfall::chaos {
namespace {

constexpr std::size_t mapped_bytes = std::size_t{4} << 30;
constexpr std::size_t step_bytes = 64 << 10;

}  // namespace

MappedFile::MappedFile(const std::filesystem::path& path)
    : descriptor_(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644)),
      base_(static_cast<std::byte*>(descriptor_ < 0
                                        ? MAP_FAILED
                                        : ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                                                 MAP_SHARED, descriptor_, 0))) {
  if (base_ == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot make " + path.string());
  }
}

MappedFile::~MappedFile() {
  ::munmap(base_, mapped_bytes);
  ::close(descriptor_);
}

void* MappedFile::extend(std::size_t bytes) {
  if (used_bytes_ + bytes > file_bytes_) {
    const int error =
        file_bytes_ == mapped_bytes
            ? EFBIG
            : ::posix_fallocate(descriptor_, static_cast<off_t>(file_bytes_), step_bytes);
    if (error != 0) throw std::system_error(error, std::generic_category(), "cannot grow a record");
    file_bytes_ += step_bytes;
  }
  return base_ + std::exchange(used_bytes_, used_bytes_ + bytes);
}

}  // namespace landfall::chaos
