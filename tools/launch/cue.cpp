#include "launch/cue.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "launch/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {
namespace {

/// Leaves the bytes in the pipe.
std::string peek_into(const std::filesystem::path& path) {
  constexpr const char* action = "look at a rank's output (see ulimit -n)";
  const os::Descriptor pipe(
      checked(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), action));
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), action);
  const os::Descriptor from_copy(ends[0]);
  const os::Descriptor to_copy(ends[1]);
  std::string bytes(checked(::fcntl(pipe.get(), F_GETPIPE_SZ), action), '\0');
  ::fcntl(to_copy.get(), F_SETPIPE_SZ, static_cast<int>(bytes.size()));
  ::tee(pipe.get(), to_copy.get(), bytes.size(), SPLICE_F_NONBLOCK);
  bytes.resize(std::max<ssize_t>(::read(from_copy.get(), bytes.data(), bytes.size()), 0));
  return bytes;
}

}  // namespace

ssize_t Cue::watch(std::span<const char> bytes, const std::function<ssize_t()>& read) {
  const std::scoped_lock lock(mutex_);
  const ssize_t count = read();
  if (count <= 0 || has_come_ || text_.empty()) return count;
  last_read_.append(bytes.data(), count);
  has_come_ = last_read_.find(text_) != std::string::npos;
  last_read_.erase(0, last_read_.size() - std::min(last_read_.size(), text_.size()));
  return count;
}

bool Cue::has_come(const std::filesystem::path& pipe) {
  const std::scoped_lock lock(mutex_);
  return has_come_ ||
         (!text_.empty() && (last_read_ + peek_into(pipe)).find(text_) != std::string::npos);
}

bool Cue::strip(std::string& line) const {
  if (text_.empty() || !line.ends_with(text_)) return false;
  line.resize(line.size() - text_.size());
  return true;
}

}  // namespace landfall::launch
