#pragma once

#include <string>

#include "os/descriptor.hpp"

// An NFS client remembers a folder's listing, and that a file was absent, until it sees another
// client change the folder's time. So it can miss for good a file that came in the same tick of the
// server's clock as its last look. A tick can be a whole second.
//
// Each function takes a folder that has just been opened, and its path. It does nothing on other
// file systems.
namespace landfall::bootstrap {

/// For a reader that has not found this file, and will look again. Once the folder's time has stood
/// still for a second, it checks the absence with the server. That takes one listing each time.
void doubt_absence(const os::Descriptor& folder, const std::string& path, const std::string& name);

/// For a reader that looks once. It then finds every file that is there now.
void forget_absences(const os::Descriptor& folder, const std::string& path);

}  // namespace landfall::bootstrap
