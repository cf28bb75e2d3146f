// The part of `Agents` that starts them, until one comes or its time is up.
#include <algorithm>

#include "launch/link/agents.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr auto longest_hiccup = 5s;
/// All agents may be unknown at once, and each ssh takes a few megabytes.
constexpr std::ptrdiff_t most_trials = 32;

/// Starts that have failed together, as behind a jump host, must not all come again together.
Clock::duration pause_between_tries(Place place, Clock::duration tried_for) {
  return std::clamp<Clock::duration>(tried_for / 4, 1500ms, 4s) + place % 16 * 60ms;
}

}  // namespace

void Agents::summon(Place place, Tries tries) {
  Seat& seat = seats_[place];
  // Nothing suggests that a host would come back which has never been there.
  seat.tries =
      std::max(seat.tries, tries == Tries::reboot && !seat.has_served ? Tries::once : tries);
  seat.is_summoned = standing_of(place) == Standing::unknown;
  if (seat.has_link) return;
  const Place family = plan_.fan_out == 0 ? 0 : place / plan_.fan_out;
  if (starts_agent_in(place) && family > 0 && tries == Tries::founding && seat.attempt == 0 &&
      seats_[family - 1].has_link) {
    seat.parent = family - 1;
    send(family - 1, {Kind::start_agent, place, ++seat.attempt});
  } else if (starts_agent_in(place)) {
    start_from_here(place);
  }
  open_link(place);
}

std::unique_ptr<RemoteStart> Agents::next_start(Place place, bool is_on_trial) {
  AgentSetup own = setup();
  own.place = place;
  own.attempt = seats_[place].attempt + 1;
  const auto doom = dooms_.find(place);
  if (doom != dooms_.end() && Calendar::now() < doom->second.until)
    own.doomed_boot = doom->second.boot;
  own.is_on_trial = is_on_trial;
  own.is_direct = true;
  return std::make_unique<RemoteStart>(own, poller_, place, plan_.registry);
}

void Agents::start_from_here(Place place) {
  seats_[place].start = next_start(place, /*is_on_trial=*/false);
  ++seats_[place].attempt;
}

void Agents::try_from_here(Place place) try {
  seats_[place].parent.reset();
  if (!status_) start_from_here(place);
} catch (const std::system_error& error) {
  // After a start that has failed, there is a deadline to wait for.
  if (!seats_[place].start) give_up(place, {no_connection}, error.what());
}

void Agents::read_start(Place place) {
  Seat& seat = seats_[place];
  if (!seat.start) return;
  const std::shared_ptr<Carrier> carrier = seat.start->carrier();
  const auto on_message = [&](const Message& message) {
    // One that was held up may come after the agent has called instead.
    if (message.kind != Kind::hello) return take(place, carrier, message);
    if (!is_present(place)) take_hello(carrier, message);
  };
  const auto on_error = [&](std::string_view line) {
    const bool is_new = is_present(place) || seat.complaints.emplace(line).second;
    if (is_new || !seat.next_try) handlers_.on_text(place, 1, line);
  };
  note_heard(
      place, carrier,
      seat.start->work({on_message, std::bind_front(handlers_.on_text, place, 0), on_error}));
}

/// With its hello, the trial becomes the place's start.
void Agents::read_trial(Place place) {
  if (!seats_[place].trial) return;
  const std::shared_ptr<Carrier> carrier = seats_[place].trial->carrier();
  const auto on_message = [&](const Message& message) {
    if (message.kind != Kind::hello) return take(place, carrier, message);
    if (!status_) take_hello(carrier, message);
  };
  note_heard(place, carrier, seats_[place].trial->work({on_message}));
}

/// Any other code than ssh's own is the host's answer, which only a boot under way would change.
bool Agents::may_repeat(const Seat& seat, const Exit& exit) const {
  if (seat.tries == Tries::once || seat.tries == Tries::reboot) return seat.tries == Tries::reboot;
  const bool are_others_coming = last_came_at_ && Clock::now() < *last_came_at_ + longest_hiccup;
  return exit.code == no_connection &&
         (seat.silence <= longest_hiccup || (seat.tries == Tries::founding && are_others_coming));
}

void Agents::look_at_start(Place place) {
  Seat& seat = seats_[place];
  if (seat.parent && standing_of(*seat.parent) == Standing::gone) return try_from_here(place);
  std::optional<Exit> exit = step_ ? step_->wait_for({}) : std::nullopt;
  if (seat.start) exit = seat.start->process().wait_for({});
  if (exit) read_start(place);
  if (is_present(place)) return;
  // srun may wait for its nodes, and a wrapper have long work to do on all hosts.
  const bool may_take_long = (step_ || (setup().has_wrapper() && !seat.next_try)) && !last_came_at_;
  if ((may_take_long && !exit) || (seat.parent && is_awaited(*seat.parent))) seat.silence = {};
  const bool is_late = seat.silence > time_to_come_;
  if (!exit) {
    if (is_late)
      give_up(place, {no_connection}, seat.attempt > 0 ? "its start hangs" : "it has not called");
    return;
  }
  if (is_late || !seat.start || (!seat.is_pausing && !may_repeat(seat, *exit))) {
    return give_up(place, exit->ok() ? Exit{no_connection} : *exit,
                   (step_ ? "srun " : "the command that was to start it ") + exit->describe());
  }
  if (!std::exchange(seat.is_pausing, true))
    seat.next_try = Clock::now() + pause_between_tries(place, seat.silence);
  if (Clock::now() < seat.next_try) return;
  seat.is_pausing = false;
  try_from_here(place);
}

/// Only a new agent can tell whether one that does not call is still there, as after a reboot.
void Agents::look_at_trial(Place place) {
  Seat& seat = seats_[place];
  if (seat.trial && (is_heard(place) || seat.trial->process().wait_for({}))) {
    read_trial(place);
    seat.trial.reset();
    seat.next_try = Clock::now() + pause_between_tries(place, seat.closed_for);
  }
  const bool is_own = plan_.term > 0 && place == setup().place;
  if (seat.trial || seat.closed_for <= time_to_call_again || Clock::now() < seat.next_try ||
      seat.is_going || is_own || !starts_agent_in(place) ||
      !(seat.is_summoned || handlers_.is_needed(place)))
    return;
  seat.next_try = Clock::now() + pause_between_tries(place, seat.closed_for);
  if (std::ranges::count_if(seats_, [](const Seat& each) { return each.trial != nullptr; }) >=
      most_trials)
    return;
  seat.is_summoned = false;
  try {
    seat.trial = next_start(place, /*is_on_trial=*/true);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it is tried again.
  }
}

}  // namespace landfall::launch
