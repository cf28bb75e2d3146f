#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace landfall::os {

/// The folders of this process's cgroup and of those above it, whose limits all apply.
std::vector<std::filesystem::path> own_cgroups();
/// How much more memory the host and those groups can give.
std::uint64_t free_memory_bytes();

}  // namespace landfall::os
