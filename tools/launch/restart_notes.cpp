#include "launch/restart_notes.hpp"

#include <algorithm>
#include <iterator>

#include "bootstrap/join/launcher_notes.hpp"
#include "bootstrap/join/script_marks.hpp"

namespace landfall::launch {

namespace {

namespace notes = bootstrap::launcher_notes;
using bootstrap::script_marks::Program;
using bootstrap::script_marks::programs_in;

/// Each note is a file, and each rank's command may be its own. The restarted rank's comes first.
constexpr std::size_t most_started = 64;
constexpr std::size_t most_finished = 1024;

}  // namespace

std::vector<std::string> RestartNotes::make_for(Rank rank) {
  History& history = histories_[rank];
  const std::vector<std::string> trail = ranks_.cues_of(rank);
  const std::vector<Program> own = programs_in(trail);
  // Only within one process, since a restart may run the same program with other arguments.
  for (std::size_t i = history.earlier_joins; i < own.size(); ++i) {
    if (i + 1 == own.size() && !own[i].is_over()) {
      history.passed.erase(own[i].command);
    } else {
      history.passed.insert(own[i].command);
    }
  }
  history.earlier_joins = own.size();

  const bool is_done = !own.empty() && own.back().is_over();
  bool is_between = is_done && own.back().has_succeeded;
  std::set<std::string> started;
  std::set<std::string> passed = history.passed;
  for (Rank step = 0; step < ranks_.size(); ++step) {
    const std::vector<Program> programs =
        programs_in(ranks_.cues_of((rank + step) % ranks_.size()));
    if (programs.empty()) continue;
    const Program& last = programs.back();
    if (started.size() < most_started) started.insert(last.command);
    if (std::ranges::count(own, last.run, &Program::run) > 0) continue;
    // No run begins without this rank, so it died in that one's `join`.
    is_between = false;
    passed.erase(last.command);
  }
  has_any_joined_ = !started.empty();

  std::vector<std::string> all{notes::again};
  for (const std::string& mark : started) all.push_back(notes::started + mark);
  for (const std::string& mark : passed) all.push_back(notes::passed + mark);
  std::ranges::copy(notes::notes_on(trail), std::back_inserter(all));
  if (is_done && !own.back().next_command.empty())
    all.push_back(notes::waited + own.back().next_command);
  if (is_between) all.emplace_back(notes::between);

  std::vector<std::string> finished;
  for (Rank other = 0; other < ranks_.size(); ++other) {
    const auto end = ranks_.started(other) ? ranks_.process(other).wait_for({}) : std::nullopt;
    if (end && end->ok()) finished.push_back(notes::finished + std::to_string(other));
  }
  if (finished.size() > most_finished) finished = {notes::finished};
  all.insert(all.end(), finished.begin(), finished.end());
  return all;
}

}  // namespace landfall::launch
