#include "replay/plan/simulation.hpp"

#include <algorithm>
#include <deque>
#include <queue>
#include <stdexcept>

#include <absl/container/flat_hash_map.h>

namespace landfall::replay {
namespace {

/// Links change over to a more urgent block between chunks. Chunks grow with the graph, to keep
/// their number, and so the simulation's time, in bounds.
constexpr std::uint64_t least_chunk_bytes = 32 << 10;
constexpr std::uint64_t most_chunks = 4'000'000;
constexpr std::int64_t record_precedence = std::int64_t{1} << 32;

struct Transfer {
  Rank source;
  Actions::Send send;
};

/// Bytes of one transfer that wait for a link.
struct Burst {
  std::int64_t priority;
  std::uint64_t sequence;
  Transfer transfer;
  std::uint64_t bytes;
  bool is_last;

  bool operator<(const Burst& other) const {
    return priority != other.priority ? priority < other.priority : sequence > other.sequence;
  }
};

struct Link {
  std::priority_queue<Burst> queue;
  bool busy = false;
};

struct Host {
  Host(Part own_part, const Window& window)
      : part(std::move(own_part)), dataflow(part, window), idle_cores(part.totals.machine.cores) {}

  Part part;
  Dataflow dataflow;
  std::uint32_t idle_cores;
  std::uint32_t ready_tasks = 0;
  Link out;
  Link in;
  absl::flat_hash_map<Position, BlockIndex> receives;
  absl::flat_hash_map<Position, Transfer> unmatched_sends;
};

struct Event {
  enum class Kind : std::uint8_t { task_done, out_free, in_free, arrived };

  double at_us;
  Kind kind;
  Rank rank;
  Transfer transfer{};  ///< For a task, only its block is set.

  bool operator<(const Event& other) const { return at_us > other.at_us; }
};

/// A chunk enters the receiver's queue as it starts to leave the sender, as through a cut-through
/// switch with unlimited buffers and priorities.
class Simulation {
 public:
  Simulation(const Plan& plan, const Window& window)
      : machine_(plan.totals().machine),
        chunk_bytes_(std::max(least_chunk_bytes, plan.totals().bytes / most_chunks)) {
    for (Rank rank = 0; rank < machine_.ranks; ++rank) hosts_.emplace_back(plan.part(rank), window);
  }

  double run() {
    for (Rank rank = 0; rank < machine_.ranks; ++rank) {
      hosts_[rank].dataflow.start(actions_);
      act(rank);
    }
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      now_us_ = event.at_us;
      handle(event);
    }
    if (!std::ranges::all_of(hosts_, [](const Host& host) { return host.dataflow.finished(); })) {
      throw std::logic_error("the simulated schedule is stuck");
    }
    return now_us_ / 1e6;
  }

 private:
  void handle(const Event& event) {
    Host& host = hosts_[event.rank];
    switch (event.kind) {
      case Event::Kind::task_done:
        ++host.idle_cores;
        host.dataflow.handle_task_done(event.transfer.send.block, actions_);
        return act(event.rank);
      case Event::Kind::out_free:
        host.out.busy = false;
        return serve_out(event.rank);
      case Event::Kind::in_free:
        host.in.busy = false;
        return serve_in(event.rank);
      case Event::Kind::arrived:
        host.dataflow.handle_received(
            host.receives.extract(block(event.transfer).position).mapped(), actions_);
        act(event.rank);
        hosts_[event.transfer.source].dataflow.handle_sent(event.transfer.send, actions_);
        return act(event.transfer.source);
    }
  }

  void act(Rank rank) {
    Host& host = hosts_[rank];
    for (const Actions::Send send : actions_.sends) {
      const Transfer transfer{rank, send};
      Host& destination = hosts_[route(transfer).destination];
      if (destination.receives.contains(block(transfer).position)) {
        begin(transfer);
      } else {
        destination.unmatched_sends.emplace(block(transfer).position, transfer);
      }
    }
    for (const BlockIndex incoming : actions_.receives) {
      const Position position = host.part.blocks[incoming].position;
      host.receives.emplace(position, incoming);
      if (auto waiting = host.unmatched_sends.extract(position)) begin(waiting.mapped());
    }
    host.ready_tasks += actions_.ready_tasks;
    actions_.clear();

    for (; host.ready_tasks > 0 && host.idle_cores > 0; --host.ready_tasks, --host.idle_cores) {
      const BlockIndex task = host.dataflow.take_ready();
      events_.push({now_us_ + static_cast<double>(host.part.tasks[task].work_us),
                    Event::Kind::task_done,
                    rank,
                    {rank, {task, 0}}});
    }
  }

  void begin(const Transfer& transfer) {
    if (machine_.link_bits_per_second == 0) {
      events_.push({now_us_ + hop_us, Event::Kind::arrived, route(transfer).destination, transfer});
      return;
    }
    const std::uint64_t bytes = block(transfer).bytes;
    const std::int64_t priority =
        route(transfer).priority + (bytes <= max_record_bytes ? record_precedence : 0);
    hosts_[transfer.source].out.queue.push({priority, sequence_++, transfer, bytes, true});
    serve_out(transfer.source);
  }

  void serve_out(Rank rank) {
    Link& link = hosts_[rank].out;
    if (link.busy || link.queue.empty()) return;
    Burst chunk = link.queue.top();
    link.queue.pop();
    if (chunk.bytes > chunk_bytes_) {
      Burst rest = chunk;
      rest.bytes -= chunk_bytes_;
      link.queue.push(rest);
      chunk.bytes = chunk_bytes_;
      chunk.is_last = false;
    }
    link.busy = true;
    events_.push({now_us_ + machine_.link_us(chunk.bytes), Event::Kind::out_free, rank});
    chunk.sequence = sequence_++;
    const Rank destination = route(chunk.transfer).destination;
    hosts_[destination].in.queue.push(chunk);
    serve_in(destination);
  }

  void serve_in(Rank rank) {
    Link& link = hosts_[rank].in;
    if (link.busy || link.queue.empty()) return;
    const Burst chunk = link.queue.top();
    link.queue.pop();
    link.busy = true;
    const double end_us = now_us_ + machine_.link_us(chunk.bytes);
    events_.push({end_us, Event::Kind::in_free, rank});
    if (chunk.is_last) events_.push({end_us + hop_us, Event::Kind::arrived, rank, chunk.transfer});
  }

  [[nodiscard]] const Part::Block& block(const Transfer& transfer) const {
    return hosts_[transfer.source].part.blocks[transfer.send.block];
  }
  [[nodiscard]] const Part::Send& route(const Transfer& transfer) const {
    return hosts_[transfer.source].part.sends[transfer.send.index];
  }

  Machine machine_;
  std::uint64_t chunk_bytes_;
  std::deque<Host> hosts_;
  std::priority_queue<Event> events_;
  Actions actions_;
  double now_us_ = 0;
  std::uint64_t sequence_ = 0;
};

}  // namespace

double simulate_ideal_links(const Plan& plan, const Window& window) {
  return Simulation(plan, window).run();
}

}  // namespace landfall::replay
