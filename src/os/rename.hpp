#pragma once

#include <string>

namespace landfall::os {

/// As rename(2), for a draft that nobody else moves. NFS sends a request again if its answer is
/// lost, and then reports ENOENT for a rename that has succeeded. False, with errno, on a failure.
bool rename_draft(const std::string& draft, const std::string& path);

}  // namespace landfall::os
