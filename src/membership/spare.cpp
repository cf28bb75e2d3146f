#include "membership/spare.hpp"

#include <cstdlib>
#include <set>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/directory/host_mark.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "bootstrap/program.hpp"
#include "bootstrap/secret.hpp"
#include "membership/abort.hpp"
#include "membership/keeper_line.hpp"
#include "membership/log.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

constexpr auto look_period = 100ms;
constexpr auto call_period = 500ms;

/// Tells when a job has ended. Its log need not show that, since nobody may be there to enter it.
class EndWatch {
 public:
  EndWatch(const Options& options, const Job& job)
      : job_(job), patience_(options.peer_timeout), rpc_(secret_of(options)) {}

  /// It calls the rank that answered last, or else all. News from `keeper` ends the wait.
  void wait_for(Clock::duration duration, KeeperLine& keeper) {
    if (!rpc_.has_calls() && Clock::now() >= next_call_) {
      if (witness_ && job_.roster()[witness_->rank].life != witness_->life) witness_.reset();
      if (has_called_all_ && !witness_) ++silent_rounds_;
      has_called_all_ = !witness_;
      const std::vector<wire::Member> called = witness_ ? std::vector{*witness_} : job_.holders();
      witness_.reset();
      for (const wire::Member& member : called) call(member);
      next_call_ = Clock::now() + call_period;
    }
    const Clock::time_point end = Clock::now() + duration;
    while (Clock::now() < end && !keeper.take_news()) rpc_.wait(end, keeper.signal());
    rpc_.wait(Clock::now());
  }

  [[nodiscard]] bool has_ended() const {
    return is_one_gone_ && silent_rounds_ >= 2 && Clock::now() - heard_at_ > patience_;
  }

 private:
  /// A founder's fence says nothing, and gets an answer all the same.
  void call(const wire::Member& member) {
    rpc_.call_member(member, make_fence(job_.founders().front(), member.rank, job_.size(), {}),
                     bootstrap::call_timeout, [this, member](const bootstrap::Outcome& outcome) {
                       // The host of a process that is stopped still takes its calls.
                       if (outcome.message.greeting.sender.life != member.life &&
                           outcome.result != bootstrap::Result::silent) {
                         is_one_gone_ |= !outcome.refusals.empty() ||
                                         outcome.result != bootstrap::Result::unreachable;
                         return;
                       }
                       is_one_gone_ = false;
                       witness_ = member;
                       heard_at_ = Clock::now();
                       silent_rounds_ = 0;
                     });
  }

  const Job& job_;
  Clock::duration patience_;
  bootstrap::RpcLoop rpc_;
  std::optional<wire::Member> witness_;
  bool has_called_all_ = false;
  bool is_one_gone_ = false;  ///< Its host has said so. Silence alone may be a partition.
  unsigned silent_rounds_ = 0;
  Clock::time_point heard_at_ = Clock::now();
  Clock::time_point next_call_{};
};

/// Spares choose at random, so that few of them lose a race.
std::optional<Rank> open_rank_of(const Job& job) {
  std::vector<Rank> open;
  for (Rank rank = 0; rank < job.size(); ++rank) {
    if (job.is_open(rank)) open.push_back(rank);
  }
  if (open.empty()) return std::nullopt;
  return open[bootstrap::random_value<std::uint32_t>() % open.size()];
}

/// The notes by which spares agree on who starts a rank. They are in the job folder, or else on the
/// spares' own host.
class SpareMarks {
 public:
  SpareMarks(const Options& options, Rank rank) : options_(options), rank_(rank) {}

  void note_taken() const {
    uses_folder(options_) ? folder_.write_once(name_, "") : on_host(name_).leave();
  }

  [[nodiscard]] bool was_taken() const {
    return uses_folder(options_) ? folder_.has(name_) : on_host(name_).exists();
  }

  /// True for one spare only.
  [[nodiscard]] bool claim(std::uint64_t stage) const {
    const std::string name = fmt::format("{}-in-{:016x}", name_, stage);
    if (!uses_folder(options_)) return on_host(name).claim();
    const std::string claim = bootstrap::make_secret_text();
    folder_.write_once(name, claim);
    return folder_.read(name) == claim;
  }

