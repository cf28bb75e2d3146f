// The commands that keep a job's log, or write to it.

#include <fmt/format.h>

#include <csignal>
#include <cstdio>
#include <memory>
#include <set>
#include <stdexcept>
#include <thread>
#include <utility>

#include "bootstrap/text.hpp"
#include "cli/commands.hpp"
#include "cli/job_argument.hpp"
#include "cli/last_copies.hpp"
#include "launch/base/shared_copy.hpp"
#include "launch/output/gate_line.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/system.hpp"
#include "membership/abort.hpp"
#include "membership/canvass.hpp"
#include "membership/keeper.hpp"
#include "membership/keeper_line.hpp"
#include "membership/roll_call.hpp"
#include "membership/spare.hpp"
#include "membership/witness.hpp"

namespace landfall::cli {
namespace {

using namespace std::chrono_literals;
using End = membership::request::Ends::Kind;

void serve_until_obsolete(membership::Keeper& keeper) {
  bool has_told_of_abort = false;
  // A disk that is full for a while must not leave the job without a keeper for good.
  for (std::string last_problem; !keeper.is_obsolete();) {
    try {
      keeper.take_turn();
    } catch (const Exception& error) {
      if (std::exchange(last_problem, error.what()) != error.what())
        std::fprintf(stderr, "landfall: %s; the keeper goes on trying\n", error.what());
      std::this_thread::sleep_for(50ms);
    }
    // Another rank may exit first, and mpirun then kills the one that would print the cause.
    if (keeper.abort() && !std::exchange(has_told_of_abort, true))
      std::fprintf(stderr, "landfall: the job is aborted: %s\n", keeper.abort()->text.c_str());
  }
}

[[noreturn]] void keep(const std::string& job_dir, membership::KeeperSettings settings,
                       const std::string& shared_copy) {
  Options launch = reach_job(job_dir);
  launch.interface = launch::variable("LANDFALL_INTERFACE");
  launch::raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);  // The job needs its keeper even if nobody reads what it says.
  for (bool is_first = true;; is_first = false) {
    const auto storage = shared_copy.empty()
                             ? membership::storage_for_keeper(launch)
                             : std::make_shared<membership::KeptFolder>(
                                   job_dir, launch::with_shared_copy(job_dir, shared_copy));
    membership::Keeper keeper(launch, storage, settings);
    settings.port = keeper.port();
    if (is_first) fmt::print("LANDFALL_KEEPER={}\n", keeper.address());
    std::fflush(stdout);
    serve_until_obsolete(keeper);
    // Its callers must see that the log which they have read, and the term, are gone.
    settings.identity = membership::KeeperSettings().identity;
    std::fputs("landfall: the job has gone on with another keeper, so this one starts afresh\n",
               stderr);
  }
}

/// Such as "3,8-11".
std::vector<Rank> parse_ranks(const std::string& text, Rank size) {
  std::vector<Rank> ranks;
  for (const std::string_view item : bootstrap::split(text, ',')) {
    const auto range = bootstrap::parse_range(item);
    if (!range || range->last >= size) {
      throw std::invalid_argument(
          fmt::format("--ranks is {}, but must list ranks under {}, such as 0,2-3",
                      bootstrap::quote(text), size));
    }
    for (Rank rank = range->first; rank <= range->last; ++rank) ranks.push_back(rank);
  }
  return ranks;
}

/// As `--last-commit` gives it.
std::string last_commit_of(const membership::Job& job) {
  const auto& commit = job.checkpoint();
  return commit ? std::to_string(commit->number) : "none";
}

std::string explain_refusal(const membership::Job& job, bool are_dead,
                            const std::string& last_commit) {
  const std::string known = last_commit_of(job);
  if (!are_dead || last_commit == known) return membership::EntryRefused().what();
  if (!last_commit.empty()) {
    return fmt::format(
        "the last commit in the keeper's log is {}, not {}. If the job got further, the ranks that "
        "remain cannot go on: end them with `landfall abort`, and resume from a checkpoint folder",
        known, last_commit);
  }
  return fmt::format(
      "the dead ranks may have gone on with another keeper before they ended, and the rest would "
      "then go on from an older commit. The last commit in this keeper's log is {0}, and its last "
      "view is {1}. If the dead ranks' output shows that they got no further, repeat the command "
      "with `--last-commit {0}`. Otherwise end the job, and resume it from a checkpoint folder",
      known, job.view().number);
}

/// A running job's log, for a command that adds to it.
class Scribe {
 public:
  explicit Scribe(const std::string& job_dir) : job_(reach_job(job_dir)) {
    log_.refresh();
    if (log_.jobs().empty()) throw std::runtime_error("the job has not started: its log is empty");
  }

