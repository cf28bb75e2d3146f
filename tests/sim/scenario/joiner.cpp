#include "tests/sim/scenario/joiner.hpp"

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

/// A call that was reset must be made again. Otherwise a rank that can reach the replacement would
/// go on renewing its lease on an old process that still runs.
constexpr Duration call_again_after = 250ms;

}  // namespace

wire::Greeting fence_from(const wire::Member& sender, Rank target, Rank job_size) {
  return {.sender = sender,
          .target_rank = target,
          .job_size = job_size,
          .purpose = wire::Purpose::fence};
}

Joiner::Joiner(Stage& stage, const Life& life, Station& station,
               const std::vector<wire::Member>& roster, const wire::Secret& secret,
               Function<void()> on_joined)
    : stage_(stage),
      life_(life),
      station_(station),
      roster_(roster),
      secret_(secret),
      on_joined_(std::move(on_joined)),
      answerer_(stage.network, station, roster[life.rank], stage.history.size, secret),
      targets_(roster.size()) {
  call_again();
  wait_out_the_lease();
}

void Joiner::call_again() {
  if (has_finished_) return;
  for (const wire::Member& member : roster_) {
    Target& target = targets_[member.rank];
    if (has_acknowledged(member.rank)) continue;
    if (target.call != nullptr) {
      if (target.call->is_waiting() && target.generation == member.generation) continue;
      target.call->hang_up();
    }
    Caller& call = calls_.emplace_back(
        stage_.network, station_, member.endpoint,
        fence_from(roster_[life_.rank], member.rank, stage_.history.size), secret_,
        [this, rank = member.rank](const wire::Greeting& answer) { handle_answer(rank, answer); });
    target = {.call = &call, .generation = member.generation};
  }
  stage_.world.after(call_again_after, [this] { call_again(); });
}

void Joiner::handle_answer(Rank rank, const wire::Greeting& answer) {
  // Not at once, since the call is in the middle of its turn.
  stage_.world.after(0s, [this, call = targets_[rank].call] {
    call->hang_up();
    const auto is_done = [&](const wire::Member& member) { return has_acknowledged(member.rank); };
    if (std::ranges::all_of(roster_, is_done)) finish();
  });
  if (answer.verdict != wire::Verdict::accepted) return;
  const Life& survivor = stage_.history.life_of(rank, answer.sender.generation);
  stage_.history.fences.push_back({&life_, &survivor, stage_.moment()});
  targets_[rank].generation = survivor.generation;
  targets_[rank].has_acknowledged = true;
  wait_out_the_lease();
}

bool Joiner::has_acknowledged(Rank rank) const {
  const Target& target = targets_[rank];
  return rank == life_.rank ||
         (target.has_acknowledged && target.generation == roster_[rank].generation);
}

void Joiner::wait_out_the_lease() {
  deadline_ = stage_.world.now() + lease;
  stage_.world.at(deadline_, [this, deadline = deadline_] {
    if (deadline == deadline_) finish();
  });
}

void Joiner::finish() {
  if (std::exchange(has_finished_, true)) return;
  for (Caller& call : calls_) call.hang_up();
  answerer_.stop();
  // The limit on sockets is the running process's. These calls are not paced as the real ones are.
  station_.peak_sockets = station_.open_sockets;
  on_joined_();
}

}  // namespace landfall::sim
