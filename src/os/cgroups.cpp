#include "os/cgroups.hpp"

#include <algorithm>
#include <charconv>
#include <optional>
#include <string_view>

#include "os/proc_file.hpp"

namespace landfall::os {
namespace {

/// The rest of the first line that begins so.
std::string text_after(std::string_view start, const std::filesystem::path& file) {
  std::string rest;
  for_each_line(file.c_str(), [&](std::string_view line) {
    if (!line.starts_with(start)) return true;
    rest = line.substr(start.size());
    return false;
  });
  return rest.erase(0, rest.find_first_not_of(' '));
}

std::optional<std::uint64_t> number_after(std::string_view start,
                                          const std::filesystem::path& file) {
  const std::string text = text_after(start, file);
  std::uint64_t number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc()) return {};
  return number;
}

}  // namespace

std::vector<std::filesystem::path> own_cgroups() {
  std::vector<std::filesystem::path> folders;
  std::filesystem::path group = "/sys/fs/cgroup";
  for (const auto& name : std::filesystem::path(text_after("0::", "/proc/self/cgroup")))
    folders.push_back(group /= name.relative_path());
  return folders;
}

std::uint64_t free_memory_bytes() {
  std::uint64_t bytes = number_after("MemAvailable:", "/proc/meminfo").value_or(0) << 10;
  for (const std::filesystem::path& group : own_cgroups()) {
    const auto limit = number_after("", group / "memory.max");
    if (!limit) continue;
    std::uint64_t used = number_after("", group / "memory.current").value_or(0);
    // The page cache gives way.
    for (const char* const cache : {"active_file ", "inactive_file "})
      used -= std::min(used, number_after(cache, group / "memory.stat").value_or(0));
    bytes = std::min(bytes, *limit - std::min(*limit, used));
  }
  return bytes;
}

}  // namespace landfall::os
