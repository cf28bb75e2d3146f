#pragma once

#include <optional>
#include <utility>

#include "membership/job.hpp"
#include "membership/messages.hpp"

namespace landfall::membership {

/// A rank's side of its calls to the keeper, and its copy of its job's entries. It makes no calls
/// itself.
///
/// Each call gives the digest of that copy. So a keeper with an older or another log is found out,
/// and what was once backed or settled is never taken back. A keeper whose log is only shorter is
/// given the rest. It follows one keeper at a time, and another only in a higher term.
class Follower {
 public:
  enum class Answer : std::uint8_t {
    taken,
    behind,   ///< The keeper lacks entries or the term, and the next call gives it those.
    refused,  ///< Its log is not the one that this process has followed.
  };

  /// What has become of a commit.
  enum class Fate : std::uint8_t {
    open,
    entered,       ///< It or a higher number of its view is settled.
    contradicted,  ///< Its number is settled with another note.
    too_late,      ///< Its view has ended without it.
  };

  /// `entries` are those of the job that `join` has seen, from its founding on.
  Follower(const wire::Member& self, const std::vector<Entry>& entries);

  /// One that says only which state of the job it is about.
  [[nodiscard]] wire::ViewReport blank_report() const;
  [[nodiscard]] Request call_with(wire::ViewReport report);
  /// Throws `Exception` if the entries in it are damaged.
  Answer take(const Reply& answer);

  [[nodiscard]] const Job& job() const { return job_; }
  /// Whether all its changes of holders will outlive the keeper. Until then it would drop them for
  /// a later keeper that lacks them.
  [[nodiscard]] bool is_backed() const { return backed_ == job_.changes(); }
  /// The job's places, if they are backed. Otherwise at most this process's own, if it has lost
  /// that and no backing comes: it has no vote, and would only keep the others from a majority.
  Roster places_to_act_on(Clock::time_point now);
  /// From the last answer that was taken.
  [[nodiscard]] const wire::KeepersWord& word() const { return word_; }
  /// How long before that answer a majority was last known to follow the keeper, if it says so.
  [[nodiscard]] std::optional<Clock::duration> age_of_majority() const { return age_of_majority_; }
  /// See `reply::Update`.
  [[nodiscard]] const wire::RankSet& joiners() const { return joiners_; }
  /// Whether the keeper waits to hear that its last answer has arrived. It says so once.
  bool take_urge() { return std::exchange(owes_a_report_, false); }
  /// The newest view, if it is settled, and this process is a member and has not been given it yet.
  const ViewStart* take_new_view();
  [[nodiscard]] std::uint64_t taken_view() const { return taken_view_; }
  /// The newest view that the keeper has called over, or 0.
  [[nodiscard]] std::uint64_t ended_view() const { return ended_view_; }
  /// One that is to apply the plan stays open until nothing is left to apply, or the view is over.
  [[nodiscard]] Fate fate_of(const wire::Commit& commit) const;
  /// Whether the plan has been applied to this process, at a commit that outlives the keeper.
  [[nodiscard]] bool must_leave() const { return settled_.has_dismissed(self_.life); }

 private:
  [[nodiscard]] bool has_a_new_view() const;
  bool pledge(std::uint64_t keeper, const wire::KeepersWord& word);
  Answer take_refusal(const reply::Mismatch& answer);

  wire::Member self_;
  Job job_;
  Job settled_;  ///< As far as a keeper has called it so.
  std::uint64_t settled_length_ = 1;
  std::optional<std::uint64_t> keepers_length_;  ///< Set while the keeper is behind.
  std::uint64_t keepers_digest_ = 0;
  bool may_bring_ = false;    ///< It has said that this rank is to bring what it lacks.
  std::uint64_t keeper_ = 0;  ///< The one to which this process is pledged.
  wire::KeepersWord word_;
  std::optional<Clock::duration> age_of_majority_;
  wire::RankSet joiners_;
  bool owes_a_report_ = false;
  bool has_acted_ = false;  ///< On all its changes, since they were backed in the last answer.
  bool knows_a_sure_keeper_ = false;
  std::uint64_t backed_ = 0;
  std::uint64_t own_change_ = 0;  ///< The one that has let this process in, if it is no founder.
  std::optional<Clock::time_point> ousted_since_;  ///< By a change that is not backed.
  std::uint64_t taken_view_ = 0;
  std::uint64_t ended_view_ = 0;
};

}  // namespace landfall::membership