  void abort(int code, const std::string& cause) {
    refuse_another_release();
    try {
      membership::enter_abort(log_, {}, code, cause);
    } catch (const Exception& error) {
      // The ranks can end without the entry, and a keeper makes that once it can.
      for (const membership::Job& job : log_.newest_jobs())
        membership::call_to_abort(rpc_, {.run = job.run()}, job.places(), code);
      rpc_.finish_calls();
      if (has_job_ended()) return;
      // No keeper refuses an operator's abort.
      if (dynamic_cast<const membership::EntryRefused*>(&error) == nullptr) throw;
      throw std::runtime_error(
          "some ranks may still run, since the keeper cannot write to its log. Its output says "
          "why");
    }
    std::set<Rank> untold;
    membership::call_to_abort(rpc_, log_, [&](Rank rank) { untold.insert(rank); });
    rpc_.finish_calls();
    // A keeper or a launcher goes on trying, but ranks do not read the log.
    // The launcher may have removed the folder by now.
    std::error_code is_gone;
    const bool has_keeper =
        !job_.keeper.empty() ||
        std::filesystem::exists(std::filesystem::path(job_.job_dir) / membership::keeper_file,
                                is_gone);
    if (untold.empty() || has_keeper || has_job_ended()) return;
    throw std::runtime_error(
        fmt::format("{} of the ranks did not answer and may still run, such as rank {}. Repeat the "
                    "command on a host that reaches them",
                    untold.size(), *untold.begin()));
  }

  /// `last_commit` is empty unless the operator states it.
  void retire(const std::string& list, bool are_dead, const std::string& last_commit) {
    const membership::Job& newest = running_stage();
    const std::vector<Rank> listed = parse_ranks(list, newest.size());
    std::vector<Rank> ranks = listed;
    // They are chosen once, so that a replacement which gets in first is not ended in their place.
    std::vector<membership::Roster> by_stage;
    membership::Roster named = are_dead ? awaited_founders(newest, ranks) : membership::Roster{};
    // The word is then about the founder, and not about a replacement that answers.
    for (const wire::Member& founder : named) {
      if (!newest.is_held(founder.rank)) continue;
      const wire::Member& present = newest.roster()[founder.rank];
      rpc_.call_member(
          present,
          membership::make_fence(newest.founders().front(), present.rank, newest.size(), {}),
          patience, [&ranks, present](const bootstrap::Outcome& outcome) {
            if (outcome.message.greeting.sender.life == present.life)
              std::erase(ranks, present.rank);
          });
    }
    rpc_.finish_calls();
    for (const Rank rank : ranks) named.push_back(newest.roster()[rank]);
    for (const membership::Job& stage : log_.newest_jobs())
      by_stage.push_back(log_.processes_to_end(membership::Entry::Kind::retire, stage, ranks));
    const membership::Roster going =
        log_.processes_to_end(membership::Entry::Kind::retire, newest, ranks);
    membership::require_a_witness(rpc_, log_, newest, going);
    LastCopies copies(rpc_, log_, newest);
    if (are_dead) copies.spare(going, are_dead);
    if (are_dead && last_commit.empty()) tell_the_keeper(End::dead, named);
    membership::Canvass canvass(rpc_, log_, newest);
    const auto on_word = [are_dead](const membership::Roster&) {
      return are_dead ? membership::Entry::declared : membership::Entry::unknown;
    };
    const auto on_evidence = [&](const membership::Roster& rest) {
      if (are_dead) return on_word(rest);
      copies.spare(rest, are_dead);
      return canvass.permit(rest);
    };
    if (!are_dead) canvass.ask(going);
    // A keeper that has just started may be about to hear from the ranks.
    const Clock::time_point end = Clock::now() + membership::report_period + patience;
    for (;; std::this_thread::sleep_for(100ms)) {
      log_.refresh();
      const bool is_vouched_for = last_commit == last_commit_of(newest);
      if (is_vouched_for) tell_the_keeper(End::excused, named);
      if ((is_vouched_for || last_commit.empty()) && try_to_retire(going, on_evidence) &&
          (!are_dead || awaited_founders(newest, listed).empty()))
        break;
      if (Clock::now() < end) continue;
      throw std::runtime_error(explain_refusal(newest, are_dead, last_commit) +
                               name_the_unheard(log_.storage(), newest.run()));
    }
    // A keeper may refuse for an earlier stage whose ranks have all gone, so that is no failure.
    for (const membership::Roster& processes : by_stage) try_to_retire(processes, on_word);
    if (are_dead) enter_deaths(newest, ranks);
    for (const Rank rank : are_dead ? ranks : std::vector<Rank>{})
      membership::leave_to_spares(job_, newest, rank);
    tell_the_ranks(newest);
  }

