#include "checkpoint/files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <deque>

#include "os/descriptor.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;

/// Between two, the work finds out whether it has been abandoned.
constexpr std::size_t piece_bytes = 1 << 20;

/// Some mounts ignore `fsync`, and upload a file only when it is closed.
void close_written(os::Descriptor file, const fs::path& path) {
  if (::close(file.release()) != 0) fail_to("write", path);
}

}  // namespace

void fail_to(std::string_view verb, const fs::path& path, int number) {
  fail(ErrorCode::try_again, "cannot {} {}: {}", verb, path.string(),
       std::generic_category().message(number));
}

void write_file(const fs::path& path, ImageSource image, Errand& errand) {
  errand.reach(path);
  // An earlier writer of this file may wake at any time. It has the same bytes, and must cut none.
  os::Descriptor file(
      TEMP_FAILURE_RETRY(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666)));
  if (!file) fail_to("write", path);
  std::vector<std::byte> buffer(std::min(piece_bytes, image.left()));
  while (image.left() > 0) {
    auto piece = std::span(buffer).first(std::min(buffer.size(), image.left()));
    {
      const auto blocks_are_lent = errand.reach(path);
      image.take(piece);
    }
    while (!piece.empty()) {
      const ssize_t written = TEMP_FAILURE_RETRY(::write(file.get(), piece.data(), piece.size()));
      if (written <= 0) fail_to("write", path, written < 0 ? errno : EIO);
      piece = piece.subspan(written);
    }
  }
  if (TEMP_FAILURE_RETRY(::fsync(file.get())) != 0) fail_to("write", path);
  close_written(std::move(file), path);
}

void make_empty_file(const fs::path& path) {
  os::Descriptor file(
      TEMP_FAILURE_RETRY(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)));
  if (!file && errno != EEXIST) fail_to("make", path);
  if (file) close_written(std::move(file), path);
}

Pinned read_file(const fs::path& path, Errand& errand, std::size_t most_bytes) {
  errand.reach(path);
  const os::Descriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  if (const int number = errno; !file) {
    if (number != ENOENT || !is_there(path.parent_path())) fail_to("read", path, number);
    fail(ErrorCode::bad_checkpoint, "cannot read {}: {}", path.string(),
         std::generic_category().message(number));
  }
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) fail_to("read", path);
  return fill_memory(std::min<std::size_t>(status.st_size, most_bytes),
                     [&](std::span<std::byte> rest) {
                       for (; !rest.empty(); errand.reach(path)) {
                         const ssize_t got = TEMP_FAILURE_RETRY(
                             ::read(file.get(), rest.data(), std::min(piece_bytes, rest.size())));
                         if (got <= 0) fail_to("read", path, got < 0 ? errno : EIO);
                         rest = rest.subspan(got);
                       }
                     });
}

fs::path lasting_path(const fs::path& path) {
  if (path.is_absolute()) return path;
  std::error_code error;
  const fs::path working = fs::current_path(error);
  if (!error && fs::exists(working, error)) return working / path;
  // A folder above is closed to this user. The descriptor stays open, as work may be left behind.
  const int folder = ::open(".", O_PATH | O_CLOEXEC);
  if (folder < 0) fail_to("find", path);
  return fmt::format("/proc/self/fd/{}", folder) / path;
}

void refresh_names(const fs::path& path, fs::path from) {
  std::deque<fs::path> names(path.begin(), path.end());
  for (int links_left = MAXSYMLINKS; !names.empty();) {
    const fs::path next = from / names.front();
    names.pop_front();
    // NFSv3 misses a change in the same tick of the server's clock as the last. But a client asks
    // again before it says that a name is taken. A folder cannot be linked, so this makes nothing.
    std::ignore = ::link("/", next.c_str());
    std::error_code is_no_link;
    const fs::path target = fs::read_symlink(next, is_no_link);
    // A link of /proc leads to an open folder, whatever that is called by now.
    if (!is_no_link && from != "/proc" && !from.string().starts_with("/proc/")) {
      if (links_left-- == 0) return;
      names.insert(names.begin(), target.begin(), target.end());
      continue;
    }
    // A client forgets a folder's names when it sees that the folder has changed. Unlike `open`,
    // this needs no right to read it. Whoever uses the path next reports any error.
    struct statx status {};
    ::statx(AT_FDCWD, next.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME | STATX_CTIME, &status);
    from = next;
  }
}

std::optional<std::vector<std::string>> names_in(const fs::path& path) {
  const int descriptor = ::openat(AT_FDCWD, path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  os::Descriptor opened(descriptor);
  if (!opened) fail_to("read", path);
  // NFSv3 would keep its last listing after a change within the same tick of the server's clock.
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::fdopendir(descriptor), ::closedir);
  if (!folder) fail_to("read", path);
  std::ignore = opened.release();
  std::vector<std::string> names;
  for (;;) {
    errno = 0;
    const dirent* const entry = ::readdir(folder.get());
    if (entry == nullptr && errno != 0) fail_to("read", path);
    if (entry == nullptr) return names;
    names.emplace_back(entry->d_name);
  }
}

bool is_there(const fs::path& path) { return size_of(path).has_value(); }

std::optional<std::uint64_t> size_of(const fs::path& path) {
  // Unlike `stat`, opening makes an NFS client ask its server.
  const os::Descriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  struct stat status {};
  if (file && ::fstat(file.get(), &status) == 0) return status.st_size;
  if (errno != ENOENT && errno != ENOTDIR) fail_to("read", path);
  return std::nullopt;
}

bool is_this_users(const fs::path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

bool is_private(const fs::path& path) {
  return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES &&
         !is_this_users(path);
}

bool move_if_there(const fs::path& from, const fs::path& to) {
  if (std::rename(from.c_str(), to.c_str()) == 0) return true;
  if (errno != ENOENT && errno != ESTALE) fail_to("rename", from);
  return is_there(to);  // NFS may repeat a request that has succeeded.
}

void try_to_unlink(const fs::path& folder, std::span<const std::string> names, Errand& errand) {
  const os::Descriptor opened(
      ::open(folder.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!opened) return;
  for (const std::string& name : names) {
    errand.reach(folder / name);
    ::unlinkat(opened.get(), name.c_str(), 0);
  }
}

void flush_folder(const fs::path& path) {
  const os::Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // Some file systems need no flush, and refuse one.
  if (!folder || (::fsync(folder.get()) != 0 && errno != EINVAL)) fail_to("flush", path);
}

void flush_parents(const fs::path& path) {
  struct stat below {};
  struct stat above {};
  if (::stat(path.c_str(), &below) != 0) fail_to("read", path);
  for (fs::path folder = path / ".."; ::stat(folder.c_str(), &above) == 0; folder /= "..") {
    if (above.st_dev != below.st_dev || above.st_ino == below.st_ino) return;
    below = above;
    if (::faccessat(AT_FDCWD, folder.c_str(), R_OK | W_OK, AT_EACCESS) == 0) flush_folder(folder);
  }
}

}  // namespace landfall::checkpoint
