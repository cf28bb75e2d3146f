#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "bootstrap/notes.hpp"
#include "landfall/types.hpp"
#include "launch/guardian.hpp"
#include "launch/input_socket.hpp"
#include "launch/output.hpp"
#include "launch/output_relay.hpp"
#include "launch/process.hpp"

namespace landfall::launch {

struct RankSpec {
  Command command{};
  Environment environment{};
  /// For a proxy, such as ssh, of a rank on another host. It reads this text on its standard input,
  /// followed by the orders for the rank's keeper.
  std::optional<std::string> remote_input{};
  /// Gives the `command` of a restart. Empty: the same again.
  std::function<Command()> restart_command{};
  std::string pid_variable{};  ///< See `ProcessSpec`.
  /// Starts the command. Empty: as a child.
  std::function<std::unique_ptr<Process>(const ProcessSpec&)> starter{};
};

/// The present process of each rank, and where its output goes.
class RankSet {
 public:
  /// `guardian` must outlive this object. A `farewell` is kept out of the output that is relayed.
  RankSet(Rank size, Output output, const Guardian& guardian, const std::string& farewell = {});
  ~RankSet();

  [[nodiscard]] Rank size() const { return static_cast<Rank>(slots_.size()); }

  [[nodiscard]] const Guardian& guardian() const { return guardian_; }

  void start(Rank rank, RankSpec spec);
  void restart(Rank rank);
  Process& set_aside(Rank rank);
  [[nodiscard]] bool started(Rank rank) const { return slots_.at(rank).process != nullptr; }
  [[nodiscard]] unsigned restarts_of(Rank rank) const { return slots_.at(rank).restarts; }
  [[nodiscard]] bool is_remote(Rank rank) const {
    return slots_.at(rank).spec.remote_input.has_value();
  }
  /// Throws for a rank that was never started.
  [[nodiscard]] Process& process(Rank rank) const;

  /// Whether the proxy of a process that has been replaced still runs.
  [[nodiscard]] bool has_earlier_proxies() const;
  /// What the present process has told of its end, once all of its output has come.
  [[nodiscard]] std::optional<Exit> farewell_of(Rank rank) const;
  /// Of the present process. A remote one's come only once it has ended.
  [[nodiscard]] bootstrap::Notes notes_of(Rank rank) const;
  /// Whether output has come since the last such question, or waits for room in the rank's pipes.
  [[nodiscard]] bool has_more_output(Rank rank);
  [[nodiscard]] const std::vector<LabelledPipe>& pipes_of(Rank rank) const {
    return slots_.at(rank).pipes;
  }
  /// Of all ranks' output, what waits in memory for room to be printed.
  [[nodiscard]] std::size_t held_bytes() const;

  /// Tells a remote rank's keeper that the launcher is still there.
  void send_pulse(Rank rank);
  /// The mark of the last one from the present process's host. Empty before the first.
  [[nodiscard]] std::string last_pulse_of(Rank rank) const;
  /// See `OutputGate`.
  void ask_for_echo(Rank rank, std::size_t number);
  [[nodiscard]] std::size_t echoes_of(Rank rank, std::size_t number) const;
  /// Has a remote rank killed if its own host finds it stopped.
  void end_if_stopped(Rank rank);
  /// Has the keeper of a remote rank that has ended clean up, as it does when ssh exits.
  void hang_up(Rank rank) { slots_.at(rank).remote_input = {}; }
  void pass_on_receipts();
  /// Adds a line to the list of `bootstrap::Moves` of every remote rank, now and later.
  void tell_of_move(const std::string& line);
  /// Sends a signal to every rank, wherever it runs.
  void pass_on(int signal_number);
  /// False while some proxy has yet to make room for its input.
  bool flush_inputs();
  /// Signals every process on this host.
  void signal_all(int signal_number) const;

  /// Empty under `Output::inherited`.
  [[nodiscard]] std::filesystem::path output_file(Rank rank) const { return file(rank, "out"); }
  [[nodiscard]] std::filesystem::path errors_file(Rank rank) const { return file(rank, "err"); }

 private:
  struct Slot {
    RankSpec spec;
    std::vector<LabelledPipe> pipes;
    InputQueue remote_input;
    std::unique_ptr<Process> process;
    unsigned restarts = 0;
    std::uint64_t output_bytes = 0;  ///< As `has_more_output` last saw them.
    bool has_run = false;
  };

  void launch(Rank rank, const Command& command);
  [[nodiscard]] std::filesystem::path file(Rank rank, const char* stream) const;
  [[nodiscard]] std::filesystem::path notes_file(Rank rank) const;

  Output output_;
  std::string moves_;
  const Guardian& guardian_;
  std::optional<OutputRelay> relay_;
  std::vector<Slot> slots_;  // Destroyed first, so that the relay gets their last output.
  std::vector<std::unique_ptr<Process>> set_aside_;
};

}  // namespace landfall::launch
