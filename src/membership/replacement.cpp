#include "membership/replacement.hpp"

#include <algorithm>
#include <cstdio>

#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/detours.hpp"
#include "bootstrap/text.hpp"
#include "membership/abort.hpp"
#include "membership/call_backs.hpp"
#include "membership/canvass.hpp"
#include "membership/roll_call.hpp"
#include "membership/spare.hpp"
#include "membership/witness.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using bootstrap::give_up;
using bootstrap::Joiner;

constexpr auto log_period = 100ms;
/// A host's replacements share a link, which their calls must not fill until all of them time out.
constexpr std::size_t most_calls_at_once = 128;

[[noreturn]] void report_end(Rank rank) {
  give_up("rank {} was restarted, but its job has ended: no other rank is still running", rank);
}

/// The address that this process is to advertise, if the user has named none.
bootstrap::Address choose_address(Joiner& joiner, const Job& job) {
  // The others know a way to an address that the job has used, if only by a detour.
  const bootstrap::Address& old = job.roster()[joiner.self.rank].endpoint.address;
  if (joiner.interfaces.owns(old)) return old;
  for (const wire::Member& member : job.roster()) {
    if (joiner.interfaces.owns(member.endpoint.address)) return member.endpoint.address;
  }
  for (const wire::Member& member : job.holders()) {
    if (member.rank == joiner.self.rank) continue;
    if (const auto address = joiner.interfaces.facing(joiner.rpc.detours().to(member.endpoint)))
      return *address;
  }
  return joiner.self.endpoint.address;
}

/// A card of this host may be down just now, and the job have found a way round that.
bool inherit_cards(Joiner& joiner, const Job& job) {
  const wire::Member& old = job.roster()[joiner.self.rank];
  // Some sites give a card the same address on every host.
  const auto shows_same_host = [&](const wire::Card& card) {
    const auto has_it_elsewhere = [&](const wire::Member& other) {
      return other.endpoint.address != old.endpoint.address &&
             std::ranges::count(other.cards, card) > 0;
    };
    bootstrap::Address address = bootstrap::loopback_address;
    std::ranges::copy(card.address, address.begin() + wire::ipv4_offset);
    return joiner.interfaces.owns(address) && std::ranges::none_of(job.roster(), has_it_elsewhere);
  };
  if (std::ranges::none_of(old.cards, shows_same_host)) return false;
  joiner.self.cards = old.cards;
  joiner.self.endpoint.address = old.endpoint.address;
  return true;
}

void succeed_to_rank(wire::Member& self, const Job& job) {
  self.run = job.run();
  self.generation = job.roster()[self.rank].generation + 1;
}

/// A restart's status would stand for that of the lost process, which may have had results to
/// write.
void refuse_if_results_may_be_lost(const Joiner& joiner, const Log& log, const Job& job) {
  const Rank rank = joiner.self.rank;
  if (!job.is_past_its_work() || joiner.options.spare || &job != &log.jobs().back()) return;
  if (job.workers().empty() || job.workers()[rank].is_vacancy()) return;
  give_up("rank {} was lost {}, so its results may be missing", rank,
          job.is_done() ? "after the job's final commit" : "while `finish` deleted the checkpoint");
}

[[noreturn]] void exit_as_done(Rank rank) {
  std::fprintf(stderr, "landfall[%u]: the job's work is done, so this process exits\n", rank);
  exit_unneeded();
}

/// No entry changes such a job.
void leave_if_summed_up(const Job& job, Rank rank) {
  if (job.is_summed_up()) job.is_done() ? exit_as_done(rank) : report_end(rank);
}

/// A script's next stage looks for each rank where this one last had it. So a rank that has moved
/// to another host takes its place, and gives it up at once.
[[noreturn]] void leave_finished_job(Joiner& joiner, Log& log, const Job& job) {
  wire::Member& self = joiner.self;
  insist(joiner, [&] {
    log.append([&]() -> std::optional<Entry> {
      leave_if_summed_up(job, self.rank);
      const wire::Member& present = job.roster()[self.rank];
      if (present.life == self.life && job.is_held(self.rank))
        return Entry{Entry::Kind::finish, {self}};
      const bool has_moved = present.endpoint.address != self.endpoint.address;
      if (joiner.options.spare || !job.is_open(self.rank) || !has_moved) return std::nullopt;
      succeed_to_rank(self, job);
      return Entry{Entry::Kind::replace, {self}};
    });
  });
  exit_as_done(self.rank);
}

