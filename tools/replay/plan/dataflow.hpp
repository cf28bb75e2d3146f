#pragma once

#include <cstdint>
#include <optional>
#include <queue>
#include <vector>

#include "replay/plan/consumers.hpp"
#include "replay/plan/part.hpp"

namespace landfall::replay {

/// How far a rank works ahead. No setting can deadlock a run.
struct Window {
  static constexpr std::uint32_t unlimited = UINT32_MAX;

  /// For blocks, counted from when their task is admitted. Where the graph, run one task at a time,
  /// holds more than three quarters of this, a rank may hold that plus a quarter of this.
  std::uint64_t memory_bytes = std::uint64_t{2} << 30;
  /// Receives posted and not yet complete. With this and the memory unlimited, every receive is
  /// posted before the run starts.
  std::uint32_t receives = 65'536;
  /// Sends over 64 KiB in flight. The rest wait by priority, except the one needed first.
  std::uint32_t bulk_sends = unlimited;
  /// Sends of any size in flight, well within a node's limit on operations. The rest wait in the
  /// order in which they are needed, and the one needed first always goes.
  std::uint32_t sends = 1 << 18;
};

/// What a call to `Dataflow` asks its driver to do. Calls append, and the driver clears.
struct Actions {
  struct Send {
    BlockIndex block;
    std::uint32_t index;  ///< Into `Part::sends`.
  };

  std::vector<Send> sends{};
  std::vector<BlockIndex> releases{};
  std::vector<BlockIndex> receives{};
  std::uint32_t ready_tasks = 0;

  void clear() {
    sends.clear();
    releases.clear();
    receives.clear();
    ready_tasks = 0;
  }
};

/// One rank's scheduling, with no threads, clocks or messages, so that the runner and the
/// simulation make the same decisions.
///
/// Tasks are admitted in order of position, as far as the window allows. Admission reserves a
/// task's block and posts its receives. Admitted tasks run by priority once their inputs are there.
///
/// Call `start` once, then `take_ready` for each ready task and one `handle_*` for each event.
class Dataflow {
 public:
  /// Blocks that are relayed to this rank may have a pool of their own, and a pool keeps all that
  /// it has ever used. So they get only `relayed_share` of the window's memory, and the others the
  /// rest.
  Dataflow(const Part& part, const Window& window, std::uint64_t relayed_share = 0);

  void start(Actions& actions) { admit(actions); }
  /// The task that `take_ready` would return.
  [[nodiscard]] std::optional<BlockIndex> most_urgent() const {
    return ready_.empty() ? std::nullopt : std::optional(ready_.top().index);
  }
  BlockIndex take_ready();
  /// From now on, ready tasks before `position` run ahead of all others.
  void hurry(Position position);
  void handle_task_done(BlockIndex task, Actions& actions);
  void handle_received(BlockIndex block, Actions& actions);
  void handle_sent(Actions::Send send, Actions& actions);

  [[nodiscard]] std::uint32_t tasks_done() const { return tasks_done_; }
  [[nodiscard]] bool finished() const {
    return tasks_done_ == part_.tasks.size() && sends_open_ == 0;
  }
  [[nodiscard]] std::uint32_t peak_in_flight() const { return peak_in_flight_; }

 private:
  enum class SendState : std::uint8_t { waiting, posted, done };

  /// A queue's top has the highest urgency and, among equals, the lowest index.
  struct Entry {
    std::int64_t urgency;
    std::uint32_t index;
    BlockIndex block;

    bool operator<(const Entry& other) const {
      return urgency != other.urgency ? urgency < other.urgency : index > other.index;
    }
  };

  void admit(Actions& actions);
  bool next_fits();
  /// Of those that are not done, whether or not its task has run. Null if there is none.
  const Actions::Send* send_needed_first();
  [[nodiscard]] bool next_fits_both_shares(std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t relayed_bytes_of(BlockIndex block) const;
  void push_ready(BlockIndex task);
  void satisfy(BlockIndex task, Actions& actions);
  void publish(BlockIndex block, Actions& actions);
  void use(BlockIndex block, Actions& actions);
  [[nodiscard]] bool is_capped(BlockIndex block) const;
  void post_capped_sends(Actions& actions);
  void post_or_hold(Actions::Send send, Actions& actions);
  void post_held_sends(Actions& actions);

  const Part& part_;
  Window window_;
  std::uint64_t relayed_share_;
  std::uint64_t reserved_for_relays_ = 0;
  Consumers consumers_;
  std::vector<std::uint64_t> bytes_before_;  ///< What admitting all earlier tasks reserves.

  std::vector<std::uint32_t> missing_;  ///< Of each task: its absent inputs, and its admission.
  std::vector<std::uint32_t> uses_;     ///< Of each block: what still needs it.
  std::vector<bool> done_;
  std::vector<SendState> send_state_;
  std::priority_queue<Entry> ready_;
  std::vector<Actions::Send> sends_by_need_;  ///< The one that is needed first comes last.
  std::priority_queue<Entry> capped_sends_;
  std::priority_queue<Entry> held_sends_;

  Position hurried_before_ = 0;
  BlockIndex oldest_open_ = 0;
  BlockIndex next_task_ = 0;
  BlockIndex next_incoming_;
  std::uint64_t reserved_bytes_ = 0;
  std::uint32_t tasks_done_ = 0;
  std::uint32_t receives_open_ = 0;
  std::uint32_t sends_open_ = 0;
  std::uint32_t sends_in_flight_ = 0;
  std::uint32_t capped_in_flight_ = 0;
  std::uint32_t peak_in_flight_ = 0;
};

}  // namespace landfall::replay
