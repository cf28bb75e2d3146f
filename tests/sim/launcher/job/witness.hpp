#pragma once

#include "landfall/view.hpp"
#include "tests/sim/launcher/system/kernel.hpp"

namespace landfall::sim::launcher {

/// Sees what the ranks get, what the agents print and how each process ends. It knows nothing of
/// the launcher's state.
class Witness {
 public:
  /// Gets "RULE: what happened", and does not return.
  using Condemn = std::function<void(const std::string&)>;

  explicit Witness(Condemn condemn) : condemn_(std::move(condemn)) {}

  template <typename... Args>
  void require(bool holds, std::string_view rule, fmt::format_string<Args...> format,
               Args&&... args) const {
    if (!holds)
      condemn_(fmt::format("{}: {}", rule, fmt::format(format, std::forward<Args>(args)...)));
  }

  // From the ranks. A step's number counts those that are done.
  void note_view(const View& view, std::uint64_t restored_step);
  void note_step(std::uint64_t step, Time began);
  void note_save(std::uint64_t step);
  void note_finish() { has_finished_ = true; }
  /// The caller is about to print it.
  void note_line(const std::string& line);

  void note_output(const Task& agent, std::string_view text);
  void note_end(const Task& task);

  [[nodiscard]] bool has_worked_since(Time time) const { return last_step_began_ >= time; }
  [[nodiscard]] bool has_finished() const { return has_finished_; }
  [[nodiscard]] std::uint64_t newest_view() const { return newest_view_; }
  [[nodiscard]] std::size_t members() const { return members_; }
  [[nodiscard]] std::uint64_t saves() const { return saves_; }
  [[nodiscard]] bool has_had_a_view(const Task& rank) const { return with_views_.contains(&rank); }

  // What the schedule has done, and so must allow.

  /// The ranks of these may end.
  std::set<const Host*> harmed_hosts;
  /// These may end, and take with them the lines that they have not passed on.
  std::set<const Task*> lost_agents;
  /// These may end, and lose nothing.
  std::set<const Task*> leaving_agents;
  bool may_undo_steps = false;
  bool is_ending = false;

 private:
  void judge_success(const Task& agent) const;

  Condemn condemn_;
  std::set<const Task*> with_views_;
  /// With the agent of the rank that has printed each.
  std::map<std::string, const Task*, std::less<>> unseen_lines_;
  std::uint64_t newest_view_ = 0;
  std::size_t members_ = 0;
  std::uint64_t steps_done_ = 0;
  std::uint64_t saved_step_ = 0;
  std::uint64_t saves_ = 0;
  Time last_step_began_{};
  bool has_finished_ = false;
};

}  // namespace landfall::sim::launcher
