#pragma once

#include <string>

#include "os/descriptor.hpp"

// A cleaner may remove a launcher's folder from a TMPDIR that all users share, and another user may
// then make one of that name. So its owner is checked at each use. Nothing here allocates but to
// read.
namespace landfall::os {

/// A name for `mkdtemp`. It has the owner in it, for a rank that runs as root in a user's job.
std::string pattern_of_own_folder();
/// Empty unless it is no link, and no other user can have put anything there.
Descriptor open_own_folder(const char* path);
/// As `open` with the mode 0600, for a file in such a folder that is no link either.
Descriptor open_own_file(const char* path, int flags);
/// Empty if that fails.
std::string read_own_file(const std::string& path);

}  // namespace landfall::os
