#include "tests/sim/launcher/job/witness.hpp"

#include <fmt/ranges.h>

#include "bootstrap/text.hpp"

namespace landfall::sim::launcher {

void Witness::note_view(const View& view, std::uint64_t restored_step) {
  with_views_.insert(&Kernel::caller());
  if (view.number() <= newest_view_) return;
  newest_view_ = view.number();
  members_ = view.members().size();
  world().trace("view {} of {} begins at step {}", view.number(), view.members(), restored_step);
  require(restored_step >= saved_step_, "saves_are_kept", "view {} begins at step {}, not {}",
          view.number(), restored_step, saved_step_);
  require(may_undo_steps || restored_step >= steps_done_, "no_step_is_undone",
          "view {} goes back from step {} to {}", view.number(), steps_done_, restored_step);
  steps_done_ = restored_step;
}

void Witness::note_step(std::uint64_t step, Time began) {
  if (step > steps_done_) world().trace("step {} is done", step);
  steps_done_ = std::max(steps_done_, step);
  last_step_began_ = std::max(last_step_began_, began);
}

void Witness::note_save(std::uint64_t step) {
  if (step <= saved_step_) return;
  world().trace("step {} is saved", step);
  saved_step_ = step;
  ++saves_;
}

void Witness::note_line(const std::string& line) {
  unseen_lines_.emplace(line, Kernel::caller().parent);
}

void Witness::note_output(const Task& agent, std::string_view text) {
  for (const std::string_view line : bootstrap::split(text, '\n')) {
    const std::size_t own = line.find("<<");
    if (own != std::string_view::npos) {
      unseen_lines_.erase(std::string(line.substr(own)));
    } else if (!line.empty()) {
      world().trace("h{} says: {}", agent.process.host.number, line);
    }
  }
}

void Witness::note_end(const Task& task) {
  const plane::Process& process = task.process;
  if (task.role == Task::Role::agent && process.status == 0) judge_success(task);
  if (is_ending) return;
  const bool is_needless = task.role == Task::Role::agent
                               ? !lost_agents.contains(&task) && !leaving_agents.contains(&task)
                               : has_had_a_view(task) && !harmed_hosts.contains(&process.host);
  require(!is_needless, "no_needless_end", "{} ends with {}", process.name,
          process.status.value_or(0));
}

void Witness::judge_success(const Task& agent) const {
  require(has_finished_, "zero_means_finished", "{} gives 0, and no rank has finished",
          agent.process.name);
  for (const auto& [line, parent] : unseen_lines_) {
    require(lost_agents.contains(parent) && !line.starts_with("<<result"), "zero_means_finished",
            "{} gives 0, and nobody has printed {}", agent.process.name, line);
  }
}

}  // namespace landfall::sim::launcher
