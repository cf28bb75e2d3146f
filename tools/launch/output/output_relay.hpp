#pragma once

#include <cstdint>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "launch/base/printing.hpp"
#include "launch/output/lines.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

/// How far a pipe has been read and printed, and where each process's output ends in it. The reader
/// may be behind, and then never sees the pipe hang up between one process and the next.
class PipeProgress {
 public:
  /// Call it when no process writes to the pipe.
  void add_seam(const std::filesystem::path& pipe);
  /// How many bytes have ever been written to the pipe.
  std::uint64_t written_to(const std::filesystem::path& pipe);
  /// Reads no further than the next seam. At one, returns 0 as at the end of a file.
  ssize_t read(int fd, std::span<char> bytes);
  /// All that has been read is printed, but for `Lines::quote_unfinished`.
  void note_printed(std::string quote);
  /// That quote, once so many bytes have been printed.
  std::optional<std::string> quote_after(std::uint64_t bytes);

 private:
  std::mutex mutex_;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t printed_bytes_ = 0;
  std::string quote_;
  std::deque<std::uint64_t> seams_;
};

/// A named pipe whose lines are to appear on `destination`, each after `label`.
struct LabelledPipe {
  std::filesystem::path path;
  std::string label;
  std::FILE* destination = nullptr;
  std::shared_ptr<PipeProgress> progress = std::make_shared<PipeProgress>();
};

/// Makes named pipes and copies whole lines out of them, for any number of writers in turn.
///
/// The descriptor limit applies to a descriptor table, not to a process. So where the pipes would
/// crowd the process's table, they are spread over threads that each have a table of their own.
class OutputRelay {
 public:
  /// The pipes are open for reading on return, and their paths then lead to those descriptors,
  /// since a cleaner may take their names. `scratch` is a folder for one more.
  OutputRelay(const std::vector<LabelledPipe*>& pipes, const std::filesystem::path& scratch);
  /// Copies what is left in the pipes.
  ~OutputRelay();

 private:
  void stop();

  os::Descriptor stop_pipe_;
  std::vector<std::jthread> threads_;
};

}  // namespace landfall::launch
