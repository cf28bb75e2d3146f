#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include "launch/command.hpp"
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
};

struct Pipe {
  os::Descriptor reading;
  os::Descriptor writing;

  static Pipe open();
};

/// A process on another host. It takes no signal but SIGKILL, which counts as its end at once.
class DistantProcess {
 public:
  virtual ~DistantProcess() = default;
  virtual std::optional<Exit> exit() = 0;
  virtual void kill() = 0;
};

/// A child that leads a process group. The group is killed when the child is found to have ended,
/// or when this object goes.
class Process {
 public:
  /// Throws if the program cannot be started.
  explicit Process(const ProcessSpec& spec);
  /// One that can be asked whether it has ended, but not waited for.
  explicit Process(std::unique_ptr<DistantProcess> distant) : distant_(std::move(distant)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int signal_number) const;
  [[nodiscard]] bool stopped() const;
  /// It is readable once the child has ended.
  [[nodiscard]] os::Descriptor end_signal() const;

  Exit wait();
  std::optional<Exit> wait_for(std::chrono::milliseconds timeout);
  /// Empty if the child stopped.
  std::optional<Exit> wait_until_stopped();

  /// For a proxy whose work has ended. `wait_for` gives this from now on, but the child may go on.
  void regard_as_ended(const Exit& exit) { reported_ = exit; }
  [[nodiscard]] bool is_regarded_as_ended() const { return reported_.has_value(); }
  /// The child then outlives this object.
  void let_go() { exit_.emplace(); }
  /// How the child itself has ended, if it has.
  std::optional<Exit> own_exit();

 private:
  std::optional<Exit> collect(int wait_options);

  pid_t pid_ = -1;
  int registry_ = -1;
  std::unique_ptr<DistantProcess> distant_;
  std::optional<Exit> exit_;
  std::optional<Exit> reported_;
};

/// Replaces this process with its own command line, run through `wrapper`. Throws on failure.
[[noreturn]] void restart_through(const Command& wrapper);

/// This process's variables.
Environment current_environment();

}  // namespace landfall::launch
