#include "checkpoint/signs.hpp"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <array>
#include <memory>
#include <set>

#include "checkpoint/files.hpp"
#include "checkpoint/folder.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;

bool lacks_its_mount(const fs::path& mount_point) {
  struct statx status {};
  if (::statx(AT_FDCWD, mount_point.c_str(), 0, 0, &status) != 0) return errno == ENOENT;
  return (status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

std::set<std::string> mount_points_in(const char* file) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(file, "re"), ::endmntent);
  mntent entry{};
  std::array<char, 4096> line{};
  std::set<std::string> points;
  while (table && ::getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    if (entry.mnt_dir[0] == '/')
      points.insert((fs::path(entry.mnt_dir).lexically_normal() / "").string());
  }
  return points;
}

/// The folder itself and the one above it, each with the file that says that it was a mount point.
/// A mount further up takes the folder above along, which is refused anyway.
std::vector<std::pair<fs::path, fs::path>> notes_of_mounts(const fs::path& path) {
  const char* const state = ::secure_getenv("XDG_STATE_HOME");
  const char* const home = ::secure_getenv("HOME");
  fs::path notes = state != nullptr ? state : "";
  if (!notes.is_absolute() && home != nullptr) notes = fs::path(home) / ".local/state";
  std::error_code unknown;
  const fs::path real = (fs::weakly_canonical(path, unknown) / "").parent_path();
  utsname host{};
  if (!notes.is_absolute() || unknown || ::uname(&host) != 0) return {};
  const std::string name = fmt::format("{}:{}", host.nodename, real.string());
  notes /= fmt::format("landfall/mount-{:016x}", crc64(std::as_bytes(std::span(name))));
  return {{real, notes.string() + "-0"}, {real.parent_path(), notes.string() + "-1"}};
}

/// A bare mount point is a folder like any other, so only the system's list or a note can tell.
void require_mounted(const fs::path& path) {
  std::error_code unknown;
  const fs::path real = fs::weakly_canonical(path, unknown);
  for (const auto& [above, note] : notes_of_mounts(path)) {
    if (!lacks_its_mount(above) || !fs::exists(note, unknown)) continue;
    fail(ErrorCode::try_again,
         "{} was a mount point when a job last saved in {}: mount it, or remove {} to start from "
         "the beginning",
         above.string(), path.string(), note.string());
  }
  const std::set<std::string> mounted = mount_points_in("/proc/self/mounts");
  for (const std::string& listed : mount_points_in(_PATH_MNTTAB)) {
    // The kernel's own names have no links, and a look at some other mount could hang.
    const fs::path above =
        mounted.contains(listed) ? fs::path(listed) : fs::weakly_canonical(listed, unknown) / "";
    if (!above.has_relative_path() || !(real / "").string().starts_with(above.string())) continue;
    if (lacks_its_mount(above)) {
      fail(ErrorCode::try_again, "{} is in {} but is not mounted, so {} may hide a checkpoint",
           listed.substr(0, listed.size() - 1), _PATH_MNTTAB, path.string());
    }
  }
}

/// Whether it has the files of one, under whatever name.
bool is_a_checkpoint(const fs::path& path, Errand& errand) {
  return std::ranges::any_of(std::array{path / "sealed", path / "part-0"}, [&](const auto& file) {
    Label label;
    std::error_code unknown;
    if (fs::is_regular_file(file, unknown))
      error_of([&] { label = claimed_label(read_file(file, errand, empty_image_bytes)); });
    return label.sequence > 0;
  });
}

/// Other jobs and users may well have their folders in this one, and what cannot be read is theirs.
bool holds_a_checkpoint(const fs::path& path, const Subject& subject, Errand& errand) {
  Survey found;
  error_of([&] { found = Folder(path, subject).survey(errand); });
  return found.fault == Survey::Fault::damage ||
         (found.fault == Survey::Fault::none && found.newest.number > 0);
}

}  // namespace

void note_mount_of(const fs::path& path) {
  for (const auto& [above, note] : notes_of_mounts(path)) {
    struct statx status {};
    if (!above.has_relative_path() || ::statx(AT_FDCWD, above.c_str(), 0, 0, &status) != 0 ||
        (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0)
      continue;
    std::error_code ignored;
    fs::create_directories(note.parent_path(), ignored);
    error_of([&note = note] {
      make_empty_file(note);
      flush_folder(note.parent_path());
    });
  }
}

void forget_mount_of(const fs::path& path) {
  std::error_code ignored;
  for (const auto& [above, note] : notes_of_mounts(path)) {
    if (!lacks_its_mount(above)) fs::remove(note, ignored);
  }
}

void require_no_sign_of_a_save(const fs::path& path, const Subject& subject, Errand& errand) {
  require_mounted(path);
  if (is_a_checkpoint(path, errand)) {
    fail(ErrorCode::bad_checkpoint,
         "{} is itself a checkpoint: give the folder that holds it, where its name must be "
         "checkpoint-NUMBER-HEX",
         path.string());
  }
  for (const std::string& name : names_in(path).value_or(std::vector<std::string>())) {
    const fs::path below = path / name;
    errand.reach(below);
    std::error_code unknown;
    if (name == "." || name == ".." || is_name_of_an_entry(name)) continue;
    // Only the user's own links say anything of the user's checkpoints.
    const fs::file_status status =
        is_this_users(below) ? fs::status(below, unknown) : fs::symlink_status(below, unknown);
    if (fs::is_regular_file(status) && is_name_of_an_entry(name.substr(0, name.find('.')))) {
      fail(ErrorCode::bad_checkpoint,
           "{} looks like a packed checkpoint: unpack it, or move it out of the folder to start "
           "from the beginning",
           below.string());
    }
    if (!fs::is_directory(status)) continue;
    if (is_a_checkpoint(below, errand)) {
      fail(ErrorCode::bad_checkpoint,
           "{} is a checkpoint under another name: give it back its own, or move it out of the "
           "folder to start from the beginning",
           below.string());
    }
    if (holds_a_checkpoint(below, subject, errand)) {
      fail(ErrorCode::bad_checkpoint,
           "{} holds no checkpoint, but {} does: give that as the folder, or move it away to start "
           "from the beginning",
           path.string(), below.string());
    }
  }
}

}  // namespace landfall::checkpoint
