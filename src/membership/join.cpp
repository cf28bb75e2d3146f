#include "membership/join.hpp"

#include <algorithm>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/launched.hpp"
#include "bootstrap/program.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "membership/abort.hpp"
#include "membership/arbiter.hpp"
#include "membership/keeper_line.hpp"
#include "membership/replacement.hpp"
#include "membership/spare.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using bootstrap::Joiner;

/// A launcher's keeper is never replaced, and so needs no pledges.
bool has_a_keeper_by_itself(const Options& options) try {
  if (!has_log(options) || options.size == 1) return false;
  const std::string keeper =
      uses_folder(options)
          ? bootstrap::PrivateFolder(options.job_dir).read(keeper_file).value_or("")
          : options.keeper;
  return !keeper.empty() && !keeper.ends_with(or_no_keeper) &&
         bootstrap::launchers_variable(bootstrap::called_at_variable).empty();
} catch (const Exception&) {
  return false;  // A quicker rank may have removed the folder already.
}

void leave_out_closed_vacancies(const Job& earlier, Joiner& joiner) {
  for (const wire::Member& place : earlier.roster()) {
    if (!place.is_vacancy() || earlier.is_open(place.rank)) continue;
    if (place.rank == joiner.self.rank) report_superseded(place.rank);
    if (place.rank < joiner.options.size) joiner.tree.leave_out(place.rank);
  }
}

/// For a stage that has yet to start.
void follow(const Job& earlier, Joiner& joiner) {
  if (joiner.options.restarted && earlier.size() == 1 &&
      joiner.options.stage.value_or("").starts_with(bootstrap::unnamed_stage)) {
    bootstrap::give_up(
        "rank 0 was restarted, but its job has ended. If this is a later program of a script, give "
        "each a LANDFALL_STAGE");
  }
  joiner.last_roster = earlier.roster();
  leave_out_closed_vacancies(earlier, joiner);
}

class LogRegistry final : public bootstrap::Registry {
 public:
  /// `abandoned` has the lives with which this process has begun to join before, and gets this
  /// one's.
  LogRegistry(const Options& options, Roster& abandoned)
      : options_(options),
        abandoned_(abandoned),
        stage_(bootstrap::hash_of_stage(options.stage.value_or(""))),
        is_optional_(!uses_folder(options) && !options.restarted &&
                     options.keeper.ends_with(or_no_keeper)) {}

  std::optional<wire::Endpoint> keeper(const Joiner& joiner) override {
    if (uses_folder(options_)) return std::nullopt;
    if (joiner.self.generation > 0 && storage_->keeper().port != 0) return storage_->keeper();
    bootstrap::Endpoints endpoints;
    for (const HostSlot& place : parse_keeper_places(options_.keeper)) {
      for (const wire::Endpoint& at : resolver_.look_up(place.host).endpoints)
        endpoints.push_back({at.address, place.port});
    }
    if (endpoints.empty()) return std::nullopt;
    // Its host lists all its addresses, and the job's network is the one that is known to work.
    const bootstrap::Address& own = joiner.self.endpoint.address;
    return std::ranges::max(endpoints, {}, [&](const wire::Endpoint& at) {
      return std::ranges::mismatch(own, at.address).in1 - own.begin();
    });
  }

  std::optional<Roster> founders(Joiner& joiner, bool must_know) override {
    if (is_optional_) return std::nullopt;
    open_log(joiner);
    // Founders that all asked each other while the keeper is down would hold each other up.
    uses_relays_ = uses_relays_ || must_know;
    const auto refresh = [this] { on_present_log([this] { log().refresh(); }); };
    try {
      must_know ? insist(joiner, refresh) : refresh();
    } catch (const KeeperUnreachable&) {
      if (must_know) throw;
    }
    refuse_if_aborted(log());
    const Job* const job = log().job_of(stage_);
    if (job == nullptr) {
      if (!log().jobs().empty()) follow(log().jobs().back(), joiner);
      for (Rank rank = bootstrap::count_founders(options_.size);
           must_know && log().jobs().empty() && rank < options_.size; ++rank)
        joiner.tree.leave_out(rank);
      return std::nullopt;
    }
    if (job->founded_size() != options_.size) {
      bootstrap::give_up("the job of this name has {} ranks, not {}", job->founded_size(),
                         options_.size);
    }
    if (options_.restarted) bootstrap::require_program_of_job(options_, job->program());
    if (job->is_summed_up()) {
      if (job->generation_of(options_.rank, joiner.self.life)) report_superseded(options_.rank);
      return Roster(options_.size);
    }
    if (joiner.is_founder_in(job->founders()) && !joiner.is_founder_in(job->roster()))
      report_superseded(options_.rank);
    return job->founders();
  }

