#pragma once

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "launch/cue.hpp"
#include "launch/receipt.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

struct LabelledPipe;

/// Where each process's output ends in a pipe. The reader may be behind, and then never sees the
/// pipe hang up between one process and the next.
class Seams {
 public:
  struct Level {
    std::uint64_t written_bytes;
    bool is_full;
    bool operator==(const Level&) const = default;
  };

  /// Call it when no process writes to the pipe.
  void add(const std::filesystem::path& pipe);
  /// Reads no further than the next seam. At one, returns 0 as at the end of a file.
  ssize_t read(const LabelledPipe& pipe, int fd, std::span<char> bytes);

  [[nodiscard]] Level level(const std::filesystem::path& pipe);
  /// Makes room in the pipe, and keeps what was in it for `read`. Returns how much that was.
  std::size_t hold(const LabelledPipe& pipe);
  [[nodiscard]] std::size_t held_bytes();

 private:
  std::mutex mutex_;
  std::deque<char> held_;
  std::uint64_t read_bytes_ = 0;
  std::deque<std::uint64_t> offsets_;
};

/// A named pipe whose lines are to appear on `destination`, each after `label`.
struct LabelledPipe {
  std::filesystem::path path;
  std::string label;
  std::FILE* destination = nullptr;
  std::shared_ptr<Cue> farewell = std::make_shared<Cue>("");
  std::shared_ptr<Seams> seams = std::make_shared<Seams>();
  /// For the supervisor to pass on.
  std::shared_ptr<std::atomic<receipt::Answer>> answer =
      std::make_shared<std::atomic<receipt::Answer>>(receipt::Answer::none);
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

/// Writes `text` so that no relayed line lands inside it.
void print_whole(std::FILE* destination, std::string_view text);
/// Whether all that has been printed there has been taken, and is on the disk if that is a file.
bool is_all_written(std::FILE* destination);

}  // namespace landfall::launch
