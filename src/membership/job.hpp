#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "membership/plan.hpp"
#include "membership/summary.hpp"
#include "membership/transcript.hpp"
#include "wire/view_report.hpp"

namespace landfall::membership {

using Roster = std::vector<wire::Member>;

using Checkpoint = wire::Commit;

/// A job as it was when a view began.
struct ViewStart {
  std::uint64_t number = 0;  ///< 0 before the first.
  Roster places{};           ///< As `Job::places` gave them.
  std::uint64_t endings = 0;
  std::optional<Checkpoint> checkpoint{};
  std::uint64_t changes = 0;
};

/// A process that the log has ended while it may have been running.
struct Ousted {
  wire::Member process;
  std::uint64_t view = 0;  ///< The newest at that time.
  /// It has heard of so many changes, if it was a member of that view.
  std::optional<std::uint64_t> known_changes{};
};

/// One change of a rank's holder. Either may be a vacancy.
struct Change {
  wire::Member gone{};
  wire::Member come{};
  bool has_closed = false;
};

/// Who holds each rank of one job, according to the entries so far.
class Job {
 public:
  /// A vacancy among the founders is a rank that an earlier stage has gone on without.
  explicit Job(const Roster& founders, std::uint64_t stage = 0, std::string program = {})
      : stage_(stage),
        run_(founders.front().run),
        program_(std::move(program)),
        founders_(founders),
        roster_(founders),
        has_finished_(founders.size()),
        changed_at_(founders.size()) {
    for (Rank rank = 0; rank < size(); ++rank) has_finished_[rank] = founders[rank].is_vacancy();
    transcript_.add({Entry::Kind::found, founders, stage, program_});
  }
  /// One that is known only by its summary. It has no ranks, but for `founded_size` and `fate_of`.
  Job(const wire::Run& run, std::uint64_t stage, Summary summary) : stage_(stage), run_(run) {
    sum_up(std::move(summary));
  }

  /// Takes in a later entry, whose members are all of this job.
  void follow(const Entry& entry);
  /// The same, and adds it to the transcript.
  void record(const Entry& entry);

  /// Takes in what an entry of that kind says about one process. A rank never goes back to an
  /// earlier state, so it does nothing for a process that has been superseded.
  void apply(Entry::Kind kind, const wire::Member& member);

  void begin_view(std::uint64_t number);
  void commit(std::uint64_t number, const std::string& note);

  [[nodiscard]] std::uint64_t stage() const { return stage_; }
  /// See bootstrap/program.hpp.
  [[nodiscard]] const std::string& program() const { return program_; }
  [[nodiscard]] const wire::Run& run() const { return run_; }
  [[nodiscard]] Rank size() const { return static_cast<Rank>(roster_.size()); }
  [[nodiscard]] const Roster& founders() const { return founders_; }
  /// Each rank's newest process, or its vacancy.
  [[nodiscard]] const Roster& roster() const { return roster_; }

  /// Whether the rank has a process that may still be running.
  [[nodiscard]] bool is_held(Rank rank) const {
    return !roster_[rank].is_vacancy() && !has_finished_[rank];
  }
  /// And has had the same since the job had so many `changes`. The rank may be any number.
  [[nodiscard]] bool is_held_since(Rank rank, std::uint64_t changes) const {
    return rank < size() && is_held(rank) && changed_at_[rank] <= changes;
  }
  [[nodiscard]] bool holds(const wire::Member& process) const {
    return is_held_since(process.rank, changes()) && roster_[process.rank].life == process.life;
  }
  /// Those processes, by rank.
  [[nodiscard]] std::vector<wire::Member> holders() const;
  /// The roster, with a vacancy in place of each process that has finished.
  [[nodiscard]] Roster places() const;
  /// Whether the rank has been retired, and nothing says that it will stay vacant.
  [[nodiscard]] bool is_open(Rank rank) const {
    return roster_[rank].is_vacancy() && !has_finished_[rank];
  }
  /// Whether an entry has made that process a replacement, whatever has become of it since.
  [[nodiscard]] bool has_named(std::uint64_t life) const { return replacements_.contains(life); }
  /// All that a rank must know in order to reject every replaced or retired process, by rank.
  [[nodiscard]] std::vector<wire::Member> vacancies() const;
  /// Counts the changes to `vacancies`.
  [[nodiscard]] std::uint64_t endings() const { return endings_; }
  /// The same, without those that end only a process which had finished.
  [[nodiscard]] std::uint64_t forced_endings() const { return forced_endings_; }
  /// Counts the changes to `places`.
  [[nodiscard]] std::uint64_t changes() const { return changes_.size(); }
  /// Those that follow the first so many.
  [[nodiscard]] std::span<const Change> changes_since(std::uint64_t count) const {
    return std::span(changes_).subspan(count);
  }
  /// Those whose death the log does not have, until a later process of their rank is in a view or,
  /// in a job without views, through its roll call.
  [[nodiscard]] const std::vector<Ousted>& unwitnessed() const { return unwitnessed_; }
  /// The count at that rank's last change.
  [[nodiscard]] std::uint64_t changed_at(Rank rank) const { return changed_at_[rank]; }