  /// A launcher knows which scripts have ended, and closes their vacancies itself. That leaves only
  /// a restart that is overdue.
  void leave_out_the_retired(Joiner& joiner, const std::vector<Rank>& overdue) override try {
    if (options_.stage.value_or("").empty() && overdue.empty()) return;
    if (overdue.empty() && !has_a_keeper_by_itself(options_)) return;
    open_log(joiner);
    on_present_log([this] { log().refresh(); });
    if (log().jobs().empty() || log().abort()) return;
    if (const Job* const founded = log().job_of(stage_)) {
      // The root's deadline came first, and its roster is on its way.
      const Roster& founders = founded->founders();
      if (founders.size() != options_.size || founders[joiner.self.rank].life != joiner.self.life)
        return;
      for (const Rank rank : overdue) {
        if (founders[rank].is_vacancy()) joiner.tree.leave_out(rank);
      }
      return;
    }
    const Job& earlier = log().jobs().back();
    leave_out_closed_vacancies(earlier, joiner);
    const auto went_on_without = [&](Rank rank) {
      return rank != joiner.self.rank && rank < earlier.workers().size() &&
             earlier.workers()[rank].is_vacancy() && earlier.roster()[rank].is_vacancy();
    };
    if (!std::ranges::all_of(overdue, went_on_without)) return;
    for (const Rank rank : overdue) joiner.tree.leave_out(rank);
  } catch (const KeeperUnreachable&) {
    return;  // The stage then waits for all.
  }

  Roster found(Joiner& joiner, Roster roster) override {
    open_log(joiner);
    uses_relays_ = true;
    gathered_ = roster;
    const auto append = [&] {
      on_present_log([&] {
        log().append([&]() -> std::optional<Entry> {
          if (log().job_of(stage_) != nullptr) return std::nullopt;
          return founding(roster);
        });
      });
    };
    try {
      is_optional_ ? append() : insist(joiner, append);
    } catch (const KeeperUnreachable&) {
      if (!is_optional_) throw;
    }
    return founders(joiner, false).value_or(roster);
  }

  Roster replace(Joiner& joiner) override {
    // Ranks that work in views give a restarted keeper its log back, with their next reports.
    const Clock::time_point end = std::min(joiner.deadline(), Clock::now() + 2 * report_period);
    while (!founders(joiner, true) && Clock::now() < end) joiner.rpc.wait_for(100ms);
    if (!founders(joiner, true)) {
      bootstrap::give_up(
          "rank {} cannot be replaced: its job is running, but the keeper has no log of it, as "
          "after a restart of the keeper",
          options_.rank);
    }
    try {
      // The log may name them, and the new keeper would then wait for their pledges.
      if (!abandoned_.empty())
        insist(joiner, [this] {
          storage_->tell_of_ends({request::Ends::Kind::withdrawn, abandoned_});
        });
      return membership::replace(joiner, log(), *log().job_of(stage_));
    } catch (const KeeperRestarted&) {
      abandoned_.push_back(joiner.self);
      throw;
    }
  }

  /// A founder need not have read the log, and knows its job's first entry all the same.
  [[nodiscard]] std::string entries_of(const Roster& roster) const {
    const Job* const job = log_ ? log_->find(roster.front().run) : nullptr;
    return job != nullptr ? job->transcript().bytes_from(0, SIZE_MAX) : encode(founding(roster));
  }

  /// Each process of a resume is a restart, and so has read the log since the last stage ended.
  [[nodiscard]] bootstrap::EarlierStages earlier_stages() const {
    if (!log_ || log_->jobs().empty()) return {};
    bootstrap::EarlierStages earlier{.run = log_->jobs().front().run()};
    std::size_t count = 0;
    for (const Job& job : log_->jobs()) {
      if (job.stage() == stage_) break;
      ++count;
      earlier.views += job.view().number;
      if (const auto& last = job.checkpoint()) earlier.last_commit = {last->number, last->note};
    }
    const bool is_resume = options_.stage == bootstrap::resumed_stage + std::to_string(count);
    return is_resume && options_.restarted ? earlier : bootstrap::EarlierStages{};
  }

