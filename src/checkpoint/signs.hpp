#pragma once

#include <filesystem>

#include "checkpoint/errand.hpp"
#include "checkpoint/subject.hpp"

namespace landfall::checkpoint {

/// For a folder that has no checkpoint. Throws if anything around it suggests that the work has
/// been saved before, and that the path only misses it.
void require_no_sign_of_a_save(const std::filesystem::path& path, const Subject& subject,
                               Errand& errand);

/// Notes on this host, among the user's own files, if the folder lies directly in a mount point.
/// Nothing else could tell a later job that the mount is missing. A failure is ignored.
void note_mount_of(const std::filesystem::path& path);
void forget_mount_of(const std::filesystem::path& path);

}  // namespace landfall::checkpoint