  /// The places of the last view that began with work left to do. Empty if there is none.
  [[nodiscard]] const Roster& workers() const { return workers_; }
  [[nodiscard]] const Transcript& transcript() const { return transcript_; }
  /// So much of the transcript has all the changes.
  [[nodiscard]] std::uint64_t length_at_last_change() const { return length_at_last_change_; }

  /// The newest.
  [[nodiscard]] const ViewStart& view() const { return view_; }
  [[nodiscard]] bool is_in_view(const wire::Member& process) const {
    return process.rank < view_.places.size() && view_.places[process.rank].life == process.life;
  }
  /// Whether none of its members has been retired or replaced, and no plan has been applied.
  [[nodiscard]] bool is_view_whole() const { return view_.endings == endings_ && !is_view_spent_; }
  [[nodiscard]] const std::optional<Checkpoint>& checkpoint() const { return checkpoint_; }
  /// The count of `changes` at that commit.
  [[nodiscard]] std::uint64_t changes_at_commit() const { return changes_at_commit_; }
  /// Whether that view has committed this number or a higher one.
  [[nodiscard]] bool has_committed(std::uint64_t view, std::uint64_t number) const;
  /// Whether that view has lately committed this number with another note.
  [[nodiscard]] bool contradicts(const wire::Commit& commit) const;
  /// Whether the program has said that its work is done.
  [[nodiscard]] bool is_done() const;
  /// Whether it has, or is clearing its checkpoint folder in order to. No later view can do a lost
  /// rank's work again.
  [[nodiscard]] bool is_past_its_work() const;

  [[nodiscard]] const Plan& plan() const { return plan_; }
  /// What of it the program has notice of.
  [[nodiscard]] std::vector<Plan::Item> notice() const;
  /// Whether the job is not sure to outlive those that are due, or that have left with no successor
  /// so far. Each save then waits for the checkpoint folder.
  [[nodiscard]] bool may_end_by_departures() const;
  /// Those of the notice that come, and those that this commit can do without.
  [[nodiscard]] std::vector<wire::Member> changes_allowed_by(const wire::Commit& commit) const;
  /// Whether it has been applied in the newest view.
  [[nodiscard]] bool is_view_spent() const { return is_view_spent_; }
  /// Whether the plan has been applied to that process, which may have left since.
  [[nodiscard]] bool has_dismissed(std::uint64_t life) const { return dismissed_.contains(life); }
  /// Whether the rank's last process to end was such a one.
  [[nodiscard]] bool has_left_as_planned(Rank rank) const { return left_.contains(rank); }
  /// Whether the plan has opened the rank, and the job has gone on without it since. A process that
  /// entered now would undo all work since the last save, so it first asks the plan for another.
  [[nodiscard]] bool takes_only_at_a_save(Rank rank) const;
  /// The view in which the plan last invited a process to this vacancy, or 0.
  [[nodiscard]] std::uint64_t invited_in(Rank rank) const {
    return invited_.contains(rank) ? invited_.at(rank) : 0;
  }

  [[nodiscard]] Entry summary_entry() const;
  /// From now on, no entry changes the job. Its rosters stay, but may be out of date.
  void sum_up(Summary summary);
  [[nodiscard]] bool is_summed_up() const { return summary_.has_value(); }
  /// Frees all but the summary, if there is one.
  void forget_details();

  // These hold for a summary too, as do the stage, the program, the checkpoint and the view's
  // number.
  [[nodiscard]] Rank founded_size() const;
  [[nodiscard]] bool has_workers() const;
  [[nodiscard]] Fate fate_of(Rank rank) const;
  /// Empty if the rank has had no such process. A summary omits founders that worked to the end.
  [[nodiscard]] std::optional<std::uint32_t> generation_of(Rank rank, std::uint64_t life) const;

 private:
  void follow_plan(const Entry& entry);

  std::uint64_t stage_;
  wire::Run run_;
  std::string program_;
  Roster founders_;
  Roster roster_;
  Roster workers_;
  std::vector<bool> has_finished_;
  std::vector<std::uint64_t> changed_at_;
  std::set<std::uint64_t> replacements_;
  std::vector<Ousted> unwitnessed_;
  std::uint64_t endings_ = 0;
  std::uint64_t forced_endings_ = 0;
  std::vector<Change> changes_;
  ViewStart view_;
  std::optional<Checkpoint> checkpoint_;
  std::uint64_t changes_at_commit_ = 0;
  /// By view and number.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> hashes_of_notes_;
  Plan plan_;
  std::set<std::uint64_t> dismissed_;
  std::set<Rank> left_;
  std::map<Rank, std::uint64_t> invited_;
  std::set<Rank> missed_;  ///< They were vital when they left, and are neither filled nor given up.
  bool is_view_spent_ = false;
  Transcript transcript_;
  std::uint64_t length_at_last_change_ = 1;
  std::optional<Summary> summary_;
};

}  // namespace landfall::membership
