#include "node/views/reporter.hpp"

#include <sys/eventfd.h>

#include "node/core.hpp"
#include "node/keeper_relays.hpp"
#include "node/views/view_state.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::detail {
namespace {

using namespace std::chrono_literals;
using membership::Follower;
using protocol::Engine;
using Standing = wire::KeepersWord::Standing;

/// Requests that have waited for `peer_timeout` get one more call, which must end within this.
constexpr Clock::duration time_for_the_last_call = 2s;
/// From a loss to its retirement. With the time to notice the loss, it is under 10 s.
constexpr Clock::duration time_to_retire = 1800ms;
/// A rank that hears no news asks again so soon after a change, and then less and less often.
constexpr Clock::duration first_pause = 2500us;

constexpr std::string_view keeper_is_cut_off =
    "the job's keeper hears too few of the ranks, and only a majority goes on. If that is a cut, "
    "ask again once it has healed. ";

/// What the engine has made of a report.
struct Stock {
  std::optional<wire::ViewReport> report;
  protocol::CauseRef end_cause;
  membership::Relays relays;
};

Error refusal_of(const wire::Commit& commit, Follower::Fate fate) {
  if (fate == Follower::Fate::too_late) {
    return {ErrorCode::revoked,
            fmt::format("view {} ended before it could commit {}", commit.view, commit.number)};
  }
  return {ErrorCode::invalid_argument,
          fmt::format("view {} has already committed {} with another note; use a higher number",
                      commit.view, commit.number)};
}

/// For a view whose end this rank has from the keeper.
const char* why_the_view_is_over(const membership::Job& job) {
  if (job.is_view_spent()) return "the job changes as planned";
  if (!job.is_view_whole()) return "a member has been retired or replaced";
  return "another member has ended it, or a new process has joined";
}

}  // namespace

ViewAgent::Reporter::Reporter(ViewAgent& agent)
    : agent_(agent),
      core_(agent.core_),
      follower_(agent.self, membership::decode(std::exchange(agent.entries_, {}), "memory")) {
  if (core_.size == 1 && agent.job.keeper.empty() && agent.job.job_dir.empty()) {
    const auto storage = membership::storage_for_keeper({});
    own_desk_.emplace(storage, 1, membership::DeskSettings{.is_launchers = true});
    storage->offer(0, follower_.job().transcript().at(0));
  } else if (membership::has_log(agent.job)) {
    line_.emplace(agent.job, agent.secret,
                  [this] { return agent_.is_stopped_ || is_out_of_time(); });
    if (agent.first_keeper_) line_->stay_at(*agent.first_keeper_);
  }
}

void ViewAgent::Reporter::run() {
  const Clock::duration sign_of_life_period = membership::sign_of_life_period(core_.size);
  std::optional<wire::ViewReport> sent;
  Clock::time_point changed_at{};
  Clock::time_point next_call{};
  Clock::duration pause{};
  for (Clock::time_point next_look{}; sleep_until(next_look);) {
    const std::optional<wire::ViewReport> report = take_stock();
    next_look = Clock::time_point::max();
    if (!report) continue;
    const bool is_first_word = !requests_.askers.empty() && !may_regroup_ && trouble_ == 0s;
    if (report != sent || is_first_word) {
      pause = first_pause;
      changed_at = Clock::now();
      next_call = std::min(next_call, answered_at_ + (hears_news() ? 0s : pause));
    }
    if (std::exchange(wants_a_lease_, false))
      next_call = std::min(next_call, answered_at_ + 8 * first_pause);
    if (has_news_ || Clock::now() >= next_call) {
      const auto before = std::pair(changes_, may_regroup_);
      const bool is_behind = send(*(sent = report));
      answered_at_ = Clock::now();
      const bool is_busy = is_behind || !requests_.empty() || (is_view_over_ && trouble_ == 0s);
      if (hears_news() && !is_behind) pause = sign_of_life_period;
      next_call = Clock::now() + (is_busy ? pause : membership::report_period);
      if (follower_.take_urge()) {
        next_call = {};
      } else if (!is_behind) {
        agent_.note_pledge();
      }
      pause = std::clamp(2 * pause, first_pause, sign_of_life_period);
      if (before != std::pair(changes_, may_regroup_) || owes_a_farewell_) next_look = {};
    }
    next_look = std::min(next_look, next_call);
    // Nothing says when the old view's last operations have failed, which is usually soon.
    if (may_regroup_ && !report->is_ready)
      next_look = std::min(next_look, Clock::now() + 5ms + (Clock::now() - changed_at));
  }
  fail_requests({ErrorCode::closed, std::string(meaning_of(ErrorCode::closed))});
}

