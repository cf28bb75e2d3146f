#include "launch/cue.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "launch/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {
namespace {

constexpr std::size_t mark_digits = 8;
constexpr const char* own_pulse_mark = "launcher";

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
  if (count > 0 && !text_.empty())
    take_marks(last_read_.append(bytes.data(), count), marks_, last_pulse_);
  return count;
}

std::vector<std::string> Cue::marks(const std::filesystem::path& pipe) {
  if (text_.empty()) return {};
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> all = marks_;
  std::string unread = last_read_ + peek_into(pipe);
  std::string pulse;
  take_marks(unread, all, pulse);
  return all;
}

std::string Cue::last_pulse() {
  const std::scoped_lock lock(mutex_);
  return last_pulse_;
}

void Cue::forget_pulse() {
  const std::scoped_lock lock(mutex_);
  last_pulse_.clear();
}

std::string Cue::own_pulse() const { return line_with(own_pulse_mark); }

std::string Cue::echo_mark(std::size_t number) { return fmt::format("echo{:04}", number % 10'000); }

void Cue::take_marks(std::string& bytes, std::vector<std::string>& marks,
                     std::string& pulse) const {
  const std::size_t length = text_.size() + mark_digits;
  for (std::size_t at = 0;
       (at = bytes.find(text_)) != std::string::npos && at + length <= bytes.size();) {
    const std::string mark = bytes.substr(at + text_.size(), mark_digits);
    if (mark.starts_with("pulse")) {
      pulse = mark;
    } else if (mark != own_pulse_mark) {
      marks.push_back(mark);
    }
    bytes.erase(0, at + length);
  }
  bytes.erase(0, bytes.size() - std::min(bytes.size(), length));
}

bool Cue::strip(std::string& line) const {
  // A terminal on the way, as from `ssh -tt`, adds a carriage return.
  const std::size_t length = text_.size() + mark_digits + (line.ends_with('\r') ? 1 : 0);
  if (text_.empty() || line.size() < length ||
      line.compare(line.size() - length, text_.size(), text_) != 0)
    return false;
  line.resize(line.size() - length);
  return true;
}

}  // namespace landfall::launch
