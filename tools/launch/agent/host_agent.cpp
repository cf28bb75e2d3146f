#include "launch/agent/host_agent.hpp"

#include "bootstrap/secret.hpp"
#include "launch/output/output_folder.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto tick = 250ms;
constexpr auto time_to_copy_the_status = 5s;
/// Slurm signals a task's processes in any order, so a rank may have failed because the job is
/// being ended. A restart waits so long, and so does the batch script's own SIGTERM.
constexpr auto time_for_slurms_signal = 500ms;

}  // namespace

Agent::Agent(AgentSetup setup, std::shared_ptr<Carrier> carrier)
    : signals_(signals_of_a_job(setup.is_task)),
      setup_(std::move(setup)),
      hello_{.life = bootstrap::random_value<std::uint64_t>() | 1,
             .launch = setup_.launch,
             .hosts = setup_.hash_of_layout(),
             .place = setup_.place,
             .attempt = setup_.attempt} {
  poller_.add(signals_.signal());
  if (setup_.is_lasting())
    succession_.emplace(setup_, hello_.life, rpc_, poller_, ranks_.registry());
  if (carrier) greet(std::move(carrier));
}

int Agent::run() {
  while (!is_done()) {
    Clock::duration nap = succession_ ? succession_->time_to_sleep() : tick;
    if (copy_.is_busy()) nap = 1ms;
    rpc_.wait(Clock::now() + std::min<Clock::duration>(nap, tick), poller_.signal());
    while (!poller_.take().empty()) continue;
    take_signals(0s);
    // It counts only time in which it runs, so that a pause of its whole host ends nothing.
    const auto since = std::min<Clock::duration>(Clock::now() - looked_at_, pulse_period);
    silence_ += since;
    unled_for_ += since;
    looked_at_ = Clock::now();
    if (const std::shared_ptr<Carrier> carrier = link_.carrier()) {
      const auto take_if_present = [&](const Message& message) {
        if (link_.carrier() == carrier) take(message);
      };
      if (carrier->work(take_if_present) > 0) silence_ = {};
    }
    if (succession_ && !status_) attend_to(*succession_, since);
    ranks_.look_after();
    copy_.work(link_);
    if (notice_ends_at_ && (ranks_.is_empty() || Clock::now() >= *notice_ends_at_)) leave(SIGTERM);
    errands_.remove_if(std::bind_front(&Agent::has_ended, this));
    if (link_.owes_a_confirmation() || Clock::now() >= next_pulse_) {
      link_.send_pulse();
      next_pulse_ = Clock::now() + pulse_period;
    }
    if (!status_) keep_in_touch();
  }
  if (status_ && succession_) succession_->note_the_jobs_end();
  if (status_ && supervisor() != nullptr) await_supervisor();
  return status_.value_or(128 + leaves_for_);
}

bool Agent::is_done() const {
  // The status still depends on the wrappers that run here.
  if (status_ == 0 && setup_.has_wrapper() && !errands_.empty() && link_.is_open() &&
      silence_ < time_to_exit)
    return false;
  if (status_ && copy_.is_busy() && Clock::now() < over_at_ + time_to_copy_the_status) return false;
  if (status_) return link_.is_all_confirmed() || !link_.is_open() || silence_ > longest_lull;
  if (leaves_for_ == 0 || !ranks_.is_empty()) return false;
  if (!succession_) return link_.is_all_confirmed() || !is_welcome_;
  if (holds_output()) return false;
  return resigning_for_ > time_to_resign || (!is_supervisors_parent_ && !may_have_a_vote() &&
                                             (link_.is_all_confirmed() || !is_welcome_));
}

bool Agent::holds_output() const {
  return awaits_its_output_ && leaving_for_ < time_to_drain_itself &&
         (ranks_.holds_output() || copy_.is_needed());
}

void Agent::obey(const Message& order) {
  if (order.kind == Kind::over) {
    ranks_.end_all();
    status_ = static_cast<int>(order.number);
    over_at_ = Clock::now();
    if (setup_.attempt > 0) say_goodbye(setup_.is_direct);
  } else if (order.kind == Kind::release) {
    if (!is_leaving_) leave(SIGTERM);
  } else if (order.kind == Kind::dropped) {
    is_dropped_ = true;
  } else if (order.kind == Kind::start_agent) {
    start_agent(order.rank, order.process);
  } else if (order.kind == Kind::record) {
    const bool had_voters = has_voters();
    link_.send(succession_.value().take_record(order));
    const Voters& voters = succession_.value().ledger().voters();
    has_been_a_voter_ |=
        voters.contains(setup_.place) && voters.at(setup_.place).life == hello_.life;
    if (!had_voters && has_voters() && setup_.is_detached() && setup_.attempt == 0)
      mark_as_lasting(setup_, true);
  } else if (order.kind == Kind::copy) {
    copy_.take(order);
  } else {
    if (order.kind == Kind::start && !std::exchange(has_had_a_rank_, true) && succession_ && !mark_)
      mark_ = mark_the_place(setup_, /*ends_the_earlier=*/true);
    const bool is_restart = order.kind == Kind::start && order.process > 1;
    const bool is_sigterm = order.kind == Kind::signal && order.number == SIGTERM;
    if (setup_.is_task && (is_restart || is_sigterm) && !is_leaving_)
      take_signals(time_for_slurms_signal);
    is_sigterm ? pass_on(SIGTERM) : ranks_.obey(order);
  }
}

void Agent::start_agent(std::uint32_t place, std::uint32_t attempt) try {
  AgentSetup setup = setup_;
  setup.place = place;
  setup.attempt = attempt;
  setup.is_direct = false;
  errands_.emplace_back(setup, poller_);
} catch (const std::system_error&) {
  link_.send({Kind::unreached, place, attempt});
}

bool Agent::has_ended(Errand& errand) {
  const std::optional<Exit> exit = errand.start.process().wait_for({});
  const auto pass_on = [&](std::uint32_t stream, std::string_view line) {
    if (status_) link_.send({Kind::said, errand.place, 0, stream, 0, std::string(line)});
  };
  errand.start.work(
      {[](const Message&) {}, std::bind_front(pass_on, 0), std::bind_front(pass_on, 1)});
  const bool has_lasted = errand.start.has_brought_a_goodbye();
  const bool hangs = status_ && !has_lasted && Clock::now() > over_at_ + time_to_exit;
  if (!exit && !hangs) return false;
  link_.send({Kind::unreached, errand.place, errand.attempt, 0, 0,
              exit && has_lasted ? wire::pack(*exit) : ""});
  return true;
}

}  // namespace landfall::launch
