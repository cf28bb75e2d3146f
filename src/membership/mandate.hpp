#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "membership/electorate.hpp"
#include "membership/job.hpp"
#include "membership/storage.hpp"
#include "wire/view_report.hpp"

namespace landfall::membership {

/// Whether an address belongs to the keeper's host.
using OwnHost = std::function<bool(const wire::HostAddress&)>;

/// Of a keeper's call to a process.
enum class CallResult : std::uint8_t { running, joining, gone_from_its_address };

/// A keeper's right to decide for one job, although other keepers may have come before it and may
/// come after it. It makes no calls and reads no clock. See docs/design/views.md, and
/// tests/model/keepers.pml.
///
/// A rank *pledges* itself to one keeper at a time, in rising terms. A keeper becomes *sure* of its
/// log from pledges. A view or a commit counts only once it is *settled*: the members have it, and
/// one of them is an *anchor*, without whose pledge no later keeper could become sure.
///
/// An anchor that is gone from its address may have made another keeper sure first. So only an end
/// that this keeper has witnessed does instead of a pledge, or the operator's word that it is dead
/// and got no further than this log.
class Mandate {
 public:
  enum class Origin : std::uint8_t {
    launcher,  ///< No other keeper ever serves this job, so every entry is settled at once.
    founding,  ///< The job was founded by a call to this keeper.
    storage,   ///< It has read the job's log, or been given it. That may be an old copy.
  };

  /// `job` must outlive this object.
  Mandate(const Job& job, std::uint64_t identity, Origin origin, OwnHost is_own);

  /// `sender` holds its rank, and has the first `length` entries. Returns whether the report is a
  /// pledge to this keeper. Nothing else may be acted on.
  bool take(const wire::Member& sender, std::uint64_t length, const wire::ViewReport& report,
            Clock::time_point now);
  /// It is about to get this keeper's `word`.
  void note_told(const wire::Member& process) { told_.insert(process.life); }
  void note_lost_entries() { has_had_a_keeper_ = true; }
  /// The process has crashed or closed, and this keeper was the last to which it reported.
  void note_end(const wire::Member& process) { ended_.insert(process.life); }
  /// On the operator's word. The process `is_excused` if it also relied on nothing that the log
  /// lacks.
  void declare_dead(const wire::Member& process, bool is_excused);
  void note_call(const wire::Member& process, CallResult result, Clock::time_point now);
  /// Takes in what has been noted, and the job as it is now.
  void review();
  /// Works out `answered_since`. Call it just after catching up with the log.
  void count_answers(Clock::time_point now);

  /// The entry that the ranks must have before this keeper can be sure, if one is due.
  [[nodiscard]] std::optional<Entry> retirement_of_the_excused() const;
  /// What may be entered of the arbiter's decision.
  std::optional<Entry> permit(std::optional<Entry> decision, Clock::time_point now);
  /// Whether another writer's entry may be added.
  bool admit(const Entry& entry, Clock::time_point now);
  /// Processes whose answer or refusal could end a wait.
  [[nodiscard]] std::vector<wire::Member> doubts(Clock::time_point now) const;

  [[nodiscard]] bool is_sure() const { return is_sure_; }
  [[nodiscard]] bool was_sure() const { return sure_term_ > 0; }
  [[nodiscard]] bool has_pledges() const { return !pledges_.empty(); }
  /// The keeper's address if no anchor is there, and otherwise zeros.
  [[nodiscard]] const wire::HostAddress& spared_host() const { return spared_host_; }
  /// Whether it is sure, and an anchor still reports to it.
  [[nodiscard]] bool is_followed(Clock::time_point now) const;
  [[nodiscard]] std::size_t heard_ranks(Clock::time_point now) const;
  /// The holders whose pledges it does not need.
  [[nodiscard]] std::size_t dead_holders() const;
  /// Since when a majority has answered this keeper, if one has. Ranks may take a lease from that.
  [[nodiscard]] std::optional<Clock::time_point> answered_since() const { return answered_since_; }
  /// See `request::Census`.
  [[nodiscard]] std::vector<wire::Standing> census(Clock::time_point heard_since) const;
  [[nodiscard]] Backing backing(Clock::time_point now) const;
  /// Whether ranks that have not asked may be told whom the log has ended.
  [[nodiscard]] bool may_announce() const;
  [[nodiscard]] wire::KeepersWord word() const;

