#include "launch/base/ending.hpp"

#include <fmt/format.h>
#include <csignal>

namespace landfall::launch {

Ending Ending::of_child(Rank rank, int process, const Exit& exit, bootstrap::Notes notes) {
  const bool is_hidden = exit.ok() && notes.has_failed() && notes.process != process;
  return {.rank = rank,
          .exit = is_hidden ? Exit{std::max(notes.status, EXIT_FAILURE)} : exit,
          .notes = std::move(notes),
          .is_hidden = is_hidden};
}

void Ending::note_signal(int signal_number) {
  if (signal_number == 0 || told_to_end != 0) return;
  told_to_end = signal_number;
  if (is_hidden && notes.status == 0) exit = {128 + signal_number};
}

bool Ending::is_own_failure() const {
  return cause == Cause::exit && exit.code != 128 + SIGKILL && exit.code != 128 + SIGTERM;
}

std::string Ending::describe() const {
  if (cause == Cause::drained) return fmt::format("rank {} has left its host as planned", rank);
  if (is_hidden) {
    return fmt::format("the program of rank {} {}, although its script gave 0", rank,
                       notes.status == 0 ? "ended without calling exit" : exit.describe());
  }
  return fmt::format(
      "rank {} {}", rank,
      cause == Cause::retired ? "is out of the job's reach, or was retired" : exit.describe());
}

}  // namespace landfall::launch
