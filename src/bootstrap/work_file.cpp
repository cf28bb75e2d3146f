#include "bootstrap/work_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "os/own_files.hpp"

namespace landfall::bootstrap {
namespace {

/// They differ if a read has met a write.
using Twice = std::array<wire::Work, 2>;

}  // namespace

void WorkFile::write(const std::string& path, const wire::Work& total) {
  const os::Descriptor file = os::open_own_file(path.c_str(), O_WRONLY | O_CREAT);
  const Twice twice{total, total};
  if (file) std::ignore = ::pwrite(file.get(), &twice, sizeof twice, 0);
}

std::optional<wire::Work> WorkFile::read(const std::string& path) {
  const os::Descriptor file = os::open_own_file(path.c_str(), O_RDONLY);
  Twice twice{};
  if (!file || ::read(file.get(), &twice, sizeof twice) != sizeof twice || twice[0] != twice[1])
    return std::nullopt;
  return twice[0];
}

}  // namespace landfall::bootstrap
