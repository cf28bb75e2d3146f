#include <fmt/format.h>
#include <csignal>

#include "launch/link/agents.hpp"
#include "launch/process/signal_queue.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr auto time_to_exit = 10s;

}  // namespace

/// The command may have work to do after its agent, such as fetching results. But if the agent has
/// left that carrier, the command may have lost its connection, and have failed or hang. Only the
/// agent's goodbye then shows that it has not.
std::pair<bool, bool> Agents::look_at_the_end(Place place, int& status, Printer& errors) {
  Seat& seat = seats_[place];
  const bool is_heard = seat.link.is_open() && seat.silence < time_to_call_again;
  if (!is_present(place) || (seat.link.is_open() && !is_heard)) {
    is_any_lost_ = is_any_lost_ || seat.has_link;
    return {false, false};
  }
  if (!seat.start) return {is_heard, false};
  const bool has_carried = seat.link.carrier() == seat.start->carrier();
  const std::optional<Exit> exit = seat.start->process().wait_for({});
  if (exit) read_start(place);
  const bool has_lasted = seat.start->has_brought_a_goodbye();
  if (!exit) return {true, (has_carried || has_lasted) && status == 0};
  seat.start.reset();
  if (status == 0 && !exit->ok() && (exit->signal == 0 || has_lasted) &&
      exit->code != no_connection) {
    status = exit->code;
    errors.say(fmt::format("the ranks on {} finished, but the command that started them {}",
                           setup().logins[place], exit->describe()));
  }
  return {is_heard, false};
}

int Agents::conclude(int status, Printer& errors) {
  SignalQueue signals({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM});
  std::unique_lock lock(mutex_);
  status_ = status;
  send_to_all({.kind = Kind::over, .number = static_cast<std::uint64_t>(status)});
  bool is_late = false;
  for (const Clock::time_point end = Clock::now() + time_to_exit;;) {
    bool is_any_left = false;
    bool must_wait = false;
    for (Place place = 0; place < seats_.size(); ++place) {
      const auto [is_left, is_needed] = look_at_the_end(place, status, errors);
      is_any_left = is_any_left || is_left;
      must_wait = must_wait || is_needed;
    }
    // It has the last output to write, but waits minutes for a node that is lost.
    if (step_ && !step_->wait_for({})) {
      is_any_left = true;
      must_wait = !is_any_lost_;
    }
    if (!is_any_left || (Clock::now() >= end && !must_wait)) return status;
    if (Clock::now() >= end && !std::exchange(is_late, true))
      errors.say("every rank has finished; waiting for the command that started them to exit");
    lock.unlock();
    for (const int number : signals.take(Clock::now() + 10ms)) {
      if (number != SIGCHLD && !step_ && plan_.term == 0)
        return status == 0 ? 128 + number : status;
    }
    lock.lock();
  }
}

}  // namespace landfall::launch