 private:
  [[nodiscard]] bootstrap::HostMark on_host(const std::string& name) const {
    return {bootstrap::with_name(secret_of(options_), options_.job_id, name), rank_};
  }

  const Options& options_;
  Rank rank_;
  bootstrap::PrivateFolder folder_{options_.job_dir};
  std::string name_ = file_of_taken_rank(rank_);
};

/// Without a folder, the others look for a rank on the host where the last stage had it.
bool would_be_found(const Options& options, const Job& last, Rank rank) {
  return uses_folder(options) ||
         (rank < last.size() && bootstrap::Interfaces().owns(last.roster()[rank].endpoint.address));
}

std::string mark_of_death(const Job& stage, Rank rank) {
  return fmt::format("dead-{}-in-{:016x}", rank, stage.stage());
}

/// The script of a rank that a spare has taken has ended, so it starts no process in later stages.
std::optional<Rank> claim_for_stage(const Options& options, const History& log,
                                    std::uint64_t stage) {
  std::set<Rank> changed;
  for (const Job& job : log.jobs()) {
    for (const wire::Member& place : job.endings() > 0 ? job.roster() : Roster{}) {
      if (place.is_changed()) changed.insert(place.rank);
    }
  }
  for (const Rank rank : changed) {
    const SpareMarks marks(options, rank);
    if (would_be_found(options, log.jobs().back(), rank) && marks.was_taken() && marks.claim(stage))
      return rank;
  }
  return std::nullopt;
}

/// Nor does that of a rank whose death came too late for the last stage to need a spare. That takes
/// the operator's word, since a script may outlive a program that the keeper has retired.
std::optional<Rank> claim_the_dead(const Options& options, const History& log,
                                   std::uint64_t stage) {
  if (log.jobs().empty() || !uses_folder(options)) return std::nullopt;
  const Job& last = log.jobs().back();
  const bootstrap::PrivateFolder folder(options.job_dir);
  for (Rank rank = 0; rank < last.size(); ++rank) {
    if (last.is_open(rank) && folder.has(mark_of_death(last, rank)) &&
        SpareMarks(options, rank).claim(stage))
      return rank;
  }
  return std::nullopt;
}

/// By which a process that is up has the program given its notice, if that is still needed.
std::optional<Entry> word_that_it_is_up(const Job& job, Rank rank) {
  const Plan::Item* const item = job.plan().find(rank);
  if (item == nullptr && job.takes_only_at_a_save(rank))
    return Plan::entry_for({job.roster()[rank]}, Plan::Step::due);
  if (item == nullptr || item->step != Plan::Step::expected) return std::nullopt;
  return Plan::entry_for({item->member}, Plan::Step::due, item->deadline);
}

void say_that_it_is_up(const Options& options, std::uint64_t stage) {
  Log log(storage_of(options));
  log.append([&] {
    const Job* const job = log.job_of(stage);
    return job != nullptr ? word_that_it_is_up(*job, options.rank) : std::nullopt;
  });
}

}  // namespace

std::string file_of_taken_rank(Rank rank) { return fmt::format("spare-for-{}", rank); }

void note_taken_by_spare(const Options& options) { SpareMarks(options, options.rank).note_taken(); }

bool was_taken_by_spare(const Options& options) {
  return SpareMarks(options, options.rank).was_taken();
}

void leave_to_spares(const Options& options, const Job& stage, Rank rank) {
  if (uses_folder(options))
    bootstrap::PrivateFolder(options.job_dir).write_once(mark_of_death(stage, rank), "");
}

void exit_unneeded() {
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe): it is what the program would do
}

