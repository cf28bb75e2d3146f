#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <string>

namespace landfall::bootstrap {

/// A lock on one byte of a file that a job shares, which shows that this process has not died. A
/// firewall can refuse calls in a process's name, but cannot give up its lock.
///
/// It needs no descriptor, and no child inherits it. Where the file system has no locks, or does
/// not answer, it shows nothing.
class LifeLock {
 public:
  LifeLock(std::string path, std::uint64_t life);

  /// Whether the process with that life holds its lock on the same file.
  [[nodiscard]] bool is_held_by(std::uint64_t life) const;

 private:
  std::string path_;
  std::future<std::shared_ptr<void>> mapping_;
};

}  // namespace landfall::bootstrap
