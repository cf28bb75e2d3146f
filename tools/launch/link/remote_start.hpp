#pragma once

#include <memory>
#include <optional>

#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"
#include "launch/process/process.hpp"

namespace landfall::launch {

/// The command, such as ssh, that starts one agent and gives it its setup.
class RemoteStart {
 public:
  struct Handlers {
    std::function<void(const Message&)> on_message;
    /// For each line that the command itself prints.
    Carrier::TextHandler on_output{};
    Carrier::TextHandler on_errors{};
  };

  /// Throws if it cannot start. `registry` is as in `ProcessSpec`.
  RemoteStart(const AgentSetup& setup, const Poller& poller, std::uint64_t key, int registry);

  /// Returns how many bytes have come over `carrier`.
  std::size_t work(const Handlers& handlers);
  [[nodiscard]] const std::shared_ptr<Carrier>& carrier() const { return carrier_; }
  [[nodiscard]] Process& process() { return *process_; }
  /// Whether the command has kept its connection until the job's end.
  [[nodiscard]] bool has_brought_a_goodbye() const { return has_brought_a_goodbye_; }

 private:
  std::string setup_;  ///< Empty once it has been sent.
  bool has_spoken_ = false;
  bool has_brought_a_goodbye_ = false;
  std::shared_ptr<Carrier> carrier_;
  std::optional<Carrier> errors_;
  std::optional<Process> process_;
};

/// The other end of that: what comes on this process's standard input. Throws if that ends first.
AgentSetup receive_setup(Carrier& carrier);
/// Unless the link has used the standard output, it goes there too, since the command on the way
/// may drop either stream.
void say_goodbye(bool is_direct);

/// When the job has ended, a command that brings no goodbye within this time has lost its
/// connection.
inline constexpr std::chrono::seconds time_to_exit{10};

}  // namespace landfall::launch
