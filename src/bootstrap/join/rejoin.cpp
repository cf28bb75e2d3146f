#include "bootstrap/join/rejoin.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/call_backs.hpp"
#include "bootstrap/join/roll_call.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Purpose;
using wire::Verdict;

/// Those on hosts that are down for good are never heard of again, and must not pile up.
constexpr std::size_t most_predecessors = 4;

/// Makes the calls of a `RollCall`.
class Takeover {
 public:
  Takeover(Joiner& joiner, Roster& roster, std::function<void()> on_accepted)
      : joiner_(joiner),
        roster_(roster),
        holder_(roster[joiner.self.rank]),
        on_accepted_(std::move(on_accepted)),
        roll_(
            joiner.self, roster,
            [&joiner](const Address& address) { return joiner.interfaces.owns(address); },
            awake_time(),
            [&joiner](const wire::Member& member) {
              return joiner.directory.shows_life(member.life) ||
                     is_on_by_launcher("LANDFALL_RESTARTED");
            }) {}

  bool run() {
    joiner_.self.run = holder_.run;
    if (!claim()) return false;
    for (;;) {
      joiner_.self.generation = std::max(holder_.generation, joiner_.self.generation) + 1;
      list_predecessors();
      roll_.begin_fencing(joiner_.self.generation, awake_time());
      const bool has_found_job = call_the_roll();
      if (!roll_.has_rival()) {
        if (has_found_job && is_holder_running_) tell_holder();
        list_former_members();
        roster_[joiner_.self.rank] = joiner_.self;
        return has_found_job;
      }
      check_time_for_rivals();
      // Random back-off, or two processes that claim one rank could keep displacing each other.
      joiner_.rpc.wait_for(random_value<std::uint8_t>() * 1ms);
      ask_holder();
    }
  }

 private:
  /// Returns whether the job is running. The answers of a long round are stale by its end, and the
  /// partition that held it up may have hidden the holder too. So it is made again, with more
  /// allowance each time, since a large job's rounds are all long.
  bool claim() {
    for (Clock::duration allowance = 1s;;) {
      joiner_.recent_fences.clear();
      ask_holder();
      const std::uint64_t asked = holder_.life;
      const Clock::time_point began_at = Clock::now();
      roll_.begin_again(awake_time());
      if (!call_the_roll()) return false;
      const bool is_fresh = Clock::now() - began_at < allowance;
      if (!is_fresh) allowance *= 3;
      if (holder_.life == asked && is_fresh && can_be_called()) return true;
      if (holder_.life != asked) check_time_for_rivals();
    }
  }

  /// A rank that owes a call may have ended meanwhile, which the next round will show.
  bool can_be_called() {
    const std::vector<Rank> owing = await_call_backs(joiner_, roll_.running());
    if (owing.empty() || Clock::now() < joiner_.deadline()) return owing.empty();
    give_up(
        "this replacement for rank {} makes calls, but {} cannot reach it at {}: check its "
        "firewall and LANDFALL_INTERFACE",
        joiner_.self.rank, name_ranks(owing), to_string(joiner_.self.endpoint));
  }

  /// Refusals on either side of this process's own pause have not lasted through it.
  [[nodiscard]] Clock::time_point awake_time() const {
    return Clock::now() - joiner_.rpc.time_paused();
  }

  /// The ranks of a second job with the same hosts, secret and id look just like replacements. So
  /// only a process that is dead, stopped, closing or out of reach is replaced unasked.
  ///
  /// The call is a claim. Another rank's replacement may have nobody else to hear of this one from.
  void ask_holder() {
    is_holder_running_ = may_holder_exist_ = false;
    if (holder_.life == joiner_.self.life) return;
    Letter claim = joiner_.make_message(Purpose::fence, holder_.rank);
    claim.greeting.sender.generation = 0;
    joiner_.rpc.call({holder_.endpoint}, std::move(claim),
                     joiner_.options.evict ? 1s : call_timeout, [this](const Outcome& outcome) {
                       is_holder_running_ = outcome.is(Verdict::accepted);
                       may_holder_exist_ =
                           outcome.result != Result::answered && outcome.refusals.empty();
                     });
    joiner_.rpc.finish_calls();
    if (!is_holder_running_ || joiner_.options.evict) return;
    give_up(
        "rank {} is still running at {}. If this is another job, give it its own job folder, or "
        "its own ports and LANDFALL_JOB_ID. To replace that process, end it or set "
        "LANDFALL_EVICT=1",
        holder_.rank, to_string(holder_.endpoint));
  }

  /// The fence names them, so that this process's own successor can go on calling them.
  void list_predecessors() {
    predecessors_.clear();
    for (const auto& [life, member] : roll_.former_members()) {
      if (member.rank == joiner_.self.rank && !is_vacant(member)) predecessors_.push_back(member);
    }
    if (may_holder_exist_) predecessors_.push_back(holder_);
    std::ranges::sort(predecessors_, std::greater{}, &wire::Member::generation);
    predecessors_.resize(std::min(predecessors_.size(), most_predecessors));
  }

