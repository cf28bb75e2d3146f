#include "bootstrap/join/life_lock.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <chrono>
#include <utility>

#include "bootstrap/background.hpp"
#include "os/descriptor.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

/// NFS waits for ever for a lock server that is out of reach, even while its files work.
constexpr auto longest_wait = 1s;

os::Descriptor open_to_read(const std::string& path) {
  return os::Descriptor(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
}

struct flock byte_of(std::uint64_t life, short type) {
  struct flock lock {};
  lock.l_type = type;
  lock.l_whence = SEEK_SET;
  lock.l_start = static_cast<off_t>(life >> 2);
  lock.l_len = 1;
  return lock;
}

/// The lock belongs to the open file, which the mapping keeps open.
std::shared_ptr<void> lock_and_map(const std::string& path, std::uint64_t life) {
  const os::Descriptor file = open_to_read(path);
  struct flock lock = byte_of(life, F_RDLCK);
  if (!file || ::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return nullptr;
  void* const page = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (page == MAP_FAILED) return nullptr;
  ::madvise(page, 1, MADV_DONTFORK);
  return {page, [](void* start) { ::munmap(start, 1); }};
}

}  // namespace

LifeLock::LifeLock(std::string path, std::uint64_t life)
    : path_(std::move(path)),
      mapping_(in_background("lock the job folder", longest_wait,
                             [path = path_, life] { return lock_and_map(path, life); })) {}

bool LifeLock::is_held_by(std::uint64_t life) const {
  if (mapping_.wait_for(0s) != std::future_status::ready) return false;
  const os::Descriptor file = open_to_read(path_);
  struct flock lock = byte_of(life, F_WRLCK);
  return file && ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace landfall::bootstrap
