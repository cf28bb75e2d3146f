#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "membership/electorate.hpp"
#include "membership/job.hpp"
#include "membership/messages.hpp"

namespace landfall::membership {

/// Whether an address belongs to the keeper's host.
using OwnHost = std::function<bool(const wire::HostAddress&)>;

/// Of a keeper's call to a process.
enum class CallResult : std::uint8_t { running, joining, gone_from_its_address };

/// A keeper's right to decide for one job, although other keepers may have come before it and may
/// come after it. It makes no calls and reads no clock. See docs/internals/views.md, and
/// tests/model/majority.pml.
///
/// A rank *pledges* itself to one keeper at a time, in rising terms. A keeper is *sure* of its log
/// once a majority has done so. A change of holders is *backed* once a majority has it, so that no
/// later keeper can lack it. A view or a commit is *settled* once all members have it too.
///
/// A rank that is gone may have made another keeper sure first. So those majorities leave out only
/// an end that this keeper has witnessed.
class Mandate {
 public:
  enum class Origin : std::uint8_t {
    launcher,  ///< No other keeper can write to its storage, so every entry is settled at once.
    founding,  ///< The job was founded by a call to this keeper.
    storage,   ///< It has read the job's log, or been given it. That may be an old copy.
  };

  /// `job` must outlive this object.
  Mandate(const Job& job, std::uint64_t identity, Origin origin, OwnHost is_own);

  /// `sender` holds its rank, and has the first `length` entries. Returns whether the report is a
  /// pledge to this keeper. Nothing else may be acted on.
  bool take(const wire::Member& sender, std::uint64_t length, const wire::ViewReport& report,
            Clock::time_point now);
  /// A holder has reported, with a copy of the log that is no beginning of this one.
  void note_other_log(const wire::ViewReport& report, Clock::time_point now);
  void note_lost_entries() { has_had_a_keeper_ = true; }
  void note_leases_until(Clock::time_point time) { sure_since_ = time; }
  /// The process has crashed or closed, and this keeper was the last to which it reported.
  void note_end(const wire::Member& process);
  /// On the operator's word. The process `is_excused` if it also relied on nothing that the log
  /// lacks.
  void declare_dead(const wire::Member& process, bool is_excused);
  void note_call(const wire::Member& process, CallResult result, Clock::time_point now);
  /// Takes in what has been noted, and the job as it is now.
  void review(Clock::time_point now);

  /// The arbiter's decision, if it may be entered.
  std::optional<Entry> permit(std::optional<Entry> decision, Clock::time_point now);
  /// Whether another writer's entry may be added.
  bool admit(const Entry& entry, Clock::time_point now);
  /// Processes whose answer or refusal could end a wait.
  [[nodiscard]] std::vector<wire::Member> doubts(Clock::time_point now) const;

  [[nodiscard]] bool is_sure() const { return is_sure_; }
  [[nodiscard]] bool has_pledges() const { return !pledges_.empty(); }
  /// See `full_following`. It is counted a few times a second.
  [[nodiscard]] std::uint64_t following() const { return following_; }
  [[nodiscard]] bool hears_anybody() const { return heard_ > 0; }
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
    std::uint64_t changes = 0;
    Clock::time_point heard_at{};
    /// The report before that. The last may have lain in a buffer while this keeper was stopped.
    Clock::time_point heard_before_at{};
    Clock::duration call_time{};
    bool knows_a_sure_keeper = false;
    bool is_final = false;
  };

  struct Answer {
    Clock::time_point at{};
    bool is_joining = false;
  };

  using Test = absl::FunctionRef<bool(const Pledge&)>;
  using Lives = absl::flat_hash_set<std::uint64_t>;

  [[nodiscard]] const Pledge* pledge_of(const wire::Member& process) const;
  [[nodiscard]] bool is_dead(const wire::Member& process) const;
  /// It can pledge itself to no other keeper, but may have done so earlier.
  [[nodiscard]] bool is_gone(const wire::Member& process) const;
  [[nodiscard]] bool is_heard(const wire::Member& process, Clock::time_point now) const;
  /// It is for this keeper if it holds its rank, and has a pledge that passes `test`.
  [[nodiscard]] Vote vote_of(const wire::Member& process, Test test) const;
  /// Among the holders at each point from the last that is backed, and without those `going`.
  [[nodiscard]] bool hears_a_majority(Clock::time_point since, const Lives& going = {}) const;
  /// `is_heard` is too slow to notice a cut for this.
  [[nodiscard]] Stance::Kind stance_of(const wire::Member& process, Clock::time_point now) const;
  [[nodiscard]] bool leaves_a_majority(const Entry& decision, const Lives& going,
                                       Clock::time_point now) const;
  void outbid(const wire::ViewReport& report, Clock::time_point now);
  bool awaits_an_outages_end(Clock::time_point now);
  bool is_unkept(Clock::time_point now);
  void take_over(Clock::time_point now);
  void back();
  void settle();
  void count_answers(Clock::time_point now);

  const Job& job_;
  std::uint64_t identity_;
  bool is_launchers_;
  OwnHost is_own_;
  std::uint64_t term_ = 1;
  bool is_sure_;
  bool has_had_a_keeper_;
  bool follows_a_sure_keeper_ = is_sure_;  ///< This one counts too, once it has been sure.
  bool awaits_a_member_ = false;   ///< And not only processes that have yet to ask for a view.
  bool lacks_a_majority_ = false;  ///< For the last decision.
  std::optional<Clock::time_point> answered_since_;
  std::uint32_t heard_ = 0;
  std::uint64_t following_ = 0;
  Clock::time_point next_count_{};
  std::uint64_t backed_ = 0;       ///< So many changes.
  std::uint64_t next_backed_ = 0;  ///< It stays until it is reached, so that churn starves nobody.
  std::uint64_t settled_ = 0;
  Rank awaited_ = 0;
  Clock::time_point doubts_until_{};
  std::optional<Clock::time_point> all_reached_at_;
  std::optional<Clock::time_point> alone_since_;
  Clock::duration longest_timeout_{};
  Clock::time_point sure_since_{};
  bool was_unkept_ = false;  ///< At the last entry that was offered.
  // By life.
  absl::flat_hash_map<std::uint64_t, Pledge> pledges_;
  absl::flat_hash_map<std::uint64_t, Answer> answers_;  ///< To its calls.
  /// Those that it has let in during this term, and that have not reported since.
  Lives joining_;
  Lives ended_, declared_dead_, excused_, refused_, succeeded_on_its_host_;
};

}  // namespace landfall::membership
