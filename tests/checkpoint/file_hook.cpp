#include "tests/checkpoint/file_hook.hpp"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <memory>
#include <mutex>

namespace {

struct Hook {
  std::string folder;
  std::function<int(const std::string&)> run;
};

std::atomic<bool> is_hooked = false;
std::mutex mutex;
std::shared_ptr<const Hook> present;

void set_hook(std::shared_ptr<const Hook> hook) {
  const std::scoped_lock lock(mutex);
  is_hooked = hook != nullptr;
  present.swap(hook);
}

/// `name` is absolute, or below the open `file`.
bool may(const char* verb, int file, const char* name = "") {
  if (!is_hooked) return true;
  std::unique_lock lock(mutex);
  const std::shared_ptr<const Hook> hook = present;
  lock.unlock();
  const int before = errno;
  std::error_code ignored;
  auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (*name != 0) path /= name;
  const bool applies = hook && path.string().starts_with(hook->folder);
  const int error = applies ? hook->run(verb + (' ' + path.string())) : 0;
  errno = error != 0 ? error : before;
  return error == 0;
}

template <typename Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

namespace landfall::test {

FileHook::FileHook(std::string folder, std::function<int(const std::string&)> hook) {
  set_hook(std::make_shared<Hook>(Hook{std::move(folder), std::move(hook)}));
}

FileHook::~FileHook() { set_hook({}); }

}  // namespace landfall::test

extern "C" {

// The linker sends Landfall's own calls here.

int __real_open(const char*, int, ...);
ssize_t __real_read(int, void*, size_t);
ssize_t __real_write(int, const void*, size_t);
int __real_fsync(int);
int __real_close(int);
int __real_rename(const char*, const char*);

int __wrap_open(const char* path, int flags, mode_t mode) {
  return may("open", AT_FDCWD, path) ? __real_open(path, flags, mode) : -1;
}
ssize_t __wrap_read(int file, void* bytes, size_t size) {
  return may("read", file) ? __real_read(file, bytes, size) : -1;
}
ssize_t __wrap_write(int file, const void* bytes, size_t size) {
  return may("write", file) ? __real_write(file, bytes, size) : -1;
}
int __wrap_fsync(int file) { return may("flush", file) ? __real_fsync(file) : -1; }
/// Only that of a file which was written counts. As on Linux, a failure closes the file too.
int __wrap_close(int file) {
  const bool fails =
      is_hooked && (fcntl(file, F_GETFL) & O_ACCMODE) == O_WRONLY && !may("close", file);
  return __real_close(file) != 0 || fails ? -1 : 0;
}
int __wrap_rename(const char* from, const char* to) {
  return may("rename", AT_FDCWD, from) ? __real_rename(from, to) : -1;
}

// These take the calls that `std::filesystem` makes.

int mkdir(const char* path, mode_t mode) noexcept {
  return may("make", AT_FDCWD, path) ? mkdirat(AT_FDCWD, path, mode) : -1;
}
int unlinkat(int folder, const char* name, int flags) noexcept {
  if (!may("remove", folder, name)) return -1;
  return next<int(int, const char*, int)>("unlinkat")(folder, name, flags);
}
int remove(const char* path) noexcept {
  return may("remove", AT_FDCWD, path) ? next<int(const char*)>("remove")(path) : -1;
}
DIR* fdopendir(int folder) {
  return may("list", folder) ? next<DIR*(int)>("fdopendir")(folder) : nullptr;
}
}
