#include "os/rename.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>

#include "os/descriptor.hpp"

namespace landfall::os {

bool rename_draft(const std::string& draft, const std::string& path) {
  struct stat before {};
  if (::stat(draft.c_str(), &before) != 0) return false;
  if (std::rename(draft.c_str(), path.c_str()) == 0) return true;
  if (errno != ENOENT) return false;
  // A cleaner may have taken the draft instead, and left the older file. Opening asks the server.
  struct stat after {};
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const bool has_moved = file && ::fstat(file.get(), &after) == 0 && after.st_ino == before.st_ino;
  errno = ENOENT;
  return has_moved;
}

}  // namespace landfall::os
