#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/dispute.hpp"
#include "membership/job.hpp"
#include "membership/suspicion.hpp"
#include "wire/view_report.hpp"

namespace landfall::membership {

/// How often a rank reports while its view lasts, in a job of any size.
inline constexpr Clock::duration report_period = std::chrono::seconds(1);
/// And while it waits, since the keeper counts only those that it still hears. In a large job these
/// reports would otherwise crowd out the ones that have news.
constexpr Clock::duration sign_of_life_period(Rank job_size) {
  using namespace std::chrono_literals;
  return std::clamp<Clock::duration>(job_size * 250us, 250ms, 750ms);
}
/// Of a rank that reports, and whose last call has timed out.
inline constexpr Clock::duration longest_silence = report_period + std::chrono::seconds(3);

/// How much longer a rank waits for an answer. A keeper that is late for one is late for all, and
/// their calls would bury it.
constexpr Clock::duration time_for_the_crowd(Rank job_size) {
  using namespace std::chrono_literals;
  return std::min<Clock::duration>(job_size * 750us, 3s);
}

/// Whether the output is safe, so that `finish` may go on to delete the checkpoint.
using MayFinish = std::function<bool(const Job&)>;

/// Decides, from the ranks' reports, whom one job retires, what it commits and when its next view
/// begins. It makes no calls and reads no clock. tests/model/views.pml checks its rules.
///
/// It must be called several times a second. A longer interval is the keeper's own pause, in which
/// no rank could be heard, so it is left out of every time.
class Arbiter {
 public:
  /// `job` must outlive this object. No view begins with under `min_ranks` ranks, those that have
  /// closed included, while a retired one may yet be replaced.
  explicit Arbiter(const Job& job, Rank min_ranks = 0, MayFinish may_finish = {})
      : job_(job), min_ranks_(min_ranks), may_finish_(std::move(may_finish)) {}

  /// `sender` is pledged to this keeper, and its copy of the log is a beginning of the keeper's.
  void take(const wire::Member& sender, wire::ViewReport report, Clock::time_point wall);
  /// A holder uses views, but its copy of the log is no beginning of the keeper's.
  void note_other_log(const wire::Member& process, Clock::time_point wall);
  void note_crash(const wire::Member& process) { crashed_.push_back(process); }
  /// The entry that is due, for the job as it is now. A view waits for the replacement of a rank
  /// until `replacement_time` after its retirement.
  std::optional<Entry> decide(Clock::time_point wall, Clock::duration replacement_time);

  /// Processes that some rank cannot reach, and that have not reported lately. They may have had
  /// no cause to, so the keeper should call them.
  [[nodiscard]] std::vector<wire::Member> doubts(Clock::time_point wall) const;
  /// One of them has answered as a running rank.
  void note_answer(const wire::Member& process, Clock::time_point wall);

  /// Whether a replacement should wait for the next commit, which its host would keep off again.
  [[nodiscard]] bool shuns(const wire::Member& process) const {
    return suspicion_.shuns(job_, process);
  }
  /// Whether ranks wait for others that the keeper does not hear, and that are too many to retire.
  [[nodiscard]] bool is_stuck() const { return is_stuck_; }
  /// Whether the newest view has ended somewhere, so that it must end everywhere.
  [[nodiscard]] bool is_view_over() const {
    return !job_.is_view_whole() || ended_view_ >= job_.view().number;
  }
  /// The ranks must hear of each new one soon.
  [[nodiscard]] std::uint64_t round() const { return dispute_.round(); }
  [[nodiscard]] const Job& job() const { return job_; }
  /// The time without this keeper's pauses.
  [[nodiscard]] Clock::time_point awake_at(Clock::time_point wall) const;

 private:
  struct Reporter {
    std::uint64_t life = 0;
    Clock::time_point heard_at{};
    wire::ViewReport report{};  ///< Its `unreachable` is in `gaps_`.
    Clock::time_point waits_since{};
  };

  struct Vacancy {
    std::pair<std::uint64_t, std::uint64_t> opening{};  ///< A change, and any invitation since.
    Clock::time_point since{};
  };

  /// Gives `awake_at`, which is the `now` of all that follows.
  Clock::time_point advance(Clock::time_point wall);

  /// Null unless the process that holds the rank has reported.
  [[nodiscard]] const Reporter* reporter_of(Rank rank) const;
  [[nodiscard]] bool is_heard(Rank rank, Clock::time_point now) const;
  /// Or it has answered the keeper's call.
  [[nodiscard]] bool runs(Rank rank, Clock::time_point now) const;
  /// When it last did either.
  [[nodiscard]] std::optional<Clock::time_point> last_sign_of(Rank rank) const;
  [[nodiscard]] bool hears_half(Clock::time_point now) const;
  /// The ranks that have meant their present holders since the job had so many changes.
  const RankSet& held_since(std::uint64_t changes);
  /// Leaves only those in the lists of a report.
  void forget_the_changed();
  [[nodiscard]] Clock::duration longest_peer_timeout() const;
  [[nodiscard]] Clock::duration longest_hiccup() const;
  [[nodiscard]] Entry entry_for_job(Entry::Kind kind, std::uint64_t number) const;

  [[nodiscard]] std::optional<Entry> commit() const;
  [[nodiscard]] std::optional<Entry> apply_the_plan() const;
  [[nodiscard]] std::optional<Entry> finish_the_closed() const;
  void note_return(Rank rank, Clock::time_point now);
  void note_outage(Clock::time_point now);
  std::optional<Entry> retire_the_crashed();
  /// All that some rank cannot reach.
  [[nodiscard]] RankSet accused() const;
  std::optional<Entry> retire_the_silent(const RankSet& accused, Clock::time_point now);
  [[nodiscard]] bool have_all_answered() const;
  std::optional<Entry> settle_dispute(const RankSet& accused, Clock::time_point now);
  std::optional<Entry> retire_the_unheard(Clock::time_point now);
  bool expects_a_replacement(Clock::time_point now, Clock::duration replacement_time);
  [[nodiscard]] bool are_all_ready(Clock::time_point now) const;
  std::optional<Entry> retire_for_breaks(Clock::time_point now);

  const Job& job_;
  Rank min_ranks_;
  MayFinish may_finish_;
  Clock::time_point wall_{};
  Clock::time_point awake_{std::chrono::hours(24)};  ///< So that `{}` is long ago.
  bool is_stuck_ = false;
  std::uint64_t ended_view_ = 0;
  std::vector<Reporter> reporters_{job_.size()};
  std::vector<Gaps> gaps_{job_.size()};
  std::uint64_t changes_ = job_.changes();  ///< Of which those two have been cleared.
  std::map<std::uint64_t, RankSet> held_since_;
  /// By life, for silent processes of which this keeper has had no sign.
  std::map<std::uint64_t, Clock::time_point> accused_since_;
  std::set<Rank> returned_;
  Clock::time_point awaits_returns_until_{};
  std::optional<std::uint64_t> outage_in_view_;  ///< The last that ranks have reported.
  std::map<std::uint64_t, Clock::time_point> refused_since_;  ///< By life, for another log.
  std::map<Rank, Vacancy> vacancies_;
  std::vector<wire::Member> crashed_;
  std::map<std::uint64_t, Clock::time_point> answered_at_;  ///< By life.
  Dispute dispute_;
  Suspicion suspicion_;
};

}  // namespace landfall::membership
