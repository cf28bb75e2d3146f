#pragma once

#include <optional>
#include <string>
#include <tuple>

#include "bootstrap/notes.hpp"
#include "launch/process/command.hpp"
#include "membership/history.hpp"

namespace landfall::launch {

/// How one process of a rank ended.
struct Ending {
  enum class Cause : std::uint8_t {
    exit,       ///< `exit` says it all.
    retired,    ///< By the keeper or the user, while it still ran.
    host_lost,  ///< Its agent was lost first.
    shut_out,   ///< It was a restart, and never got back into the job.
    drained,    ///< It left as the job's plan said.
    launcher,   ///< The job was being ended, by a signal or an abort.
  };
  /// What was done about a failure.
  enum class Remedy : std::uint8_t { none, restarted, left_out };

  Rank rank = 0;
  Exit exit{};
  Cause cause = Cause::exit;
  Remedy remedy = Remedy::none;
  bootstrap::Notes notes{};
  /// The index in `History::jobs` of the rank's newest stage at the time. Empty before the first.
  std::optional<std::size_t> stage{};
  std::uint32_t generation = 0;  ///< Of the rank in that stage.
  /// A signal that ends a job, if the process has had one by its parent's knowledge.
  int told_to_end = 0;
  bool is_hidden = false;  ///< A wrapper gave 0, so `exit` comes from the program's notes.

  /// A program that has joined and then failed counts, whatever its wrapper gives.
  static Ending of_child(Rank rank, int process, const Exit& exit, bootstrap::Notes notes);
  void note_signal(int signal_number);
  /// Sets `stage` and `generation`, for a process that has just ended. It is defined with the
  /// status.
  void locate_in(const membership::History& log);
  /// Whether the program failed by itself, and was not ended from outside.
  [[nodiscard]] bool is_own_failure() const;
  [[nodiscard]] std::string describe() const;

  static auto fields(auto& m) {
    return std::tie(m.rank, m.exit, m.cause, m.remedy, m.notes, m.stage, m.generation,
                    m.told_to_end, m.is_hidden);
  }
};

}  // namespace landfall::launch