bool ViewAgent::Reporter::sleep_until(Clock::time_point time) {
  time = std::min(time, Clock::now() + 1h);
  if (hears_news()) {
    line_->sleep_until(std::exchange(time, {}), agent_.bell_.get());
    has_news_ = line_->take_news();
  }
  std::unique_lock lock(agent_.mutex_);
  agent_.changed_.wait_until(lock, time, [this] { return agent_.is_woken_ || agent_.is_stopped_; });
  if (eventfd_t rings = 0; std::exchange(agent_.is_woken_, false))
    ::eventfd_read(agent_.bell_.get(), &rings);
  if (requests_.empty()) counted_at_ = Clock::now();
  requests_.append(std::exchange(agent_.submitted_, {}));
  wants_a_lease_ |= std::exchange(agent_.wants_a_lease_, false);
  return !agent_.is_stopped_;
}

std::optional<wire::ViewReport> ViewAgent::Reporter::take_stock() {
  settle_commits();
  if (!requests_.empty() && !std::exchange(uses_views_, true)) {
    core_.command(
        [&agent = agent_](Engine& engine) { engine.views().start([&agent] { agent.wake(); }); });
  }
  if (!requests_.commits.empty() && requests_.commits.front().commit.leaving) expect_departures();
  wire::ViewReport draft = follower_.blank_report();
  draft.uses_views = uses_views_;
  if (!requests_.commits.empty()) draft.commit = requests_.commits.front().commit;
  const auto stock = std::make_shared<Stock>();
  core_.command([&agent = agent_, stock, draft = std::move(draft), places = places_,
                 is_asking = may_regroup_](Engine& engine) mutable {
    const protocol::CauseRef& end_cause = engine.sessions().end_cause();
    if (places && !end_cause) engine.views().take_stock(*places, is_asking, draft);
    membership::Relays relays = relays_to_keeper(engine);
    const std::scoped_lock lock(agent.mutex_);
    *stock = {std::move(draft), end_cause, std::move(relays)};
    agent.changed_.notify_all();
  });
  {
    // A callback on the control thread may close the node, and wait for this thread.
    std::unique_lock lock(agent_.mutex_);
    agent_.changed_.wait(lock, [&] { return stock->report || agent_.is_stopped_; });
    if (agent_.is_stopped_) return std::nullopt;
  }
  if (stock->end_cause) {
    if (std::exchange(owes_a_farewell_, false)) say_that_it_has_left();
    fail_requests({stock->end_cause->code, stock->end_cause->text});
    return std::nullopt;
  }
  if (!line_ && !own_desk_) {
    fail_requests({ErrorCode::no_keeper,
                   "the job has no keeper: start it with `landfall run`, or with `landfall keeper` "
                   "and LANDFALL_KEEPER"});
    return std::nullopt;
  }
  is_view_over_ = stock->report->is_over;
  relays_ = std::move(stock->relays);
  return std::move(stock->report);
}

membership::Reply ViewAgent::Reporter::call_keeper(const membership::Request& call) {
  has_news_ = false;
  if (line_) {
    membership::Reply answer = line_->send(call, relays_);
    if (const auto* const update = std::get_if<membership::reply::Update>(&answer)) {
      line_->keep_lifeline();
      following_ = update->following;
      if (update->word.standing == Standing::sure && line_->signal() >= 0)
        line_->stay_at(line_->answered_at());
    } else if (std::holds_alternative<membership::reply::Mismatch>(answer)) {
      following_ = 0;
    }
    if (line_->address_for_others() != relays_to_)
      relay_to_keeper(core_, relays_to_ = line_->address_for_others());
    return answer;
  }
  own_desk_->answer(call, Clock::now());
  own_desk_->decide(Clock::now());
  return own_desk_->answer(call, Clock::now());
}