 private:
  struct Pledge {
    std::uint64_t length = 0;
    Clock::time_point heard_at{};
    wire::Legacy legacy{};
    /// The report before that. The last may have lain in a buffer while this keeper was stopped.
    Clock::time_point heard_before_at{};
    Clock::duration call_time{};
  };

  struct Answer {
    Clock::time_point at{};
    bool is_joining = false;
  };

  [[nodiscard]] std::uint64_t settled() const;
  [[nodiscard]] bool is_dead(const wire::Member& process) const;
  /// It can pledge itself to no other keeper, but may have done so earlier.
  [[nodiscard]] bool is_gone(const wire::Member& process) const;
  [[nodiscard]] bool is_heard(const wire::Member& process, Clock::time_point now) const;
  /// And is pledged to this keeper.
  [[nodiscard]] bool knows_the_holders(const wire::Member& process) const;
  [[nodiscard]] bool are_anchors_dead() const;
  [[nodiscard]] bool has_an_anchor() const;
  [[nodiscard]] bool can_spare_its_host() const;
  /// Those on which the keeper depends just now, and that it does not hear.
  [[nodiscard]] Roster unheard(Clock::time_point now) const;
  [[nodiscard]] bool has_witnesses(const Roster& pledged, const Roster& missing) const;
  [[nodiscard]] bool were_left_behind(const Roster& pledged, const Roster& missing) const;
  /// Those that may have had a first keeper of their own. Empty if they are too few for that.
  [[nodiscard]] Roster rival_founders() const;
  /// Processes that the log has ended, and that may have gone on with a keeper which lacks that.
  [[nodiscard]] Roster ousted_in_secret() const;
  /// `is_heard` is too slow to notice a cut for this.
  [[nodiscard]] Stance::Kind stance_of(const wire::Member& process, Clock::time_point now) const;
  [[nodiscard]] bool leaves_a_majority(const Entry& decision, Clock::time_point now) const;
  std::optional<Entry> keep_an_anchor(std::optional<Entry> decision, Clock::time_point now);
  bool awaits_an_outages_end(Clock::time_point now);
  bool is_unkept(Clock::time_point now);
  void count_pledges();
  void choose_anchors();
  void renew_anchors();
  void settle();

  const Job& job_;
  std::uint64_t identity_;
  Origin origin_;
  OwnHost is_own_;
  std::uint64_t term_ = 1;
  bool is_sure_;
  std::uint64_t sure_term_ = is_sure_ ? 1 : 0;  ///< The last in which it was.
  bool awaits_a_member_ = false;  ///< And not only processes that have yet to ask for a view.
  bool lacks_only_the_excused_ = false;
  bool is_held_back_ = false;
  bool lacks_a_majority_ = false;  ///< For the last decision.
  std::optional<Clock::time_point> answered_since_;
  Clock::time_point next_count_{};
  std::optional<std::uint64_t> vouched_changes_;  ///< The most in any report.
  std::uint64_t settled_ = 0;
  Rank awaited_ = 0;
  Roster anchors_;
  Roster spared_;  ///< The other holders at the time when the anchors were chosen.
  /// The job's `changes` when they were chosen, and the keeper's address if none of them is there.
  std::uint64_t anchored_at_ = 0;
  wire::HostAddress spared_host_{};
  Clock::time_point doubts_until_{};
  std::optional<Clock::time_point> all_reached_at_;
  std::optional<Clock::time_point> alone_since_;
  /// As long as a launcher waits for a silent host.
  Clock::duration longest_outage_ = std::chrono::seconds(30);
  bool has_had_a_keeper_ = origin_ != Origin::storage;
  bool follows_a_sure_keeper_ = false;
  bool was_unkept_ = false;  ///< At the last entry that was offered.
  // By life.
  absl::flat_hash_map<std::uint64_t, Pledge> pledges_;
  absl::flat_hash_map<std::uint64_t, Answer> answers_;  ///< To its calls.
  std::set<std::uint64_t> told_, ended_, declared_dead_, excused_, refused_, succeeded_on_its_host_;
};

}  // namespace landfall::membership
