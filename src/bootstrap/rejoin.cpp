#include "bootstrap/rejoin.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Purpose;
using wire::Verdict;

constexpr auto redial_after_failure = 250ms;
/// One silent call must not use up the leases' time, or a rank within reach would miss the news.
constexpr auto redial_after_silence = 1s;

/// Fences at every rank, and again at each that turns out to have a newer process.
///
/// A rank that has not acknowledged may accept the old process's messages until its lease ends, so
/// this waits for that, and keeps retrying. A refused connection does not prove that a rank is
/// gone, since a firewall may have sent it. One rank at least must acknowledge, since it is from
/// those that the others will hear.
class Fencing {
 public:
  /// Ends with no call under way.
  Fencing(Joiner& joiner, Roster& roster, std::function<void()> on_accepted)
      : joiner_(joiner),
        roster_(roster),
        on_accepted_(std::move(on_accepted)),
        fenced_generation_(roster.size()) {
    while (!rival_) {
      call_new_processes();
      const auto now = Clock::now();
      const bool awaits_acknowledgement = !unacknowledged_.empty() && job_may_be_running_;
      if (unheard_.empty() && (!awaits_acknowledgement || now >= leases_end_)) break;
      check_deadline(now);
      for (const auto& [rank, due] : unacknowledged_) {
        if (due <= now && !joiner_.rpc.has_queued_calls()) call(rank);
      }
      joiner_.rpc.wait(std::min(now + redial_after_failure / 2,
                                unheard_.empty() ? leases_end_ : Clock::time_point::max()));
    }
    joiner_.rpc.abandon_calls();
  }

  /// Another process that claims this rank, and whose generation this one must exceed.
  [[nodiscard]] const std::optional<wire::Member>& rival() const { return rival_; }
  [[nodiscard]] bool job_may_be_running() const { return job_may_be_running_; }

 private:
  void call_new_processes() {
    joiner_.apply_replacements(roster_);
    for (Rank rank = 0; rank < roster_.size(); ++rank) {
      if (rank == joiner_.self.rank || fenced_generation_[rank] == roster_[rank].generation)
        continue;
      if (fenced_generation_[rank]) last_restart_at_ = Clock::now();
      fenced_generation_[rank] = roster_[rank].generation;
      unheard_.insert(rank);
      call(rank);
    }
  }

  void call(Rank rank) {
    unacknowledged_[rank] = Clock::now() + redial_after_silence;
    joiner_.rpc.call({roster_[rank].endpoint}, joiner_.make_message(Purpose::fence, rank),
                     call_timeout,
                     [this, rank, generation = roster_[rank].generation](const Outcome& outcome) {
                       // An earlier process's answer does not speak for the rank's present one.
                       if (generation == roster_[rank].generation) take(rank, outcome);
                     });
  }

  void take(Rank rank, const Outcome& outcome) {
    unheard_.erase(rank);
    if (const auto waiting = unacknowledged_.find(rank); waiting != unacknowledged_.end())
      waiting->second = std::min(waiting->second, Clock::now() + redial_after_failure);
    job_may_be_running_ |= outcome.result == Result::silent || outcome.is(Verdict::accepted);
    if (outcome.result != Result::answered || outcome.is(Verdict::wrong_peer)) return;
    if (outcome.is(Verdict::accepted) && on_accepted_) std::exchange(on_accepted_, {})();
    if (unacknowledged_.erase(rank) > 0) {
      // A process that is still joining has vouched for nobody. Its rank's earlier ones may have.
      const bool is_first = has_acknowledged_.insert(rank).second;
      if (is_first || !outcome.is(Verdict::joining)) leases_end_ = Clock::now() + wire::lease;
    }
    const wire::Greeting& answer = outcome.message.greeting;
    if (outcome.is(Verdict::accepted))
      joiner_.revoked_channels = std::max(joiner_.revoked_channels, answer.session);
    const Roster restarted = outcome.message.enclosed<wire::Member>();
    joiner_.note_replacement(answer.sender);
    for (const wire::Member& member : restarted) joiner_.note_replacement(member);
    if (outcome.is(Verdict::replaced) &&
        (!rival_ || rival_->generation < answer.known_generation)) {
      const auto named = std::ranges::find(restarted, joiner_.self.rank, &wire::Member::rank);
      rival_ = named != restarted.end() ? *named : joiner_.self;
      rival_->generation = std::max(answer.known_generation, joiner_.self.generation);
    }
  }

  void check_deadline(Clock::time_point now) const {
    if (last_restart_at_ >= joiner_.deadline()) {
      give_up("other ranks kept restarting while this replacement for rank {} was joining",
              joiner_.self.rank);
    }
    if (has_acknowledged_.empty() && unheard_.empty() && now >= joiner_.deadline()) {
      give_up("no rank of the running job has acknowledged this replacement for rank {}",
              joiner_.self.rank);
    }
  }

  Joiner& joiner_;
  Roster& roster_;
  std::function<void()> on_accepted_;
  std::vector<std::optional<std::uint32_t>> fenced_generation_;
  std::map<Rank, Clock::time_point> unacknowledged_;  // With when to call it again.
  std::set<Rank> unheard_;                            // No call to its present process has ended.
  std::set<Rank> has_acknowledged_;                   // By any of its processes.
  Clock::time_point leases_end_ = Clock::time_point::max();
  Clock::time_point last_restart_at_{};
  std::optional<wire::Member> rival_;
  bool job_may_be_running_ = false;
};

/// The ranks of a second job with the same hosts, secret and id look just like replacements. So
/// only a process that is dead, stopped, closing or out of reach is replaced unasked.
void refuse_to_evict(Joiner& joiner, const wire::Member& holder) {
  if (joiner.options.evict || holder.life == joiner.self.life) return;
  bool is_running = false;
  joiner.rpc.call({holder.endpoint}, joiner.make_message(Purpose::roster, holder.rank),
                  call_timeout, [&](const Outcome& outcome) {
                    is_running = outcome.is(Verdict::running) &&
                                 outcome.message.greeting.sender.run == holder.run;
                  });
  joiner.rpc.finish_calls();
  if (!is_running) return;
  give_up(
      "rank {} is still running at {}. If this is another job, give it its own job folder, or its "
      "own ports and LANDFALL_JOB_ID. To replace that process, end it or set LANDFALL_EVICT=1",
      holder.rank, to_string(holder.endpoint));
}

}  // namespace

bool take_over(Joiner& joiner, Roster& roster, const std::function<void()>& on_accepted) {
  for (wire::Member holder = roster[joiner.self.rank];;) {
    refuse_to_evict(joiner, holder);
    joiner.self.run = holder.run;
    joiner.self.generation = holder.generation + 1;
    const Fencing fencing(joiner, roster, on_accepted);
    const std::optional<wire::Member>& rival = fencing.rival();
    if (!rival) {
      roster[joiner.self.rank] = joiner.self;
      return fencing.job_may_be_running();
    }
    if (Clock::now() >= joiner.deadline()) {
      give_up("other processes keep claiming rank {}: start only one", joiner.self.rank);
    }
    // Random back-off, or two processes that claim one rank could keep displacing each other.
    joiner.rpc.wait_for(random_value<std::uint8_t>() * 1ms);
    holder = *rival;
  }
}

}  // namespace landfall::bootstrap
