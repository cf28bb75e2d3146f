#include "bootstrap/directory/private_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/directory/stale_names.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"
#include "os/descriptor.hpp"
#include "os/rename.hpp"

namespace landfall::bootstrap {
namespace {

constexpr off_t largest_file_bytes = 16 << 20;

bool write_all(int file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(file, text.data(), text.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) text.remove_prefix(written);
  }
  return true;
}

/// Some file systems cannot flush at all.
bool flush_data(int file) { return ::fdatasync(file) == 0 || errno == EINVAL; }

/// A disk fills up, or a file server fails over or refuses an expired ticket.
bool may_pass(int error) {
  return error == ENOSPC || error == EDQUOT || error == EROFS || error == EIO || error == EACCES;
}

}  // namespace

/// Opening the folder anew makes an NFS client ask whether it has changed. And a cleaner may have
/// removed it, so that another user could take its name.
os::Descriptor PrivateFolder::open_folder() const {
  os::Descriptor folder(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) refuse("cannot open the job folder {}: {}", path_, errno_text());
  struct stat status {};
  if (!owner_ || ::fstat(folder.get(), &status) != 0) return folder;
  struct stat name {};
  ::lstat(path_.c_str(), &name);
  for (const uid_t owner : {status.st_uid, name.st_uid}) {
    // Root makes the volumes of containers, and could read every file anyway.
    if (owner != *owner_ && owner != 0 && !is_own(owner))
      refuse("the job folder {} belongs to another user ({}): name a new one", path_, owner);
  }
  return folder;
}

void PrivateFolder::claim() {
  const std::filesystem::path folder = path_.substr(0, path_.find_last_not_of('/') + 1);
  std::error_code error;
  if (folder.has_parent_path()) std::filesystem::create_directories(folder.parent_path(), error);
  if (!error && ::mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    error.assign(errno, std::generic_category());
  }
  if (error) {
    const std::string text =
        fmt::format("cannot create the job folder {}: {}", path_, error.message());
    if (may_pass(error.value())) throw FullFolder(ErrorCode::invalid_argument, text);
    refuse("{}", text);
  }
  if (!owner_) owner_ = ::geteuid();
  struct stat status {};
  ::fstat(open_folder().get(), &status);
  owner_ = status.st_uid;
}

void PrivateFolder::seal() {
  claim();
  const os::Descriptor folder = open_folder();
  struct stat status {};
  // A sticky folder is meant to be shared.
  constexpr mode_t others_write = S_IWGRP | S_IWOTH;
  if (::fstat(folder.get(), &status) == 0 && (status.st_mode & others_write) != 0 &&
      ((status.st_mode & S_ISVTX) != 0 ||
       ::fchmod(folder.get(), status.st_mode & ~others_write) != 0)) {
    refuse("other users may write to the job folder {}: name a new one", path_);
  }
  for (const std::string& name : names()) {
    // A file system makes this one itself.
    if (name != "lost+found" &&
        ::fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
      check_owner(name, status.st_uid);
  }
}

void PrivateFolder::check_owner(const std::string& name, uid_t owner) const {
  if (!is_own(owner))
    refuse("the job file {} belongs to another user ({}): name a new job folder", path_of(name),
           owner);
}

void PrivateFolder::catch_up() const { forget_absences(open_folder(), path_); }

bool PrivateFolder::has(const std::string& name) const {
  const os::Descriptor folder = open_folder();
  if (::faccessat(folder.get(), name.c_str(), F_OK, 0) == 0) return true;
  doubt_absence(folder, path_, name);
  return false;
}

std::vector<std::string> PrivateFolder::names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator file(path_, error), end; file != end;
       file.increment(error))
    names.push_back(file->path().filename());
  if (error) refuse("cannot list the job folder {}: {}", path_, error.message());
  return names;
}

std::optional<std::string> PrivateFolder::read(const std::string& name) const {
  const os::Descriptor folder = open_folder();
  const os::Descriptor file(
      ::openat(folder.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const auto fail = [&]() -> std::optional<std::string> {
    // On NFS, a file that another host has just replaced is stale for a moment.
    if (errno != ENOENT && errno != ESTALE)
      refuse("cannot read the job file {}: {}", path_of(name), errno_text());
    doubt_absence(folder, path_, name);
    return std::nullopt;
  };
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return fail();
  if (owner_) check_owner(name, status.st_uid);
  if ((status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    refuse("the job file {} is open to every user: name a new job folder", path_of(name));
  }
  std::string contents(std::min(status.st_size, largest_file_bytes), '\0');
  const ssize_t got = TEMP_FAILURE_RETRY(::read(file.get(), contents.data(), contents.size()));
  if (got < 0) return fail();
  contents.resize(got);
  return contents;
}

void PrivateFolder::write(const std::string& name, const std::string& contents, Flush flush) const {
  const std::string draft = write_draft(contents, flush);
  if (!os::rename_draft(draft, path_of(name))) give_up_on(draft);
}

void PrivateFolder::write_once(const std::string& name, const std::string& contents,
                               Flush flush) const {
  if (has(name)) return;
  const std::string draft = write_draft(contents, flush);
  if (::link(draft.c_str(), path_of(name).c_str()) != 0 && errno != EEXIST) give_up_on(draft);
  ::unlink(draft.c_str());
}

bool PrivateFolder::is_own(uid_t owner) const {
  if (owner == ::geteuid()) return true;
  // A file server may know this user by another number, as NFS does root.
  std::string path = path_of(".draft-XXXXXX");
  const os::Descriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file) return false;
  struct stat status {};
  const bool is_same = ::fstat(file.get(), &status) == 0 && status.st_uid == owner;
  ::unlink(path.c_str());
  return is_same;
}

std::string PrivateFolder::write_draft(const std::string& contents, Flush flush) const {
  std::string path = path_of(".draft-XXXXXX");
  const int file = ::mkostemp(path.data(), O_CLOEXEC);
  if (file < 0) fail_to_write();
  const bool needs_flush = flush == Flush::yes && !contents.empty();
  if (!write_all(file, contents) || (needs_flush && !flush_data(file))) {
    const os::Descriptor closed_after_the_report(file);
    give_up_on(path);
  }
  // A network file system may report a full disk or quota only here.
  if (::close(file) != 0) give_up_on(path);
  return path;
}

/// Removes the draft, and reports the error that is in errno.
void PrivateFolder::give_up_on(const std::string& draft) const {
  const int error = errno;
  ::unlink(draft.c_str());
  errno = error;
  fail_to_write();
}

void PrivateFolder::fail_to_write() const {
  const bool is_passing = may_pass(errno);
  const std::string text =
      fmt::format("cannot write to the job folder {}: {}", path_, errno_text());
  if (is_passing) throw FullFolder(ErrorCode::join_failed, text);
  give_up("{}", text);
}

}  // namespace landfall::bootstrap
