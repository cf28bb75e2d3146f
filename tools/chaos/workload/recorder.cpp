#include "chaos/workload/recorder.hpp"

#include <fmt/format.h>

namespace landfall::chaos {
namespace {

bool is_awaited(const Operation& operation) { return (operation.style & standing) == 0; }

}  // namespace

Recorder::Recorder(const IncarnationFiles& files, ReadyQueue& worker, std::size_t other_tasks)
    : worker_(worker),
      backlog_(other_tasks),
      notes_(files.notes),
      operations_(files.operations),
      samples_(files.samples),
      growth_watch_(files.growths),
      starvation_watch_(files.starvations),
      turns_(files.turns) {}

void Recorder::push(Batch batch) noexcept {
  backlog_ += batch.size();
  Batch stamped(Job::from([this, at_us = now_us(), jobs = batch.size()] {
    batch_us_ = at_us;
    extend_turn();
    backlog_ -= jobs;
  }));
  stamped.append(std::move(batch));
  worker_.push(std::move(stamped));
}

void Recorder::begin_turn(Micros queued_us) {
  const Micros time_us = extend_turn();
  open_turn({queued_us, time_us, time_us, Turn::Kind::begun});
}

void Recorder::open_turn(const Turn& next) {
  if (turn_ == nullptr || turn_->is_late()) {
    turn_ = &turns_.append(next);
  } else {
    *turn_ = next;
  }
}

Micros Recorder::extend_turn() {
  // A worker that sleeps is not behind. It has missed a wake-up, or is blocked in a post. Those are
  // the library's faults, so that time belongs to no turn.
  const Micros time_us = now_us();
  const Micros slept_us = sleep_meter_.step(time_us);
  if (turn_ == nullptr) return time_us;
  if (slept_us > 0) {
    open_turn({turn_->recorded_us, turn_->end_us + slept_us, time_us,
               turn_->is_late() ? Turn::Kind::resumed : Turn::Kind::begun});
  }
  turn_->end_us = time_us;
  return time_us;
}

Operation& Recorder::begin(Operation operation) {
  if (is_awaited(operation)) most_awaited_ = std::max(most_awaited_, ++awaited_);
  operation.posted_us = extend_turn();
  return operations_.append(operation);
}

void Recorder::finish(Operation& operation, const Completion& completion) {
  if (is_awaited(operation)) --awaited_;
  extend_turn();
  operation.ready_us = batch_us_;
  operation.order = ++order_;
  operation.code = completion.error.code;
  operation.delivery = completion.delivery;
  operation.peer = static_cast<std::uint8_t>(std::min(completion.peer, most_ranks));
  if (!completion.ok() && completion.error.message.empty()) operation.flaws |= vague_error;
  std::atomic_signal_fence(std::memory_order_release);
  ++operation.completions;

  const bool planned =
      operation.code == operation.expected || operation.code == operation.tolerated;
  if (!completion.ok() && !planned && batch_us_ > last_error_shown_us_ + 100 * millisecond) {
    last_error_shown_us_ = batch_us_;
    fmt::print(stderr, "{:.6f} {}: {}\n", in_seconds(batch_us_), name_of(operation.code),
               completion.error.message);
  }
}

void Recorder::refuse(Operation& operation) {
  --awaited_;
  operation.kind = Call::refused;
}

void Recorder::note_event(Happening kind, Rank peer, std::uint32_t generation,
                          std::string_view cause) {
  Note note{
      .at_us = batch_us_, .order = ++order_, .peer = peer, .generation = generation, .kind = kind};
  cause.copy(note.cause.data(), note.cause.size() - 1);
  notes_.append(note);
}

void Recorder::note_step(Happening kind, std::uint32_t generation, Micros at_us) {
  notes_.append(
      {.at_us = at_us, .order = ++order_, .peer = no_peer, .generation = generation, .kind = kind});
}

void Recorder::sample(Sample sample) {
  sample.at_us = now_us();
  sample.kind = Sample::Kind::taken;
  samples_.append(sample);
}

}  // namespace landfall::chaos
