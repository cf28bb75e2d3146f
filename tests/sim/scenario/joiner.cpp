#include "tests/sim/scenario/joiner.hpp"

#include <cerrno>

#include "bootstrap/join/joiner.hpp"

namespace landfall::sim {

wire::Greeting fence_from(const wire::Member& sender, Rank target, Rank job_size) {
  return {.sender = sender,
          .target_rank = target,
          .job_size = job_size,
          .purpose = wire::Purpose::fence};
}

Joiner::Joiner(Stage& stage, Station& station, const wire::Member& claimant,
               const std::vector<wire::Member>& roster, const wire::Secret& secret, Hooks hooks)
    : stage_(stage),
      station_(station),
      self_(claimant),
      old_(roster[claimant.rank]),
      roster_(roster),
      secret_(secret),
      hooks_(std::move(hooks)),
      answerer_(stage.network, station, self_, stage.history.size, secret) {
  stage_.world.after(0s, [this] { tick(); });
  stage_.world.after(join_timeout, [this] { finish(false); });
}

void Joiner::begin() {
  known_ = roster_;
  known_[self_.rank] = old_;
  const auto is_here = [this](const auto& address) { return address == self_.endpoint.address; };
  roll_.emplace(self_, known_, is_here, stage_.world.now());
  if (life_ != nullptr) begin_fencing();
}

void Joiner::begin_fencing() {
  if (life_ == nullptr) life_ = &hooks_.take_generation();
  self_ = roster_[self_.rank];
  answerer_.speak_for(self_);
  roll_->begin_fencing(self_.generation, stage_.world.now());
}

void Joiner::hang_up() {
  for (const Call& call : std::exchange(calls_, {})) call.caller->hang_up();
}

void Joiner::tick() {
  if (has_finished_) return;
  if (!roll_) begin();
  take_turn();
  stage_.world.after(50ms, [this] { tick(); });
}

void Joiner::take_turn() {
  if (has_finished_ || !roll_) return;
  const Time now = stage_.world.now();
  calls_.remove_if([&](const Call& call) {
    const bool has_ended = !call.caller->is_waiting() || now >= call.deadline;
    if (has_ended) take(call);
    return has_ended;
  });
  for (const wire::Member& member : roster_) roll_->learn(member);
  const bool is_complete = roll_->missing().empty();
  if (is_complete || roll_->finds_no_job()) {
    hang_up();
    // The real one searches for the job again.
    if (!roll_->is_accepted() || roll_->finds_no_job()) return roll_.reset();
    if (life_ != nullptr) return finish(true);
    begin_fencing();
    return stage_.world.after(0s, [this] { take_turn(); });
  }
  for (const wire::Member& member : roll_->next_calls(now)) {
    const auto note_answer = [this](const wire::Greeting& answer) {
      // Not at once, since the call is in the middle of its turn.
      stage_.world.after(0s, [this] { take_turn(); });
      if (answer.verdict != wire::Verdict::accepted || life_ == nullptr) return;
      const Life& survivor = stage_.history.life_of(answer.sender.rank, answer.sender.generation);
      stage_.history.fences.push_back({life_, &survivor, stage_.moment()});
    };
    Caller& caller = callers_.emplace_back(stage_.network, station_, member.endpoint,
                                           fence_from(self_, member.rank, stage_.history.size),
                                           secret_, note_answer);
    calls_.push_back({member, &caller, now + bootstrap::call_timeout});
  }
}

void Joiner::take(const Call& call) {
  bootstrap::Outcome outcome{bootstrap::Result::silent};
  if (const auto& answer = call.caller->answer()) {
    outcome = {.result = bootstrap::Result::answered, .message = *answer};
  } else if (call.caller->error() == ECONNREFUSED) {
    outcome = bootstrap::failed_dial(call.called.endpoint, ECONNREFUSED);
  }
  call.caller->hang_up();
  roll_->take(call.called, outcome, false, stage_.world.now());
}

void Joiner::finish(bool has_joined) {
  if (std::exchange(has_finished_, true)) return;
  hang_up();
  answerer_.stop();
  // The limit on sockets is the running process's. These calls are not paced as the real ones are.
  station_.peak_sockets = station_.open_sockets;
  hooks_.on_end(has_joined);
}

}  // namespace landfall::sim
