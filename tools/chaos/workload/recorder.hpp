#pragma once

#include <atomic>
#include <string_view>

#include "chaos/record/history.hpp"
#include "chaos/record/log.hpp"
#include "chaos/workload/growth_watch.hpp"
#include "chaos/workload/sleep_meter.hpp"
#include "chaos/workload/starvation_watch.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::chaos {

/// Writes one process's history. It is the node's ready queue, so it can timestamp each completion.
/// `worker` must run jobs one at a time and in order, and only those jobs may call the other
/// methods. It adds `other_tasks` to the backlog that it reports, to imitate a busy scheduler.
class Recorder final : public ReadyQueue {
 public:
  /// The backlog that it reports is the true one plus `other_tasks`, as a busy scheduler's would
  /// be.
  Recorder(const IncarnationFiles& files, ReadyQueue& worker, std::size_t other_tasks);

  void push(Batch batch) noexcept override;
  [[nodiscard]] std::size_t backlog() const noexcept override { return backlog_; }

  /// Call it first in a job that is queued again whenever it has run, last at `queued_us`.
  void begin_turn(Micros queued_us);
  GrowthWatch& growth_watch() { return growth_watch_; }

  /// Call it before the post. The entry stays where it is.
  Operation& begin(Operation operation);
  /// Call it last in the operation's callback.
  void finish(Operation& operation, const Completion& completion);
  /// For a `send_copy` that returned an error.
  void refuse(Operation& operation);

  /// Records a peer event.
  void note_event(Happening kind, Rank peer, std::uint32_t generation, std::string_view cause);
  /// Records a step of this process, such as joining or closing.
  void note_step(Happening kind, std::uint32_t generation = 0, Micros at_us = now_us());
  void sample(Sample sample);

  /// Operations that should complete by themselves, and have not.
  [[nodiscard]] std::uint64_t awaited() const { return awaited_; }
  [[nodiscard]] std::uint64_t most_awaited() const { return most_awaited_; }

 private:
  /// Notes that the worker is at work, and returns the time.
  Micros extend_turn();
  void open_turn(const Turn& next);

  ReadyQueue& worker_;
  std::atomic<std::size_t> backlog_;
  Log<Note> notes_;
  Log<Operation> operations_;
  Log<Sample> samples_;
  GrowthWatch growth_watch_;
  StarvationWatch starvation_watch_;
  SleepMeter sleep_meter_;
  Log<Turn> turns_;
  Turn* turn_ = nullptr;
  Micros batch_us_ = 0;
  std::uint32_t order_ = 0;
  std::uint64_t awaited_ = 0;
  std::uint64_t most_awaited_ = 0;
  Micros last_error_shown_us_ = 0;
};

}  // namespace landfall::chaos