/// Its launcher ends it if the plan comes to nothing. Were it to exit by itself, its script would
/// go on to the next stage beside that of the rank's holder.
void await_turn(const Options& options, bool has_missed_a_view) {
  const std::uint64_t stage = bootstrap::hash_of_stage(options.stage.value_or(""));
  // This refuses a slot that has no port, before the rank's holder has left for it.
  const auto directory = options.hosts_file.empty()
                             ? nullptr
                             : bootstrap::open_directory(options, bootstrap::Role::member);
  const Clock::time_point deadline = Clock::now() + options.join_timeout;
  History log;
  std::optional<KeeperLine> keeper;
  ListedRelays relays(options);
  for (Clock::time_point heard_at = Clock::now();;) {
    try {
      if (!keeper) keeper.emplace(options, secret_of(options));
      const std::string entries =
          keeper->ask(request::Read{log.length(), /*is_spare=*/true}, relays()).entries;
      heard_at = Clock::now();
      for (const Entry& entry : decode(entries, "the keeper's answer")) log.apply(entry);
      if (!entries.empty()) continue;  // There may be more.
      refuse_if_aborted(log);
      const Job* const job = log.job_of(stage);
      // The rank's present process may be about to found that stage.
      if (job == nullptr && directory && !directory->lists_this_successor() &&
          Clock::now() < deadline) {
        std::this_thread::sleep_for(look_period);
        continue;
      }
      if (job == nullptr || job != &log.jobs().back() || options.rank >= job->size()) return;
      bootstrap::require_program_of_job(options, job->program());
      if (job->is_open(options.rank) && !job->takes_only_at_a_save(options.rank)) return;
      if (has_missed_a_view && job->is_held(options.rank)) return;
      if (word_that_it_is_up(*job, options.rank)) say_that_it_is_up(options, stage);
      keeper->sleep_until(Clock::now() + look_period, /*bell=*/-1);
      std::ignore = keeper->take_news();
    } catch (const KeeperRestarted&) {
      keeper.reset();
      log = {};
    } catch (const KeeperUnreachable&) {
      if (Clock::now() - heard_at > options.join_timeout) throw;
      std::this_thread::sleep_for(look_period);
    }
  }
}

Rank await_vacancy(const Options& options) {
  if (!has_log(options)) bootstrap::refuse("a spare needs a job folder, or LANDFALL_KEEPER");
  const std::uint64_t stage = bootstrap::hash_of_stage(options.stage.value_or(""));
  Clock::time_point deadline = Clock::now() + options.join_timeout;
  std::string problem = "its ranks have not all joined";
  History log;
  std::optional<KeeperLine> keeper;
  std::optional<EndWatch> end_watch;
  ListedRelays relays(options);
  for (;;) {
    try {
      // A job folder has no secret until the first rank has come.
      if (!keeper) keeper.emplace(options, secret_of(options));
      const std::string entries =
          keeper->ask(request::Read{log.length(), /*is_spare=*/true}, relays()).entries;
      for (const Entry& entry : decode(entries, "the keeper's answer")) log.apply(entry);
      if (!entries.empty()) continue;  // There may be more.
    } catch (const KeeperUnreachable& error) {
      problem = error.what();
    } catch (const Exception& error) {
      problem = error.what();
      // A keeper that has been restarted may have an older log, or none as yet.
      if (log.job_of(stage) != nullptr) deadline = Clock::now() + options.join_timeout;
      end_watch.reset();
      keeper.reset();
      log = {};
    }
    refuse_if_aborted(log);
    const Job* const job = log.job_of(stage);
    if (job == nullptr) {
      if (const auto rank = claim_for_stage(options, log, stage)) return *rank;
      if (const auto rank = claim_the_dead(options, log, stage)) return *rank;
      if (Clock::now() >= deadline) bootstrap::give_up("this spare found no job: {}", problem);
      std::this_thread::sleep_for(look_period);
      continue;
    }
    bootstrap::require_program_of_job(options, job->program());
    if (!end_watch) end_watch.emplace(options, *job);
    if (job->holders().empty() || end_watch->has_ended() || job->is_done()) exit_unneeded();
    if (const auto rank = open_rank_of(*job)) return *rank;
    end_watch->wait_for(look_period, keeper.value());
  }
}

}  // namespace landfall::membership