 private:
  static constexpr auto patience = 5s;

  /// Its ranks would not take the call, and its keeper might not be able to read the entry.
  void refuse_another_release() {
    constexpr std::size_t most_asked = 8;
    const membership::Job& job = log_.jobs().back();
    const membership::Roster holders = job.holders();
    const auto results = std::make_shared<std::multiset<bootstrap::Result>>();
    const std::size_t asked = std::min(holders.size(), most_asked);
    for (const wire::Member& member : std::span(holders).first(asked)) {
      rpc_.call_member(
          member, membership::make_fence(job.founders().front(), member.rank, job.size(), {}), 1s,
          [results](const bootstrap::Outcome& outcome) { results->insert(outcome.result); });
    }
    while (results->size() < asked && !results->contains(bootstrap::Result::answered))
      rpc_.wait_for(5ms);
    if (results->contains(bootstrap::Result::answered) ||
        !results->contains(bootstrap::Result::foreign))
      return;
    throw std::runtime_error(
        "something else answers in the ranks' places. If the job still runs, it is of another "
        "release: use that one's command");
  }

  /// Whether the host of every rank says that its process is gone.
  bool has_job_ended() {
    for (const Clock::time_point end = Clock::now() + 1s; Clock::now() < end;
         rpc_.wait_for(100ms)) {
      bool are_gone = true;
      for (const membership::Job& job : log_.newest_jobs()) {
        for (const wire::Member& member : job.holders()) {
          rpc_.call_member(
              member, membership::make_fence(job.founders().front(), member.rank, job.size(), {}),
              1s,
              [&](const bootstrap::Outcome& outcome) { are_gone &= !outcome.refusals.empty(); });
        }
      }
      rpc_.finish_calls();
      if (are_gone) return true;
    }
    return false;
  }

  /// A leftover process may have given a restarted keeper an earlier stage after the present one.
  const membership::Job& running_stage() try {
    const auto stages = log_.newest_jobs();
    membership::KeeperLine line(job_, secret_);
    for (auto stage = stages.rbegin(); stages.size() > 1 && stage != stages.rend(); ++stage) {
      const membership::Job& job = *stage;
      const auto answer = line.ask(membership::request::Inquire{job.run()}, relays_());
      const std::size_t silent = answer.unheard.size();
      const bool is_last = stage == stages.rbegin();
      const std::size_t ended = is_last ? 0 : answer.dead_holders;
      if ((is_last && silent == 0) || 2 * (silent + ended) < job.holders().size()) return job;
    }
    return log_.jobs().back();
  } catch (const membership::KeeperUnreachable&) {
    return log_.jobs().back();
  }

  /// The vacancies after those ranks' founders, if the keeper lacks their word and no other of
  /// theirs.
  membership::Roster awaited_founders(const membership::Job& job,
                                      const std::vector<Rank>& ranks) try {
    membership::KeeperLine line(job_, secret_);
    const auto unheard = line.ask(membership::request::Inquire{job.run()}, relays_()).unheard;
    membership::Roster founders;
    std::ranges::copy_if(unheard, std::back_inserter(founders), [&](const wire::Member& each) {
      return each.is_vacancy() && std::ranges::count(ranks, each.rank) > 0 &&
             std::ranges::count(unheard, each.rank, &wire::Member::rank) == 1;
    });
    return founders;
  } catch (const membership::KeeperUnreachable&) {
    return {};
  }

  void tell_the_keeper(End kind, const membership::Roster& dead) try {
    log_.storage().tell_of_ends({kind, dead});
  } catch (const membership::KeeperUnreachable&) {
    return;  // If the job needs its keeper, the entry fails and says so.
  }