/// From this entry on, the rank's earlier processes are no longer part of the job.
void enter(Joiner& joiner, Log& log, const Job& job, bool was_vacant) {
  wire::Member& self = joiner.self;
  const auto predecessor = [&]() -> Roster {
    const wire::Member& present = job.roster()[self.rank];
    if (job.is_held(self.rank)) return {present};
    for (const auto& [process, view, known] : job.unwitnessed()) {
      if (process.rank == self.rank && process.generation == present.generation) return {process};
    }
    return {};
  };
  Canvass canvass(joiner.rpc, log, job, self.endpoint);
  insist(joiner, [&] {
    log.refresh();
    if (!job.has_named(self.life)) canvass.ask(predecessor());
    log.append([&]() -> std::optional<Entry> {
      refuse_if_aborted(log);
      leave_if_summed_up(job, self.rank);
      if (job.has_named(self.life)) return std::nullopt;
      refuse_if_results_may_be_lost(joiner, log, job);
      if (job.is_done()) return std::nullopt;
      if (joiner.options.spare && !job.is_open(self.rank)) throw VacancyFilled();
      if (job.takes_only_at_a_save(self.rank)) throw ViewMissed();
      if (was_vacant && job.is_held(self.rank)) report_superseded(self.rank);
      if (job.holders().size() <= (job.is_held(self.rank) ? 1 : 0)) report_end(self.rank);
      succeed_to_rank(self, job);
      return Entry{Entry::Kind::replace, {self}, canvass.permit(predecessor())};
    });
  });
  if (!job.has_named(self.life)) leave_finished_job(joiner, log, job);
}

/// A keeper may have been replaced without knowing it. Its entry then counts for nothing, and this
/// process must not fence anybody out on the strength of it.
Backing await_backing(Joiner& joiner, Log& log, const Job& job) {
  const std::uint64_t change = job.changed_at(joiner.self.rank);
  Backing backing;
  insist(joiner, [&] {
    for (Clock::duration pause = 2ms; (backing = log.storage().backing(job.run())).changes < change;
         pause *= 2) {
      log.refresh();
      refuse_if_aborted(log);
      if (!job.holds(joiner.self)) report_superseded(joiner.self.rank);
      if (pause > log_period) throw EntryRefused();
      joiner.rpc.wait_for(pause);
    }
  });
  return backing;
}

/// Makes the calls of a `RollCall`, and keeps it up with the log.
class Takeover {
 public:
  Takeover(Joiner& joiner, Log& log, const Job& job, const Backing& backing = {})
      : joiner_(joiner),
        log_(log),
        job_(job),
        roll_(job, joiner.self, backing.are_the_ousted_silent) {
    joiner.rpc.serve(
        joiner.listeners,
        [this](const wire::Greeting& greeting) {
          call_backs_.note(greeting);
          return roll_.answer(greeting);
        },
        [](bootstrap::Outcome&) {});
  }
  Takeover(const Takeover&) = delete;
  Takeover& operator=(const Takeover&) = delete;
  ~Takeover() {
    joiner_.rpc.abandon_calls();
    joiner_.serve_as_joining();
  }

  /// Before this process is in the log: returns once one rank has answered it and called it back.
  void make_contact() {
    call_the_roll();
    if (roll_.is_outdated()) {
      // Its log is an old copy, or another process has been quicker. It must write nothing.
      if (!joiner_.options.spare) report_superseded(joiner_.self.rank);
      joiner_.rpc.wait_for(log_period);
      throw VacancyFilled();
    }
    if (!is_too_late()) await_call_backs();
    check_folder();
  }

  /// The same for a rank that is still held, whose process this must leave alone.
  void find_a_witness() {
    is_only_asking_ = true;
    call_the_roll();
    check_folder();
  }

  void run() {
    if (roll_.missing().size() > RollCall::sample_size) ask_the_keeper();
    call_the_roll();
    if (!roll_.has_found_job()) report_end(joiner_.self.rank);
    joiner_.revoked_channels = roll_.revoked_channels();
    await_call_backs();
    if (job_.view().number == 0) write_off_predecessors();
    // A keeper that has been restarted may give this generation to another process.
    insist(joiner_, [this] { follow_log(); });
    // The ranks of a job with views readmit it as soon as they hear of it, which it could not serve
    // yet.
    if (job_.view().number == 0) introduce_self();
  }

