#pragma once

#include <cstdio>
#include <filesystem>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::launch {

/// A named pipe whose lines are to appear on `destination`, each after `label`.
struct LabelledPipe {
  std::filesystem::path path;
  std::string label;
  std::FILE* destination = nullptr;
};

/// Makes named pipes and copies whole lines out of them, for any number of writers in turn.
///
/// The descriptor limit applies to a descriptor table, not to a process. So where the pipes would
/// crowd the process's table, they are spread over threads that each have a table of their own.
class OutputRelay {
 public:
  /// The pipes are open for reading on return. `scratch` is a folder for one more.
  OutputRelay(const std::vector<LabelledPipe>& pipes, const std::filesystem::path& scratch);
  /// Copies what is left in the pipes.
  ~OutputRelay();

 private:
  void stop();

  os::Descriptor stop_pipe_;
  std::vector<std::jthread> threads_;
};

/// Writes `text` so that no relayed line lands inside it.
void print_whole(std::FILE* destination, std::string_view text);

}  // namespace landfall::launch