  /// The log may have ended them earlier, and count them as a side that may be running.
  void enter_deaths(const membership::Job& job, const std::vector<Rank>& ranks) try {
    log_.declare_dead(job, ranks);
  } catch (const membership::EntryRefused&) {
    return;  // A keeper that is not sure has the word, and counts without them once it is.
  }

  bool try_to_retire(const membership::Roster& processes, const membership::Log::Judge& judge) try {
    log_.end({membership::Entry::Kind::retire, processes}, judge);
    return true;
  } catch (const membership::EntryRefused&) {
    return false;
  }

  /// The job may have no keeper to do this.
  void tell_the_ranks(const membership::Job& job) {
    const Clock::time_point end = Clock::now() + patience;
    for (announcer_.take_turn(); !announcer_.has_told(job); announcer_.take_turn()) {
      if (Clock::now() >= end) {
        throw std::runtime_error(
            "the job's log has the retirement, but none of the other ranks could be told of it. "
            "Its keeper goes on trying. If it has none, run this command again");
      }
      rpc_.wait_for(10ms);
    }
  }

  Options job_;
  wire::Secret secret_ = membership::secret_of(job_);
  membership::ListedRelays relays_{job_};
  membership::Log log_{membership::storage_of(job_, secret_, relays_)};
  bootstrap::RpcLoop rpc_{secret_};
  membership::Announcer announcer_{log_, rpc_, [](const membership::Job&) { return true; }};
};

}  // namespace

void add_keeper_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto port = std::make_shared<std::uint16_t>();
  const auto wait = std::make_shared<unsigned>();
  CLI::App* command =
      app.add_subcommand("keeper", "Keep the log of a job that `landfall run` does not start");
  add_job_argument(*command, *job_dir);
  command->add_option("--port", *port, "The port to listen on (default: any)");
  command
      ->add_option("--await-restarts", *wait, "How long a view waits for a retired rank's restart")
      ->type_name("SECONDS");
  const CLI::Option* ignores =
      command->add_flag("--ignore-crashes")
          ->description("Leave a crashed rank to the parent that restarts or retires it");
  // `landfall run` starts its own keeper in this way if the ranks have networks of their own.
  const CLI::Option* of_launcher = command->add_flag("--of-launcher")->group("");
  const auto min_ranks = std::make_shared<Rank>();
  command->add_option("--min-ranks", *min_ranks)->group("");
  const auto shared_copy = std::make_shared<std::string>();
  command->add_option("--shared-copy", *shared_copy)->group("");
  command->callback([=] {
    membership::KeeperSettings settings{*port, std::chrono::seconds(*wait), ignores->empty(),
                                        !of_launcher->empty(), *min_ranks};
    if (settings.is_launchers) settings.may_finish = launch::gate_of_launcher();
    keep(*job_dir, settings, *shared_copy);
  });
}

void add_retire_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto ranks = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("retire", "Take ranks out of a job, so that nothing waits for them");
  add_job_argument(*command, *job_dir);
  command->add_option("--ranks", *ranks, "The ranks to retire, such as 3,8-11")
      ->type_name("LIST")
      ->required();
  const CLI::Option* dead = command->add_flag("--dead")->description(
      "State that their processes have ended. If they have not, the job may split in two");
  const auto last_commit = std::make_shared<std::string>();
  const auto check_commit = [](std::string& text) -> std::string {
    const auto number = bootstrap::parse_number<std::uint64_t>(text);
    if (number) text = std::to_string(*number);
    return number || text == "none" ? "" : "it must be the number of a commit, or `none`";
  };
  command
      ->add_option(
          "--last-commit", *last_commit,
          "State that they got no further than this commit. If they did, that work is lost")
      ->type_name("NUMBER|none")
      ->transform(CLI::Validator(check_commit, ""))
      ->needs("--dead");
  command->callback([=] { Scribe(*job_dir).retire(*ranks, !dead->empty(), *last_commit); });
}

void add_abort_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto code = std::make_shared<int>(1);
  const auto cause = std::make_shared<std::string>("`landfall abort` was run");
  CLI::App* command = app.add_subcommand("abort", "End every rank of a job, and restart none");
  add_job_argument(*command, *job_dir);
  command->add_option("--code", *code, "The job's exit status")
      ->capture_default_str()
      ->check(CLI::Range(1, 255));
  command->add_option("--cause", *cause, "The reason, which the launcher prints");
  command->callback([=] { Scribe(*job_dir).abort(*code, *cause); });
}

}  // namespace landfall::cli