std::optional<wire::KeptCopies> ViewAgent::Reporter::list_copies() {
  const std::optional<membership::Checkpoint>& last = follower_.job().checkpoint();
  std::unique_lock lock(agent_.mutex_);
  const CopiesOf copies_of = agent_.copies_of_;
  lock.unlock();
  std::optional<wire::KeptCopies> copies = last && copies_of ? copies_of(last->note) : std::nullopt;
  if (copies) std::tie(copies->view, copies->number) = std::tie(last->view, last->number);
  return copies;
}

bool ViewAgent::Reporter::send(const wire::ViewReport& report) {
  is_last_call_ = count_trouble() >= agent_.job.peer_timeout;
  Follower::Answer answer{};
  const Clock::time_point sent_at = os::ElapsedClock::look_for_gaps();
  try {
    wire::ViewReport timed = report;
    if (line_) timed.call_ms = static_cast<std::uint32_t>(line_->call_time() / 1ms);
    if (report.is_over || !requests_.askers.empty()) timed.copies = list_copies();
    answer = follower_.take(call_keeper(follower_.call_with(std::move(timed))));
    if (line_ && answer != Follower::Answer::behind)
      has_news_ = line_->find_a_better_keeper(following_, relays_);
  } catch (const Exception& error) {
    was_unanswered_ = true;
    note_trouble(error.what());
    return false;
  }
  // A keeper that has just come back into reach has yet to hear from the others.
  if (std::exchange(was_unanswered_, false)) is_last_call_ = false;
  if (answer != Follower::Answer::taken) {
    if (places_ && changes_ != follower_.job().changes()) take_places();  // It has dropped some.
    note_trouble(
        "the job's keeper does not have the log that this rank has followed, as after a restart "
        "of the keeper, and so cannot know who belongs to the job");
    return answer == Follower::Answer::behind;
  }
  agent_.has_reported_ = report.uses_views;
  const Standing standing = follower_.word().standing;
  if (standing == Standing::sure ||
      (standing == Standing::gathering && !report.commit && report.unreachable.empty())) {
    trouble_ = {};
    counted_at_ = Clock::now();
  } else {
    note_trouble(standing == Standing::cut_off
                     ? std::string(keeper_is_cut_off) + membership::advice_on_missing_ranks
                     : membership::EntryRefused().what());
  }
  follow_log();
  if (const auto age = follower_.age_of_majority()) {
    core_.command([since = sent_at - *age](Engine& engine) {
      engine.host().tell_health(
          [since](protocol::Health& health) { health.note_keepers_word(since); }, false);
    });
  }
  give_up_commits(report);
  return false;
}

/// They wait until a lost member is retired, which a keeper that hears few ranks is slow to do.
void ViewAgent::Reporter::give_up_commits(const wire::ViewReport& report) {
  if (report.unreachable.empty()) return lost_since_.reset();
  if (!lost_since_) lost_since_ = Clock::now();
  if (Clock::now() - *lost_since_ < time_to_retire) return;
  agent_.fail({.commits = std::exchange(requests_.commits, {})},
              {ErrorCode::peer_lost, fmt::format("rank {} was lost before it had the commit",
                                                 report.unreachable.ranks().front())});
}

Clock::duration ViewAgent::Reporter::count_trouble() {
  // It is called more often than that, unless this process has been paused.
  const Clock::duration longest_step = membership::report_period + 20ms;
  const Clock::time_point now = Clock::now();
  const Clock::duration step = std::min(now - std::exchange(counted_at_, now), longest_step);
  const std::scoped_lock lock(agent_.mutex_);
  return trouble_ = requests_.empty() && agent_.submitted_.empty() ? 0s : trouble_ + step;
}

bool ViewAgent::Reporter::is_out_of_time() {
  return count_trouble() >= agent_.job.peer_timeout + time_for_the_last_call;
}

void ViewAgent::Reporter::note_trouble(const std::string& why) {
  if ((is_out_of_time() || is_last_call_) && !requests_.empty() && !agent_.is_stopped_)
    fail_requests({ErrorCode::no_keeper, why});
}

void ViewAgent::Reporter::take_places() {
  places_ = std::make_shared<const membership::Roster>(follower_.job().places());
  changes_ = follower_.job().changes();
}

