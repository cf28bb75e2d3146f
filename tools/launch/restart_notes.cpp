#include "launch/restart_notes.hpp"

#include "bootstrap/launcher_notes.hpp"

namespace landfall::launch {

/// They go on a command line, and each rank's command may be its own.
constexpr std::size_t most_marks = 64;
constexpr std::size_t most_finished = 1024;

std::vector<std::string> RestartNotes::make_for(Rank rank) {
  namespace notes = bootstrap::launcher_notes;
  History& history = histories_[rank];
  const std::vector<std::string> own = ranks_.cues_of(rank);
  // Only within one process, since a restart may run the same program with other arguments.
  for (std::size_t i = history.earlier_joins; i + 1 < own.size(); ++i) {
    if (history.passed.size() < most_marks) history.passed.insert(own[i]);
  }
  history.earlier_joins = own.size();
  if (!own.empty()) history.passed.erase(own.back());

  std::set<std::string> started;
  for (Rank step = 0; step < ranks_.size() && started.size() < most_marks; ++step) {
    const std::vector<std::string> marks = ranks_.cues_of((rank + step) % ranks_.size());
    if (!marks.empty()) started.insert(marks.back());
  }
  has_any_joined_ = !started.empty();

  std::vector<std::string> all{notes::again};
  for (const std::string& mark : started) all.push_back(notes::started + mark);
  for (const std::string& mark : history.passed) all.push_back(notes::passed + mark);

  std::vector<std::string> finished;
  for (Rank other = 0; other < ranks_.size(); ++other) {
    const auto exit = ranks_.started(other) ? ranks_.process(other).wait_for({}) : std::nullopt;
    if (exit && exit->ok()) finished.push_back(notes::finished + std::to_string(other));
  }
  if (finished.size() > most_finished) finished = {notes::finished};
  all.insert(all.end(), finished.begin(), finished.end());
  return all;
}

}  // namespace landfall::launch
