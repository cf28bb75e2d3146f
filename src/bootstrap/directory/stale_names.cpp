#include "bootstrap/directory/stale_names.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "landfall/types.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using Names = std::set<std::string>;

/// Empty unless the folder is on NFS.
Names list_at_the_server(const os::Descriptor& folder, const std::string& path) {
  struct statfs system {};
  if (::fstatfs(folder.get(), &system) != 0 || system.f_type != NFS_SUPER_MAGIC) return {};
  ::posix_fadvise(folder.get(), 0, 0, POSIX_FADV_DONTNEED);
  Names names;
  std::error_code error;
  for (std::filesystem::directory_iterator file(path, error), end; file != end;
       file.increment(error))
    names.insert(file->path().filename());
  return names;
}

/// For a file that the server has just listed. Only an attempt to make its name gets past the
/// client's memory, and the server's refusal clears that.
void forget_absence(const os::Descriptor& folder, const std::string& name) {
  if (::faccessat(folder.get(), name.c_str(), F_OK, 0) == 0 || name.starts_with('.')) return;
  if (::mkdirat(folder.get(), name.c_str(), S_IRWXU) == 0)
    ::unlinkat(folder.get(), name.c_str(), AT_REMOVEDIR);
}

/// What this process knows of a folder since its time last changed.
struct Sighting {
  std::pair<time_t, long> change_time{};
  Clock::time_point since{};     ///< By our own clock, since the server's may differ.
  std::optional<Names> names{};  ///< Listed after that tick had ended.
};

struct Sightings {
  std::mutex mutex;
  std::map<std::string, Sighting> by_path;
};

}  // namespace

void doubt_absence(const os::Descriptor& folder, const std::string& path, const std::string& name) {
  // A keeper's thread may still look while the process exits.
  static auto& sightings = *new Sightings;
  struct stat status {};
  if (::fstat(folder.get(), &status) != 0) return;
  const std::pair<time_t, long> change_time{status.st_ctim.tv_sec, status.st_ctim.tv_nsec};

  std::unique_lock lock(sightings.mutex);
  Sighting& sighting = sightings.by_path[path];
  if (sighting.change_time != change_time) sighting = {change_time, Clock::now()};
  if (Clock::now() - sighting.since < 1s) return;
  if (!sighting.names) {
    lock.unlock();  // The server may hang.
    Names names = list_at_the_server(folder, path);
    lock.lock();
    if (sighting.change_time != change_time) return;
    sighting.names = std::move(names);
  }
  const bool is_there = sighting.names->contains(name);
  lock.unlock();
  if (is_there) forget_absence(folder, name);
}

void forget_absences(const os::Descriptor& folder, const std::string& path) {
  for (const std::string& name : list_at_the_server(folder, path)) forget_absence(folder, name);
}

}  // namespace landfall::bootstrap