void ViewAgent::Reporter::follow_log() {
  if (const auto status = follower_.word().abort_status)
    return core_.command(
        [status](Engine& engine) { engine.views().abort(static_cast<int>(status)); });
  const membership::Job& job = follower_.job();
  pass_on_notice();
  if (job.is_view_spent()) expect_departures();
  if (!places_ || changes_ != job.changes()) take_places();
  if (followed_changes_ != changes_) {
    if (follower_.is_backed()) followed_changes_ = changes_;
    core_.command([places = follower_.places_to_act_on(Clock::now())](Engine& engine) {
      engine.views().follow_log(places);
    });
  }
  const char* const why = why_the_view_is_over(job);
  core_.command([ended = follower_.ended_view(), round = follower_.word().round, why,
                 joiners = follower_.joiners()](Engine& engine) {
    engine.views().follow_joiners(joiners);
    engine.views().end_up_to(ended, why);
    engine.views().follow_round(round);
  });
  settle_commits();
  if (follower_.must_leave()) return begin_to_leave();
  if (requests_.askers.empty()) return;
  may_regroup_ = true;
  if (const membership::ViewStart* const view = follower_.take_new_view()) hand_over(*view);
}

void ViewAgent::Reporter::pass_on_notice() {
  const membership::Job& job = follower_.job();
  if (std::exchange(noticed_length_, job.transcript().length()) == job.transcript().length())
    return agent_.notices.look();
  Notice notice;
  for (const auto& [member, step, deadline] : job.notice()) {
    if (member.is_vacancy()) {
      notice.coming.push_back(member.rank);
    } else if (job.is_in_view(member)) {
      notice.leaving.push_back(member.rank);
      notice.deadline = std::min(notice.deadline, deadline);
    }
  }
  std::ranges::sort(notice.leaving);
  std::ranges::sort(notice.coming);
  agent_.notices.set(job.view().number, std::move(notice), job.may_end_by_departures());
}

/// Those that this process is about to let go may be quicker than the keeper's answer.
void ViewAgent::Reporter::expect_departures() {
  const membership::Job& job = follower_.job();
  const wire::RankSet asked =
      requests_.commits.empty()
          ? wire::RankSet()
          : requests_.commits.front().commit.leaving.value_or(wire::RankSet());
  std::vector<std::uint64_t> lives;
  for (const wire::Member& member : job.view().places) {
    if (job.has_dismissed(member.life) ||
        (asked.contains(member.rank) && job.plan().find(member.rank) != nullptr))
      lives.push_back(member.life);
  }
  core_.command(
      [lives = std::move(lives)](Engine& engine) { engine.views().expect_departures(lives); });
}

/// It ends its sessions before the log retires it. So the keeper witnesses the departure, which
/// then takes no majority, and no successor waits for a lease.
void ViewAgent::Reporter::begin_to_leave() {
  if (agent_.has_left_as_planned_.exchange(true)) return;
  owes_a_farewell_ = true;
  core_.command([](Engine& engine) { engine.sessions().be_replaced(/*is_planned=*/true); });
}

void ViewAgent::Reporter::say_that_it_has_left() try {
  using membership::request::Ends;
  call_keeper(Ends{Ends::Kind::withdrawn, {agent_.self}});
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): it then goes as if it had crashed.
}

void ViewAgent::Reporter::settle_commits() {
  for (auto next = requests_.commits.begin(); next != requests_.commits.end();) {
    const Follower::Fate fate = follower_.fate_of(next->commit);
    if (fate == Follower::Fate::open) {
      ++next;
      continue;
    }
    Requests settled;
    PendingCommit& pending = settled.commits.emplace_back(std::move(*next));
    next = requests_.commits.erase(next);
    if (fate != Follower::Fate::entered) {
      const Error error = refusal_of(pending.commit, fate);
      agent_.fail(std::move(settled), error);
    } else if (pending.callback) {
      agent_.complete(std::move(pending.callback), {.ready_at = Clock::now()});
    }
  }
}

void ViewAgent::Reporter::hand_over(const membership::ViewStart& start) {
  core_.command([number = start.number, places = start.places](Engine& engine) {
    engine.views().enter(number, places);
  });
  const View view(std::make_shared<ViewState>(core_.shared_from_this(), start));
  for (auto& asker : std::exchange(requests_.askers, {})) {
    --agent_.askers_;
    if (asker) agent_.complete(std::move(asker), {{}, view});
  }
  may_regroup_ = is_view_over_ = false;
}

void ViewAgent::Reporter::fail_requests(const Error& error) {
  may_regroup_ = false;
  trouble_ = {};
  agent_.fail(std::exchange(requests_, {}), error);
}

}  // namespace landfall::detail
