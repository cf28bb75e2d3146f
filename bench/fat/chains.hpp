#pragma once

#include <atomic>
#include <cstring>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "bench/fat/layout.hpp"
#include "bench/fat/outgoing.hpp"
#include "bench/harness/session.hpp"
#include "replay/run/task_clock.hpp"

namespace landfall::bench::fat {

/// The first bytes of every block. The rest is a pattern that depends on the slot and its round.
struct Label {
  static Label of(std::span<const std::byte> block) {
    Label label;
    std::memcpy(&label, block.data(), sizeof label);
    return label;
  }
  void put_on(std::span<std::byte> block) const { std::memcpy(block.data(), this, sizeof *this); }

  std::uint64_t slot = 0;
  std::uint64_t round = 0;
  std::int64_t sent_ns = 0;    ///< On the job's clock, as is the next.
  std::int64_t echoed_ns = 0;  ///< When it entered the neighbour's ready queue. A floor leaves 0.
};

/// Takes rank 0's blocks to the neighbours and brings the echoes back. Any worker may call it.
class Courier {
 public:
  virtual ~Courier() = default;

  /// The slot's buffer is free for the echo of its present round.
  virtual void expect(SlotIndex /*slot*/) {}
  /// Once the echo is in the slot's buffer, a job must call `Chains::arrived`.
  virtual void send(SlotIndex slot, Outgoing block) = 0;
  virtual void between_tasks() {}
};

/// The tasks of rank 0. Each checks every byte of its inputs and writes its outputs, as part of its
/// work, and runs in the callback of its last input.
class Chains {
 public:
  /// What the tasks that ended within the measured time have done.
  struct alignas(64) Tally {
    std::uint64_t blocks = 0;
    std::uint64_t bytes = 0;
    std::chrono::nanoseconds work{};
    std::vector<double> waits_us;  ///< Of a sample of the blocks, out and back.
  };

  explicit Chains(Session& session);

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] std::span<std::byte> buffer_of(SlotIndex slot) { return buffers_[slot]; }

  /// Has `courier` expect every slot.
  void prepare(Courier& courier);
  /// Tasks that end from `from_ns` on are counted. Each chain stops at `until_ns`.
  void start(std::int64_t from_ns, std::int64_t until_ns);
  void arrived(SlotIndex slot, Clock::time_point ready_at);
  /// Waits until every chain has stopped, so that no block can have been lost.
  Tally finish();

 private:
  struct alignas(64) Progress {
    std::atomic<unsigned> missing{0};
    std::uint64_t step = 0;
  };

  void run_task(std::size_t chain);
  void check(SlotIndex slot, replay::TaskClock& clock);
  [[nodiscard]] Outgoing make(SlotIndex slot, replay::TaskClock& clock) const;
  void send_outputs(std::size_t chain, replay::TaskClock& clock);
  [[nodiscard]] bool is_counted(std::int64_t ns) const { return ns >= from_ns_ && ns < until_ns_; }
  Tally& own_tally();

  Session& session_;
  Layout layout_;
  std::vector<std::vector<std::byte>> buffers_;
  std::vector<std::uint32_t> chain_of_slot_;
  std::vector<Progress> progress_;
  Courier* courier_ = nullptr;
  std::int64_t from_ns_ = 0;
  std::int64_t until_ns_ = 0;
  Countdown running_;

  std::mutex mutex_;
  std::deque<Tally> tallies_;  ///< One for each worker.
};

}  // namespace landfall::bench::fat
