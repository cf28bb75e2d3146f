#include "os/own_files.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <climits>
#include <string_view>

namespace landfall::os {
namespace {

constexpr std::string_view prefix = "landfall-";

uid_t owner_in(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (!name.starts_with(prefix)) return ::geteuid();
  uid_t owner = 0;
  const auto [end, error] = std::from_chars(name.begin() + prefix.size(), name.end(), owner);
  return error == std::errc() && end != name.end() && *end == '-' ? owner : ::geteuid();
}

bool is_own(const Descriptor& folder, uid_t owner) {
  struct stat status {};
  if (::fstat(folder.get(), &status) != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return false;
  if (status.st_uid == ::geteuid() || status.st_uid == owner) return true;
  // A file server may know this user by another number. It has let us into a folder that is closed
  // to all but its owner.
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) return false;
  constexpr uid_t squashed_root = 65534;
  struct statfs system {};
  return ::geteuid() != 0 ||
         (status.st_uid == squashed_root && ::fstatfs(folder.get(), &system) == 0 &&
          system.f_type == NFS_SUPER_MAGIC);
}

}  // namespace

std::string pattern_of_own_folder() {
  return std::string(prefix) + std::to_string(::geteuid()) + "-XXXXXX";
}

Descriptor open_own_folder(const char* path) {
  Descriptor folder(::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!folder || is_own(folder, owner_in(path))) return folder;
  folder = {};
  errno = EPERM;
  return {};
}

Descriptor open_own_file(const char* path, int flags) {
  const std::string_view whole = path;
  const std::size_t name = whole.rfind('/') + 1;
  std::array<char, PATH_MAX> parent{'.'};
  if (name > 0)
    whole.substr(0, std::max<std::size_t>(name - 1, 1)).copy(parent.data(), parent.size() - 1);
  const Descriptor folder = open_own_folder(parent.data());
  if (!folder) return {};
  return Descriptor(::openat(folder.get(), path + name, flags | O_NOFOLLOW | O_CLOEXEC, 0600));
}

std::string read_own_file(const std::string& path) {
  const Descriptor file = open_own_file(path.c_str(), O_RDONLY);
  std::string text;
  std::array<char, 4096> block{};
  for (ssize_t got = 0; file && (got = ::read(file.get(), block.data(), block.size())) > 0;)
    text.append(block.data(), got);
  return text;
}

}  // namespace landfall::os