 private:
  [[nodiscard]] Entry founding(const Roster& roster) const {
    return {Entry::Kind::found, roster, stage_, bootstrap::program_of(options_)};
  }

  /// It is opened late, so that bad options and folders get the errors of `bootstrap::join`.
  void open_log(Joiner& joiner) {
    if (log_) return;
    storage_ = storage_of(options_, joiner.directory.secret(),
                          [this, &joiner] { return uses_relays_ ? relays(joiner) : Relays{}; });
    log_.emplace(storage_);
  }
  Log& log() { return log_.value(); }

  /// Runs `step`, and again from an empty copy whenever it finds a new keeper.
  void on_present_log(const std::function<void()>& step) {
    for (;;) {
      try {
        return step();
      } catch (const KeeperRestarted&) {
        log_.emplace(storage_);
      }
    }
  }

  /// Until it has read the log, a replacement knows only where the ranks began.
  Relays relays(Joiner& joiner) {
    const Job* const job = log().job_of(stage_);
    const Roster places = job != nullptr ? job->places() : gathered_;
    const Rank size = places.empty() ? options_.size : static_cast<Rank>(places.size());
    // Each name costs a question to the name server.
    unsigned looks_left = 16;
    return Relays::choose(joiner.self, size, [&](Rank rank) -> std::optional<wire::Member> {
      if (!places.empty())
        return places[rank].is_vacancy() ? std::nullopt : std::optional(places[rank]);
      if (looks_left == 0) return std::nullopt;
      const auto listed = joiner.directory.await_listing(rank, Clock::now() + 10ms).endpoints;
      looks_left -= listed.empty() ? 1 : 0;
      if (listed.empty()) return std::nullopt;
      return Relays::listed_at(rank, listed);
    });
  }

  const Options& options_;
  Roster& abandoned_;
  std::uint64_t stage_;
  bool is_optional_;
  bool uses_relays_ = false;
  Roster gathered_;
  bootstrap::Resolver resolver_;
  std::shared_ptr<Storage> storage_;
  std::optional<Log> log_;
};

std::string with_first(const std::string& address, const std::string& addresses) {
  std::string list = address;
  for (const std::string_view other : bootstrap::split(addresses, ',')) {
    if (bootstrap::trim(other) != address) (list += ',') += other;
  }
  return list;
}

bootstrap::Membership join_as_rank(const Options& options, Roster& abandoned) {
  const Clock::time_point began = os::ElapsedClock::look_for_gaps();
  LogRegistry registry(options, abandoned);
  bootstrap::Membership membership =
      bootstrap::join_with(options, has_log(options) ? &registry : nullptr);
  if (options.spare) note_taken_by_spare(options);
  membership.entries = registry.entries_of(membership.roster);
  membership.owes_a_pledge = has_a_keeper_by_itself(options);
  membership.join_began = began;
  membership.earlier = registry.earlier_stages();
  return membership;
}

}  // namespace

bootstrap::Membership join(const Options& given) {
  const Options options = bootstrap::with_a_free_stage(given);
  Roster abandoned;
  if (!options.spare && !options.restarted) return join_as_rank(options, abandoned);
  if (!bootstrap::launchers_variable(bootstrap::successor_variable).empty()) await_turn(options);
  for (Options as_rank = options;;) {
    if (options.spare) as_rank.rank = await_vacancy(options);
    as_rank.restarted = true;
    try {
      return join_as_rank(as_rank, abandoned);
    } catch (const VacancyFilled&) {  // NOLINT(bugprone-empty-catch): it waits for the next.
    } catch (const ViewMissed&) {
      await_turn(as_rank, /*has_missed_a_view=*/true);
    } catch (const KeeperRestarted& restart) {
      // It starts afresh, and with that keeper, since the earlier one may still run.
      if (!uses_folder(options) && !is_keepers_file(options.keeper) && restart.at.port != 0)
        as_rank.keeper = with_first(to_string(restart.at), options.keeper);
    }
  }
}

}  // namespace landfall::membership
