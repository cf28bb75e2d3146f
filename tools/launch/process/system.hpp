#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <system_error>

namespace landfall::launch {

/// Passes on the result of a system call, or throws "cannot `action`: the cause".
template <typename Result>
Result checked(Result result, const char* action) {
  if (result < 0) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(), std::string("cannot ") + action);
  }
  return result;
}

/// Empty for a file that is not there.
inline std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  return std::move(text).str();
}

inline std::string own_host() {
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

/// For a launcher or a keeper, which holds a socket for each rank.
inline void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace landfall::launch
