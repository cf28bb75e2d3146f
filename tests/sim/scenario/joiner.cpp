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
  calls_.remove_if([&](const Call& call) {
    const bool has_ended = !call.caller->is_waiting() || now >= call.deadline;
    if (has_ended) take(call);
    return has_ended;
  });
  if (roll_.missing().empty()) return finish(roll_.has_found_job());
  for (const wire::Member& member : roll_.next_calls(now)) {
    const auto note_answer = [this](const wire::Greeting& answer) {
      // Not at once, since the call is in the middle of its turn.
      stage_.world.after(0s, [this] { take_turn(); });
      if (answer.verdict != wire::Verdict::accepted) return;
      const Life& survivor = stage_.history.life_of(answer.sender.rank, answer.sender.generation);
      stage_.history.fences.push_back({&life_, &survivor, stage_.moment()});
    };
    Caller& caller = callers_.emplace_back(stage_.network, station_, member.endpoint,
                                           roll_.fence_for(member.rank), secret_, note_answer);
    calls_.push_back({member, &caller, now + bootstrap::call_timeout});
  }
}

void Joiner::take(const Call& call) {
  bootstrap::Outcome outcome{bootstrap::Result::silent};
  if (const auto& answer = call.caller->answer())
    outcome = {.result = bootstrap::Result::answered, .message = *answer};
  call.caller->hang_up();
  roll_.take(call.called, outcome, stage_.world.now());
}

void Joiner::finish(bool has_joined) {
  if (std::exchange(has_finished_, true)) return;
  for (const Call& call : std::exchange(calls_, {})) call.caller->hang_up();
  answerer_.stop();
  // The limit on sockets is the running process's. These calls are not paced as the real ones are.
  station_.peak_sockets = station_.open_sockets;
  hooks_.on_end(has_joined);
}

}  // namespace landfall::sim
