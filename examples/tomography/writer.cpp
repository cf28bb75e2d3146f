#include "writer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <random>
#include <stdexcept>
#include <system_error>
#include <vector>

namespace tomography {
namespace {

namespace fs = std::filesystem;

constexpr const char* drafts_prefix = ".drafts-";

/// Random, since a process id or a generation comes again on another host or in the next job.
std::string name_for_drafts() {
  std::random_device random;
  return drafts_prefix + std::to_string(std::uniform_int_distribution<std::uint64_t>()(random));
}

void flush_to_disk(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), path);
}

}  // namespace

Writer::Writer(fs::path folder) : folder_(std::move(folder)), drafts_(folder_ / name_for_drafts()) {
  create_directory(drafts_);
}

Writer::~Writer() {
  std::error_code ignored;  // The next writer removes what is left.
  remove_all(drafts_, ignored);
}

void Writer::take_over(const std::function<void()>& prove_current) const {
  std::vector<fs::path> earlier;
  for (const fs::path& path : fs::directory_iterator(folder_)) {
    if (path != drafts_ && path.filename().string().starts_with(drafts_prefix)) {
      earlier.push_back(path);
    }
  }
  prove_current();  // After the listing, so that no successor is on it.
  // One step shuts a writer out, whatever it is doing. Its drafts then go with ours.
  for (const fs::path& path : earlier) {
    std::error_code error;
    rename(path, drafts_ / path.filename(), error);
    if (error && exists(path)) throw std::system_error(error, path);
  }
}

void Writer::write(const std::string& name, std::string_view contents) const try {
  const fs::path draft = drafts_ / name;
  std::ofstream file(draft, std::ios::binary);
  file << contents;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), draft);
  flush_to_disk(draft);
  rename(draft, folder_ / name);
  flush_to_disk(folder_);
} catch (const std::system_error&) {
  if (exists(drafts_) || !exists(folder_)) throw;
  throw std::runtime_error("another process has taken over " + folder_.string());
}

}  // namespace tomography