  void list_former_members() {
    joiner_.former_members = predecessors_;
    for (const auto& [life, member] : roll_.former_members()) {
      if (member.rank != joiner_.self.rank) joiner_.former_members.push_back(member);
    }
  }

  [[nodiscard]] bool is_vacant(const wire::Member& member) const {
    return joiner_.interfaces.owns(member.endpoint.address) && os::is_vacant(member.endpoint);
  }

  /// It comes last, since the holder may be the only rank that can accept another's replacement.
  void tell_holder() {
    joiner_.rpc.call({holder_.endpoint}, joiner_.make_message(Purpose::fence, holder_.rank),
                     call_timeout, [](const Outcome&) {});
    joiner_.rpc.finish_calls();
  }

  /// One round. It ends with no call under way, and returns whether the job is running.
  bool call_the_roll() {
    // Each round gets its calls answered, however late it begins.
    const Clock::time_point earliest_end = awake_time() + 1s;
    for (;;) {
      for (const auto& [key, member] : joiner_.replacements) roll_.learn(member);
      for (const auto& [rank, member] : std::exchange(joiner_.recent_fences, {}))
        roll_.note_fence(member);
      const std::vector<Rank> missing = roll_.missing();
      if (missing.empty() && learn_from_directory()) continue;
      if (missing.empty() || roll_.has_rival() || roll_.finds_no_job()) break;
      if (Clock::now() >= joiner_.deadline() && awake_time() >= earliest_end) time_out(missing);
      if (!joiner_.rpc.has_queued_calls()) {
        for (const wire::Member& member : roll_.next_calls(awake_time())) call(member);
      }
      joiner_.rpc.wait(Clock::now() + 20ms);
    }
    joiner_.rpc.abandon_calls();
    return roll_.is_accepted() && !roll_.finds_no_job();
  }

  /// A partition can hide a replacement from every rank that this one reaches. But each enters the
  /// directory before it last reads it, so of any two, one sees the other. True if it had news.
  bool learn_from_directory() {
    bool has_news = false;
    for (const wire::Member& member : joiner_.directory.replacements_beyond(roster_)) {
      if (!read_in_directory_.emplace(member.life, member.generation).second) continue;
      roll_.learn(member);
      has_news = true;
    }
    return has_news;
  }

  /// Any sooner, a process that cannot finish would evict the holder.
  void enter_directory() {
    if (std::exchange(recorded_generation_, joiner_.self.generation) == joiner_.self.generation)
      return;
    joiner_.directory.record_replacement(joiner_.self);
    if (on_accepted_) std::exchange(on_accepted_, {})();
  }

  void call(const wire::Member& member) {
    Letter fence = joiner_.make_message(Purpose::fence, member.rank);
    fence.enclose(predecessors_);
    joiner_.rpc.call({member.endpoint}, std::move(fence), call_timeout,
                     [this, member](const Outcome& outcome) { take(member, outcome); });
  }

  void take(const wire::Member& called, const Outcome& outcome) {
    roll_.take(called, outcome, !outcome.refusals.empty() && is_vacant(called), awake_time());
    if (joiner_.self.generation > 0 && roll_.is_accepted()) enter_directory();
    if (!outcome.is(Verdict::accepted)) return;
    joiner_.revoked_channels = std::max(joiner_.revoked_channels, outcome.message.greeting.session);
  }

  void check_time_for_rivals() const {
    if (Clock::now() >= joiner_.deadline())
      give_up("other processes keep claiming rank {}: start only one", joiner_.self.rank);
  }

  [[noreturn]] void time_out(const std::vector<Rank>& missing) const {
    give_up(
        "this replacement for rank {} waited {:g} s for {}, which could still take messages from "
        "the old process (rank {}: {}). Each rank must answer, or be replaced too",
        joiner_.self.rank, std::chrono::duration<double>(joiner_.options.join_timeout).count(),
        name_ranks(missing), missing.front(), roll_.explain(missing.front()));
  }

  Joiner& joiner_;
  Roster& roster_;
  const wire::Member& holder_;
  std::function<void()> on_accepted_;
  RollCall roll_;
  std::vector<wire::Member> predecessors_;
  std::set<std::pair<std::uint64_t, std::uint32_t>> read_in_directory_;
  std::uint32_t recorded_generation_ = 0;
  bool is_holder_running_ = false;
  bool may_holder_exist_ = false;  ///< Stopped, or out of reach.
};

}  // namespace

bool take_over(Joiner& joiner, Roster& roster, const std::function<void()>& on_accepted) {
  return Takeover(joiner, roster, on_accepted).run();
}

}  // namespace landfall::bootstrap
