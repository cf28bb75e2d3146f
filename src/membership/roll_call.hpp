#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "bootstrap/rpc/connection.hpp"
#include "membership/electorate.hpp"
#include "membership/messages.hpp"

namespace landfall::membership {

/// The call that gives a rank the log's vacancies. `sender` is a replacement, or any of them.
wire::Letter make_fence(const wire::Member& sender, Rank target, Rank job_size,
                        const std::vector<wire::Member>& vacancies);

/// Decides when a replacement's `join` may return: once every other process that holds a rank has
/// acknowledged the same log. It makes no calls and reads no clock. tests/model/log.pml checks it.
///
/// A silent process may be stopped just before it completes a receive from the old one, and a
/// refusal may be a firewall's. So only one that has closed, or that the log has ended, is excused.
///
/// The old process may be behind a cut with others that the log has ended. Then an answer counts
/// only once their leases have run out, and a majority must answer. tests/model/lease.pml checks
/// that.
///
/// A rank that reports to the keeper acknowledges there, once for all replacements. So only a
/// sample of those is called, and the cost does not grow with the job.
class RollCall {
 public:
  static constexpr std::size_t sample_size = 16;

  /// `job` names `self` or the vacancy behind it, and must outlive this object. The last is
  /// the keeper's word, as in `Backing`.
  RollCall(const Job& job, const wire::Member& self, bool are_the_ousted_silent = false);

  /// Call it whenever the job has changed. If more processes have ended, all must answer again.
  void follow_log();

  /// The processes to call now, each with `fence_for`. Every call must end in `take`.
  std::vector<wire::Member> next_calls(Clock::time_point now, std::size_t most = SIZE_MAX);
  [[nodiscard]] wire::Letter fence_for(Rank rank) const;
  /// Each call gets others, so one that works is found sooner or later.
  std::vector<wire::Member> relays_to(const wire::Member& called);
  void take(const wire::Member& called, const bootstrap::Outcome& outcome, Clock::time_point now);
  [[nodiscard]] request::Roll question() const;
  /// The keeper's answer to `question`, with no change of the job between the two.
  void take(const reply::Roll& roll, Clock::time_point now);
  /// What this process says to any caller meanwhile.
  [[nodiscard]] wire::Letter answer(const wire::Greeting& greeting) const;

  /// The ranks that have yet to acknowledge.
  [[nodiscard]] const std::set<Rank>& missing() const { return missing_; }
  /// Whether none is missing, and those that have answered are enough.
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] wire::Majority count_answers() const;
  [[nodiscard]] std::string explain(Rank rank) const;
  /// Whether a process that has been through `join` has answered, and still holds its rank.
  /// Without that, nothing of the job may be left to join.
  [[nodiscard]] bool has_found_job() const;
  /// Whether the job has not been found, and no missing process is at its address any more.
  [[nodiscard]] bool seems_to_have_ended() const;
  /// Whether a rank knows of another process, or of a vacancy, in this one's generation or a later.
  /// Unless the log says so too, it is an old copy.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  /// The last answer that came from a running or joining process.
  [[nodiscard]] const std::optional<wire::Letter>& witness() const { return witness_; }
  /// The processes whose last answer was that of a running rank.
  [[nodiscard]] std::vector<wire::Member> running() const;
  /// The most revoked channels that any rank knew of.
  [[nodiscard]] std::uint64_t revoked_channels() const { return revoked_channels_; }

 private:
  struct Holder {
    std::uint64_t life = 0;
    bool has_closed = false;
    bool is_running = false;
    bool has_joined = false;    ///< Unlike `is_running`, this outlasts a call that fails.
    bool is_absent = false;     ///< Its last call was refused, or taken by another process.
    bool is_scheduled = false;  ///< A call to it is in `due_`, or under way.
    bool is_in_sample = false;
    Clock::time_point leases_end_at{};  ///< As it has last said itself.
    Clock::duration pause{};            ///< Before the next call.
    unsigned calls = 0;
    std::uint32_t asked_bound = 0;  ///< The `bound_of_doubt_` in its last fence.
    bool was_asked_from_silence = false;
    std::string problem{};
  };

  void take_answer(Rank rank, const wire::Letter& answer, Clock::time_point now);
  [[nodiscard]] bool is_left_to_the_keeper(Rank rank) const;
  void widen_the_sample(Clock::time_point now);
  [[nodiscard]] std::uint32_t find_bound_of_doubt() const;
  /// All must then answer again.
  void stop_counting_from_silence();
  void note_closed(const wire::Member& member);
  void schedule(Rank rank, Clock::time_point at);
  [[nodiscard]] Clock::duration longest_pause() const;

  const Job& job_;
  wire::Member self_;
  std::vector<wire::Member> vacancies_;
  std::uint64_t changes_ = 0;
  std::uint64_t endings_ = 0;
  std::uint64_t forced_endings_ = 0;
  std::vector<Holder> holders_;
  std::set<Rank> missing_;
  std::set<std::pair<Clock::time_point, Rank>> due_;
  wire::RankSet expected_;   ///< See `reply::Roll`.
  std::set<Rank> uncalled_;  ///< Those that would be due, but are left to the keeper.
  std::vector<Rank> sample_;
  std::size_t room_in_sample_ = 0;
  Clock::time_point next_widening_{};
  Clock::time_point next_question_{};
  Rank informant_;
  Rank last_relay_ = 0;
  bool is_outdated_ = false;
  /// This rank's processes before that generation may still have company.
  std::uint32_t bound_of_doubt_ = 0;
  bool counts_from_silence_ = false;
  std::optional<wire::Letter> witness_;
  std::uint64_t revoked_channels_ = 0;
};

}  // namespace landfall::membership
