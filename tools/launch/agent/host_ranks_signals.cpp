// The part of `HostRanks` that passes signals on, and knows which the processes have had.
#include <fcntl.h>

#include "launch/agent/host_ranks.hpp"
#include "launch/process/signal_queue.hpp"
#include "os/own_files.hpp"

namespace landfall::launch {

void HostRanks::signal(int signal_number) {
  if (signal_number != SIGTERM) {
    note_signal(signal_number);
    for (const auto& [rank, child] : children_) child.process.value().signal(signal_number);
    return;
  }
  ::unlink(notice_file().c_str());
  const Clock::time_point since = std::exchange(holds_sigterm_since_, {}).value_or(Clock::now());
  for (auto& [rank, child] : children_) {
    const bool has_it =
        child.sigterm_at && (setup_.is_task || *child.sigterm_at + time_of_one_sigterm > since);
    if (!has_it || is_owed_sigterm(rank)) send_sigterm(child);
  }
}

void HostRanks::note_signal(int signal_number) {
  for (auto& [rank, child] : children_) {
    if (child.told_to_end == 0 && ends_a_job(signal_number)) child.told_to_end = signal_number;
    if (signal_number == SIGTERM) child.sigterm_at = Clock::now();
  }
}

void HostRanks::hold_sigterm() {
  holds_sigterm_since_ = Clock::now();
  // On a disk without room even for that, the ranks die of the signal.
  os::open_own_file(notice_file().c_str(), O_WRONLY | O_CREAT);
}

bool HostRanks::is_owed_sigterm(Rank rank) {
  return !children_.at(rank).was_sent_sigterm &&
         notes_of(rank).has(bootstrap::Note::has_held_sigterm);
}

void HostRanks::send_sigterm(Child& child) {
  if (child.told_to_end == 0) child.told_to_end = SIGTERM;
  child.sigterm_at = Clock::now();
  child.was_sent_sigterm = true;
  child.process.value().signal(SIGTERM);
}

}  // namespace landfall::launch
