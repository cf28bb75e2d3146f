#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>

#include "launch/process/input_socket.hpp"
#include "launch/process/process.hpp"

namespace landfall::launch {

/// A job's folders, and a small process that cleans up when this object or this process is gone:
/// it kills the process groups still registered with it, then removes Landfall's own files, and the
/// folders that this leaves empty.
class Guardian {
 public:
  /// Only a remote one has files about hosts and agents.
  enum class Job : std::uint8_t { local, remote };

  /// A `job_dir` that exists already must be empty and unused, and is left in place afterwards.
  explicit Guardian(const std::filesystem::path& job_dir, Job job = Job::remote);
  ~Guardian();

  [[nodiscard]] int registry() const { return socket_.ours.get(); }
  /// For the launcher's own files. It is made again if a cleaner has taken it, and under a new name
  /// if another user has taken the old one.
  [[nodiscard]] std::filesystem::path scratch() const;
  [[nodiscard]] const std::filesystem::path& job_dir() const { return job_dir_; }

 private:
  InputSocket socket_ = InputSocket::open();
  std::filesystem::path first_scratch_;
  mutable std::mutex mutex_;
  mutable std::filesystem::path scratch_;
  std::filesystem::path job_dir_;
  os::Descriptor claim_;
  std::optional<Process> process_;
};

}  // namespace landfall::launch
