#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>

#include "launch/process/command.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

struct ProcessSpec {
  Command command{};
  Environment environment{};
  int input = -1;                  ///< -1: /dev/null.
  std::filesystem::path output{};  ///< Appended to. Empty: this process's stream.
  std::filesystem::path errors{};
  int registry = -1;  ///< `Guardian::registry()`, for a process that must not outlive this one.
  std::string pid_variable{};  ///< If given, the process gets its own id in this variable.
  std::array<int, 2> open_outputs{-1, -1};  ///< Descriptors in place of `output` and `errors`.
  /// Every process group in that POSIX session is then treated as the child's own. The child leads
  /// neither, or `setsid` would put the work in the background and exit with 0. With a `registry`,
  /// it also ends with the thread that has started it.
  bool has_own_session = false;
  int inherited = -1;  ///< A descriptor that the child keeps.
};

struct Pipe {
  os::Descriptor reading;
  os::Descriptor writing;

  static Pipe open();
};

/// A child that leads a process group. The group is killed when the child is found to have ended,
/// or when this object goes.
class Process {
 public:
  /// Throws if the program cannot be started.
  explicit Process(const ProcessSpec& spec);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int signal_number) const;
  [[nodiscard]] bool stopped() const;
  /// Whether SIGTERM has killed the child, and that other process of its session still runs.
  [[nodiscard]] bool is_outlived_by(pid_t other) const;

  Exit wait();
  std::optional<Exit> wait_for(std::chrono::milliseconds timeout);
  /// Empty if the child stopped.
  std::optional<Exit> wait_until_stopped();

  /// The child then outlives this object.
  void let_go() { exit_.emplace(); }

 private:
  std::optional<Exit> collect(int wait_options);

  pid_t pid_ = -1;
  pid_t session_ = 0;  ///< The process that made it stays unreaped, so the number is not reused.
  int registry_ = -1;
  std::optional<Exit> exit_;
};

/// Replaces this process with its own command line, run through `wrapper`. Throws on failure.
[[noreturn]] void restart_through(const Command& wrapper);

/// This process's variables.
Environment current_environment();

}  // namespace landfall::launch