 private:
  /// For a process that is not in the log yet.
  [[nodiscard]] bool is_too_late() const {
    return job_.is_done() || !job_.roster()[joiner_.self.rank].is_vacancy();
  }

  /// Likewise.
  [[nodiscard]] bool has_heard_enough() const {
    if (is_only_asking_) return roll_.witness() || job_.is_done();
    return roll_.has_found_job() || roll_.is_outdated() || is_too_late();
  }

  void check_folder() {
    joiner_.rpc.abandon_calls();
    insist(joiner_, [this] {
      if (const auto& answer = roll_.witness()) check_against_witness(log_, job_, *answer);
    });
  }

  void await_call_backs() {
    joiner_.rpc.abandon_calls();
    std::vector<wire::Member> reached = roll_.running();
    std::erase_if(reached, [this](const auto& member) { return cut_off_.contains(member.rank); });
    call_backs_.await(joiner_, reached);
  }

  void call_the_roll() {
    // The calls get their answers, however late they begin.
    const Clock::time_point earliest_end = Clock::now() + 1s;
    Clock::time_point next_look = Clock::now() + log_period;
    Clock::time_point hopeful_at = Clock::now();
    while (is_entered_ ? !roll_.is_complete() : !roll_.missing().empty()) {
      if (!is_entered_ && has_heard_enough()) return;
      // Giving up is always safe, so refusals may count for that, once they outlast a hiccup.
      const Clock::time_point awake = Clock::now() - joiner_.rpc.time_paused();
      if (!roll_.seems_to_have_ended()) hopeful_at = awake;
      if (awake - hopeful_at > joiner_.options.peer_timeout) report_end(joiner_.self.rank);
      if (Clock::now() >= std::max(joiner_.deadline(), earliest_end)) time_out();
      const std::size_t room = most_calls_at_once - calls_;
      for (const wire::Member& member :
           roll_.next_calls(Clock::now(), is_entered_ ? room : std::min<std::size_t>(room, 1)))
        call(member);
      joiner_.rpc.wait(Clock::now() + 5ms);
      if (is_entered_ && roll_.is_outdated()) report_superseded(joiner_.self.rank);
      if (Clock::now() < next_look) continue;
      try {
        follow_log();
      } catch (const KeeperUnreachable&) {  // NOLINT(bugprone-empty-catch): `run` insists later.
      }
      // The ranks of a small job without views need not reach the keeper.
      if (is_entered_ && (job_.view().number > 0 || job_.size() > RollCall::sample_size + 1))
        ask_the_keeper();
      next_look = Clock::now() + log_period;
    }
  }

  void ask_the_keeper() try {
    if (Clock::now() >= next_question_) {
      const reply::Roll roll = log_.storage().roll(roll_.question());
      roll_.take(roll, Clock::now());
    }
  } catch (const KeeperUnreachable&) {
    // The calls stand still during a question, and must get their share of the time.
    roll_.take(reply::Roll{}, Clock::now());
    next_question_ = Clock::now() + bootstrap::call_timeout;
  }

  /// Every holder now rejects them, and they have no company left. With no view to record that,
  /// they would count against every later majority.
  void write_off_predecessors() {
    // Without the entry later counts are only more careful, so it is not worth a wait.
    try {
      log_.note_fenced_out(job_, joiner_.self);
    } catch (const KeeperUnreachable&) {      // NOLINT(bugprone-empty-catch)
    } catch (const bootstrap::FullFolder&) {  // NOLINT(bugprone-empty-catch)
    }
    roll_.follow_log();
  }

