#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>
#include <unordered_map>
#include <variant>
#include <vector>

#include "landfall/block_pool.hpp"
#include "replay/messaging/team.hpp"
#include "replay/plan/dataflow.hpp"
#include "replay/run/combining_mutex.hpp"
#include "replay/run/cuts.hpp"
#include "replay/run/failure.hpp"
#include "replay/run/next_tasks.hpp"
#include "replay/run/relayed_blocks.hpp"
#include "replay/run/scheduler.hpp"
#include "replay/run/task_clock.hpp"
#include "replay/run/trace.hpp"
#include "replay/run/waits.hpp"

namespace landfall::replay {

/// What a rank's tasks and transfers add up to.
struct Tally {
  std::uint64_t digest = 0;
  std::int64_t last_task_ns = 0;
  std::chrono::nanoseconds work{};
  std::chrono::nanoseconds task_cpu{};
  std::chrono::nanoseconds task_wall{};
  std::uint32_t peak_in_flight = 0;
  Waits record_waits{};
  Waits callback_waits{};
  Waits urgent_waits{};
};

/// What a run that saves or restores checkpoints adds to its part.
struct Resumption {
  Position start = 0;  ///< The cut that it starts from.
  /// The blocks of the part's first tasks, which ran before that cut.
  std::vector<Pinned> given{};
  std::uint64_t digest = 0;  ///< This rank's share of the tasks before that cut.
  Position cut_spacing = 0;  ///< 0: there are no cuts.
  bool warms_memory = true;
};

/// Drives one part's `Dataflow` with real workers, memory and messages. No progress thread takes
/// its lock, and a worker does so about once for each task. See journal/ready-queues.md.
///
/// Call `post_receives`, then `start`, then wait for `finished` or a failure. Before destroying
/// it, see that the messenger has nothing pending and the scheduler is idle.
class Runner final : private TaskSource {
 public:
  Runner(const Part& part, const Window& window, Messenger& messenger, Scheduler& scheduler,
         Failure& failure, Resumption resumption);

  Runner(const Runner&) = delete;
  ~Runner();

  void record_spans() { spans_.resize(part_.blocks.size()); }
  void post_receives(const JobClock& clock);
  void start() { scheduler_.add_tasks(*this, first_ready_tasks_); }

  [[nodiscard]] bool finished();
  [[nodiscard]] std::uint32_t tasks_done();
  [[nodiscard]] bool awaits_store() const { return relays_ && !relays_->is_idle(); }

  /// Calls `use(cuts)` under the lock.
  auto with_cuts(const auto& use) {
    const Turn turn(*this);
    return use(cuts_.value());
  }
  /// Has the tasks before the cut run first.
  void hurry_to(Position cut);
  /// Frees what was kept only for the cuts up to this one.
  void pass_cut(Position cut);
  /// Of a block that is in use, or that a cut keeps.
  [[nodiscard]] std::span<const std::byte> bytes_of(BlockIndex block) const;

  /// Keeps the same bytes for a checkpoint, even after this runner. Empty if they are the store's.
  [[nodiscard]] Pinned pin(BlockIndex block);

  // Once finished:
  [[nodiscard]] Tally tally();
  [[nodiscard]] const std::vector<Span>& spans() const { return spans_; }

 private:
  struct Lent {
    std::shared_ptr<BlockPool> pool;
    Block memory{};
  };

  struct TaskDone {
    BlockIndex task;
    std::uint64_t digest = 0;
    std::int64_t due_ns = 0;
    std::chrono::nanoseconds work{};
    std::chrono::nanoseconds cpu{};
    std::chrono::nanoseconds wall{};
  };
  struct Received {
    BlockIndex block;
    bool is_timed;
    std::int64_t wait_ns;
    std::int64_t callback_wait_ns;
  };
  using Event = std::variant<TaskDone, Received, Actions::Send>;

  /// Holds the lock.
  class Turn {
   public:
    explicit Turn(Runner& runner) : runner_(runner) { runner_.mutex_.lock(); }
    Turn(const Turn&) = delete;
    ~Turn() { runner_.end_turn(Scheduler::Caller::is_busy); }

   private:
    Runner& runner_;
  };

  void run_most_urgent(unsigned worker) override;
  BlockIndex take_task();
  BlockIndex choose_task();
  void run_task(BlockIndex task, unsigned worker);
  void restore_block(BlockIndex task);
  void publish_if_relayed(BlockIndex task);
  std::uint64_t read_inputs(BlockIndex task, TaskClock& task_clock);
  void handle_received(BlockIndex block, const Completion& done);
  void handle_sent(Actions::Send send, const Completion& done);

  /// Reports it together with the events of the other callbacks in this batch.
  void gather(const Event& event);
  /// Applies them under the lock, or leaves that to its holder.
  void report(std::span<const Event> events);
  void apply(const TaskDone& done);
  void apply(const Received& received);
  void apply(Actions::Send sent);
  /// Applies the events that others have left, lets go of the lock, and then posts.
  void end_turn(Scheduler::Caller caller);
  void prepare_actions();
  void unless_out_of_memory(const auto& step);
  void post(Scheduler::Caller caller);
  void post_send(Actions::Send send);
  void post_receive(BlockIndex incoming);
  void allocate(BlockIndex block);
  void release(BlockIndex block);
  [[nodiscard]] bool is_relayed(BlockIndex block) const {
    return relays_ && part_.blocks[block].is_relayed != 0;
  }
  /// Whether its memory is the store's, and not the pool's. A block from another part on this rank
  /// is copied, since a pin would keep that part's sends from ending.
  [[nodiscard]] bool is_pinned(BlockIndex block) const {
    return is_relayed(block) && part_.is_incoming(block) &&
           part_.blocks[block].source != part_.rank;
  }
  void fail(const Error& error);

  const Part& part_;
  Messenger& messenger_;
  Scheduler& scheduler_;
  Failure& failure_;
  Resumption resumption_;
  std::uint64_t relayed_share_;
  std::optional<RelayedBlocks> relays_;
  JobClock clock_;
  std::uint32_t first_ready_tasks_ = 0;

  NextTasks next_tasks_;
  CombiningMutex mutex_;
  bool has_alerted_ = false;
  Dataflow dataflow_;
  std::optional<Cuts> cuts_;
  Tally tally_;
  /// Workers use it under `mutex_`, so that they seldom sleep on the pool's own lock.
  std::shared_ptr<BlockPool> pool_;
  /// Where each block that has been pinned goes once the run has done with it.
  std::unordered_map<BlockIndex, std::shared_ptr<Lent>> lent_;

  // Each entry is handed from thread to thread by the dataflow, and needs no lock.
  std::vector<Block> memory_;
  std::vector<Pinned> pins_;  ///< Empty unless some block is relayed.
  std::vector<std::atomic<bool>> checked_;
  std::vector<Span> spans_;
};

}  // namespace landfall::replay
