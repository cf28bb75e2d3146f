#include "tests/sim/scenario/joiner.hpp"

#include "bootstrap/join/joiner.hpp"

namespace landfall::sim {

Joiner::Joiner(Stage& stage, Station& station, const Life& life, const membership::Job& job,
               const wire::Secret& secret, Hooks hooks)
    : stage_(stage),
      life_(life),
      station_(station),
      secret_(secret),
      hooks_(std::move(hooks)),
      roll_(job, job.roster()[life.rank]),
      answerer_(stage.network, station, secret,
                [this](const wire::Greeting& greeting) { return roll_.answer(greeting); }) {
  stage_.world.after(0s, [this] { tick(); });
  stage_.world.after(join_timeout, [this] { finish(false); });
}

void Joiner::tick() {
  if (has_finished_) return;
  hooks_.update_log();
  take_turn();
  stage_.world.after(20ms, [this] { tick(); });
}

void Joiner::take_turn() {
  if (has_finished_) return;
  const Time now = stage_.world.now();
  roll_.follow_log();
  for (auto call = calls_.begin(); call != calls_.end();) {
    const bool has_ended = update(*call);
    if (has_ended) take(*call);
    call = has_ended ? calls_.erase(call) : std::next(call);
  }
  if (roll_.is_complete()) return finish(roll_.has_found_job());
  for (const wire::Member& member : roll_.next_calls(now)) {
    calls_.push_back({member, roll_.relays_to(member), now, now + bootstrap::attempt_delay});
    dial(calls_.back(), member);
  }
}

/// `first` is the called process, or a relay.
void Joiner::dial(Call& call, const wire::Member& first) {
  const auto note_answer = [this](const wire::Greeting& answer) {
    // Not at once, since the call is in the middle of its turn.
    stage_.world.after(0s, [this] { take_turn(); });
    if (answer.verdict != wire::Verdict::accepted) return;
    const Life& survivor = stage_.history.life_of(answer.sender.rank, answer.sender.generation);
    stage_.history.fences.push_back({&life_, &survivor, stage_.moment()});
  };
  const wire::Letter fence = roll_.fence_for(call.called.rank);
  const bool is_direct = call.callers.empty();
  Caller& caller = callers_.emplace_back(
      stage_.network, station_, first.endpoint,
      is_direct ? fence : wire::Letter{wire::passage_for(fence.greeting, first)}, secret_,
      note_answer);
  if (!is_direct) caller.continue_with(fence);
  call.callers.push_back(&caller);
}

bool Joiner::update(Call& call) {
  const Time now = stage_.world.now();
  const auto is_answered = [](const Caller* caller) { return caller->answer().has_value(); };
  if (std::ranges::any_of(call.callers, is_answered) || now >= call.began + bootstrap::call_timeout)
    return true;
  const bool is_waiting = std::ranges::any_of(call.callers, &Caller::is_waiting);
  if (call.relays.empty()) return !is_waiting;
  const bool is_connected = call.callers.front()->is_connected();
  if (!is_waiting || now >= (is_connected ? call.began + Duration(bootstrap::call_timeout) / 2
                                          : call.next_relay)) {
    dial(call, call.relays.back());
    call.relays.resize(is_connected ? 0 : call.relays.size() - 1);
    call.next_relay = now + bootstrap::attempt_delay;
  }
  return false;
}

void Joiner::take(const Call& call) {
  bootstrap::Outcome outcome{bootstrap::Result::silent};
  for (Caller* const caller : call.callers) {
    if (const auto& answer = caller->answer())
      outcome = {.result = bootstrap::Result::answered, .message = *answer};
    caller->hang_up();
  }
  roll_.take(call.called, outcome, stage_.world.now());
}

void Joiner::finish(bool has_joined) {
  if (std::exchange(has_finished_, true)) return;
  for (const Call& call : std::exchange(calls_, {}))
    std::ranges::for_each(call.callers, &Caller::hang_up);
  answerer_.stop();
  // The limit on sockets is the running process's. These calls are not paced as the real ones are.
  station_.peak_sockets = station_.open_sockets;
  hooks_.on_end(has_joined);
}

}  // namespace landfall::sim