  /// The heartbeats tell any rank that misses this, so it is not worth a long wait.
  void introduce_self() {
    joiner_.rpc.abandon_calls();
    for (const wire::Member& member : roll_.running()) {
      wire::Letter letter = joiner_.make_message(wire::Purpose::fence, member.rank);
      letter.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::introduction);
      call_by_any_route(member, std::move(letter), [](bootstrap::Outcome&) {});
    }
    const Clock::time_point end = Clock::now() + 1s;
    while (joiner_.rpc.has_calls() && Clock::now() < end) joiner_.rpc.wait(end);
  }

  void call(const wire::Member& member) {
    const auto take = [this, member](const bootstrap::Outcome& outcome) {
      if (outcome.result == bootstrap::Result::answered &&
          outcome.remote != joiner_.rpc.detours().to(member.endpoint)) {
        cut_off_.insert(member.rank);
      }
      roll_.take(member, outcome, Clock::now());
      --calls_;
    };
    ++calls_;
    wire::Letter fence = roll_.fence_for(member.rank);
    if (is_only_asking_)
      fence.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::question);
    call_by_any_route(member, std::move(fence), take);
  }

  void call_by_any_route(const wire::Member& member, wire::Letter letter,
                         bootstrap::CallHandler handler) {
    joiner_.rpc.call_member(member, std::move(letter), bootstrap::call_timeout, std::move(handler),
                            roll_.relays_to(member));
  }

  void follow_log() {
    if (log_.refresh()) roll_.follow_log();
    refuse_if_aborted(log_);
    if (is_entered_ && job_.roster()[joiner_.self.rank].life != joiner_.self.life)
      report_superseded(joiner_.self.rank);
  }

  [[noreturn]] void time_out() const {
    if (roll_.missing().empty()) {
      give_up("this replacement for rank {} cannot join: {}", joiner_.self.rank,
              explain_minority(roll_.count_answers()));
    }
    const std::vector<Rank> missing(roll_.missing().begin(), roll_.missing().end());
    give_up(
        "this replacement for rank {} waited {:g} s for {}, which could still take messages from "
        "the old process (rank {}: {}). Each rank must answer, or be replaced too, or be retired "
        "with `landfall retire`",
        joiner_.self.rank, std::chrono::duration<double>(joiner_.options.join_timeout).count(),
        bootstrap::name_ranks(missing), missing.front(), roll_.explain(missing.front()));
  }

  Joiner& joiner_;
  Log& log_;
  const Job& job_;
  const bool is_entered_ = job_.has_named(joiner_.self.life);
  bool is_only_asking_ = false;
  RollCall roll_;
  std::size_t calls_ = 0;  ///< Of the roll call, under way.
  Clock::time_point next_question_{};
  CallBacks call_backs_;
  std::set<Rank> cut_off_;  ///< Those that have answered by another route.
};

}  // namespace

void report_superseded(Rank rank) {
  give_up("rank {} was given to a newer process, or retired, while this one was joining", rank);
}

void insist(Joiner& joiner, const std::function<void()>& step) {
  for (;; joiner.rpc.wait_for(250ms)) {
    try {
      return step();
    } catch (const KeeperUnreachable&) {
      if (Clock::now() >= joiner.deadline()) throw;
    } catch (const bootstrap::FullFolder&) {
      const bool is_under_way =
          joiner.options.restarted || bootstrap::has_had_a_stage(joiner.options.job_dir);
      if (!is_under_way || Clock::now() >= joiner.deadline()) throw;
    }
  }
}

Roster replace(Joiner& joiner, Log& log, const Job& job) try {
  leave_if_summed_up(job, joiner.self.rank);
  take_detours(joiner, job.roster());
  if (!joiner.is_verified && !inherit_cards(joiner, job))
    joiner.self.endpoint.address = choose_address(joiner, job);
  // Views and other replacements wait for each process in the log. So one that is cut off must stay
  // out of it, or its restarts would hold up the job. Its fence tells only of the vacancy.
  const bool is_vacant = job.roster()[joiner.self.rank].is_vacancy();
  if (is_vacant) {
    succeed_to_rank(joiner.self, job);
    Takeover(joiner, log, job).make_contact();
  } else if (!log.storage().names_a_keeper()) {
    succeed_to_rank(joiner.self, job);
    Takeover(joiner, log, job).find_a_witness();
  }
  enter(joiner, log, job, is_vacant);
  Takeover(joiner, log, job, await_backing(joiner, log, job)).run();
  return job.roster();
} catch (const EntryRefused&) {
  give_up(
      "the job's keeper does not let rank {} in. Either its host has been retired twice for "
      "passing no data, with no commit since, or the keeper hears too few of the ranks to be sure "
      "of its log, as after a restart of the keeper. {}{}",
      joiner.self.rank, advice_on_missing_ranks, name_the_unheard(log.storage(), job.run()));
}

}  // namespace landfall::membership
