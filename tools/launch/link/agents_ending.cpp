// The part of `Agents` that ends the job, and hears the commands that have started the agents.
#include <fmt/format.h>
#include <csignal>

#include "launch/link/agents.hpp"
#include "launch/process/signal_queue.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr std::size_t most_repeats_at_once = 256;

}  // namespace

struct Agents::Conclusion {
  int status;
  const std::set<Place>& with_results;
  Printer& errors;
  Clock::time_point late_at = Clock::now() + time_to_exit;
  Clock::time_point remark_at = late_at;
  std::set<Place> ended_early{};
  std::set<Place> settled{};
  std::set<Place> repeating{};

  void judge(const Exit& exit, const std::string& command) {
    if (status != 0 || exit.ok()) return;
    status = exit.code;
    errors.say(fmt::format("{} {}", command, exit.describe()));
  }

  void settle(Place place, const std::string& login, const Exit& exit) {
    settled.insert(place);
    repeating.erase(place);
    if (exit.code == no_connection && !with_results.contains(place)) return;
    judge(exit, fmt::format("the ranks on {} finished, but the command that started them", login));
  }
};

bool Agents::is_left(Place place) {
  Seat& seat = seats_[place];
  const bool is_silent = seat.link.is_open() && seat.silence >= time_to_call_again;
  if (!is_present(place) || is_silent) {
    is_any_lost_ = is_any_lost_ || seat.has_link;
    return false;
  }
  if (!seat.start) return seat.link.is_open();
  if (!seat.start->process().wait_for({})) return true;
  read_start(place);
  return seat.link.is_open();
}

/// A wrapper may have work to do after its agent, such as fetching results. Its exit speaks for
/// that work only if its connection has lasted until the job's end. Then no silence is held against
/// it.
bool Agents::awaits_wrapper(Place place, Conclusion& end) {
  Seat& seat = seats_[place];
  if (!setup().has_wrapper() || seat.attempt == 0 || end.settled.contains(place)) return false;
  const std::string& login = setup().logins.at(place);
  if (login.empty()) return false;
  std::optional<Exit> exit = seat.commands_exit;
  if (seat.start) {
    exit = seat.start->process().wait_for({});
    if (exit) read_start(place);
    const bool has_carried =
        seat.link.carrier() == seat.start->carrier() && seat.link.is_all_confirmed();
    const bool has_lasted =
        end.repeating.contains(place) ||
        (!end.ended_early.contains(place) && (has_carried || seat.start->has_brought_a_goodbye()));
    if (!exit && has_lasted) return true;
    if (!exit && Clock::now() < end.late_at) return end.with_results.contains(place);
    if (!has_lasted) exit.reset();
    seat.start.reset();
  }
  if (exit) {
    end.settle(place, login, *exit);
    return false;
  }
  if (is_present(place) && seat.parent && silence_of(*seat.parent) < time_to_exit) return true;
  if (!end.with_results.contains(place)) return false;
  if (end.repeating.size() < most_repeats_at_once) repeat_wrapper(place, end);
  return true;
}

void Agents::repeat_wrapper(Place place, Conclusion& end) {
  AgentSetup idle = setup();
  idle.errand = AgentSetup::Errand::none;
  idle.place = place;
  const std::string& login = setup().logins[place];
  try {
    seats_[place].start = std::make_unique<RemoteStart>(idle, poller_, place, plan_.registry);
    end.repeating.insert(place);
    end.remark_at = Clock::now() + time_to_exit;
  } catch (const std::system_error& error) {
    end.errors.say(error.what());
    end.settle(place, login, {cannot_start});
  }
}

int Agents::conclude(int status, const std::set<Place>& with_results, Printer& errors) {
  SignalQueue signals({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM});
  std::unique_lock lock(mutex_);
  Conclusion end{status, with_results, errors};
  for (Place place = 0; place < seats_.size(); ++place) {
    const std::unique_ptr<RemoteStart>& start = seats_[place].start;
    if (start && start->process().wait_for({})) end.ended_early.insert(place);
  }
  status_ = status;
  send_to_all({.kind = Kind::over, .number = static_cast<std::uint64_t>(status)});
  for (bool has_said_so = false;;) {
    bool is_any_left = false;
    bool must_wait = false;
    for (Place place = 0; place < seats_.size(); ++place) {
      is_any_left |= is_left(place);
      // One wrapper's failure does not cut off the others' work.
      must_wait |= status == 0 && awaits_wrapper(place, end);
    }
    if (const std::optional<Exit> exit = step_ ? step_->wait_for({}) : Exit{}) {
      // Its code tells of lost tasks and nodes, which the job may have made up for.
      if (exit->signal != 0) end.judge(*exit, "the ranks finished, but srun");
    } else {
      is_any_left = true;
      must_wait = !is_any_lost_;  // It waits minutes for a node that is lost.
    }
    if (!must_wait && (!is_any_left || Clock::now() >= end.late_at)) return end.status;
    if (Clock::now() >= end.remark_at && !std::exchange(has_said_so, true))
      errors.say("every rank has finished; waiting for the command that started them to exit");
    lock.unlock();
    for (const int number : signals.take(Clock::now() + 10ms)) {
      if (number != SIGCHLD && !step_ && plan_.term == 0)
        return end.status == 0 ? 128 + number : end.status;
    }
    lock.lock();
  }
}

}  // namespace landfall::launch
