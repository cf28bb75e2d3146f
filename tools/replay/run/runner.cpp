#include "replay/run/runner.hpp"

#include <array>
#include <cstring>

#include <fmt/format.h>

#include "common/pattern.hpp"
#include "common/random.hpp"

namespace landfall::replay {
namespace {

using std::chrono::nanoseconds;

/// The start of every block. The rest is the pattern for its value and its task's id.
struct Stamp {
  std::uint64_t value;     ///< A hash of the task and of its inputs' values.
  std::int64_t due_ns;     ///< When the task ended, on the job's clock.
  std::uint64_t due_hash;  ///< The pattern is written before the time is known.
};

/// Smaller blocks are padded to this, to hold a stamp and enough pattern to verify it.
constexpr std::uint64_t least_block_bytes = 32;

Stamp stamp_of(std::span<const std::byte> block) {
  Stamp stamp{};
  std::memcpy(&stamp, block.data(), sizeof(stamp));
  return stamp;
}

/// Calls `step(piece, key)` for each piece of the block's pattern. Pieces are small, so that the
/// task's clock can tell filling or checking one from being pre-empted.
void for_each_piece(const auto& block, std::uint64_t key, TaskClock& clock, const auto& step) {
  constexpr std::size_t piece_bytes = 16 << 10;
  constexpr std::chrono::microseconds longest_piece{8};
  for (std::size_t at = sizeof(Stamp); at < block.size(); at += piece_bytes) {
    step(std::span(block.data() + at, std::min(piece_bytes, block.size() - at)), key + at);
    clock.end_step(longest_piece);
  }
}

/// What transfers may pin at once, and a little for the rest. Warming the whole budget would make
/// a long graph of small blocks look as if it needed all that.
std::uint64_t bytes_to_warm(const Part& part, const Window& window, bool has_store) {
  constexpr std::uint64_t spare_bytes = 16 << 20;
  std::uint64_t pinned = 0;
  std::uint64_t others = 0;
  std::uint64_t largest_other = 0;
  std::uint64_t records_posted = 0;
  for (BlockIndex block = 0; block < part.blocks.size(); ++block) {
    const std::uint64_t bytes = part.blocks[block].bytes;
    const bool is_record = bytes <= max_record_bytes;
    if (has_store && part.is_incoming(block) && part.blocks[block].is_relayed != 0) continue;
    if (part.is_incoming(block)
            ? !is_record || ++records_posted <= window.receives
            : !is_record && part.tasks[block].sends_end > part.sends_begin(block)) {
      pinned += bytes;
    } else {
      others += bytes;
      largest_other = std::max(largest_other, bytes);
    }
  }
  return pinned + std::min(others, 2 * largest_other + spare_bytes);
}

std::uint64_t relayed_bytes_of(const Part& part) {
  std::uint64_t bytes = 0;
  for (BlockIndex block = part.tasks.size(); block < part.blocks.size(); ++block)
    bytes += part.blocks[block].is_relayed != 0 ? part.blocks[block].bytes : 0;
  return bytes;
}

/// The store's pool and the runner's divide the memory by how much of it each could use.
std::uint64_t relayed_share_of(const Part& part, const Window& window) {
  std::uint64_t all = 0;
  for (const Part::Block& block : part.blocks) all += block.bytes;
  const std::uint64_t relayed = relayed_bytes_of(part);
  if (relayed == 0 || all <= window.memory_bytes) return relayed;
  const auto usable = [&](std::uint64_t bytes) {
    return static_cast<double>(std::min(bytes, window.memory_bytes));
  };
  return static_cast<std::uint64_t>(usable(all) * usable(relayed) /
                                    (usable(relayed) + usable(all - relayed) + 1));
}

/// What the calling thread's turn has asked for. It is done once the lock is free.
thread_local Actions actions;

Error no_memory() {
  return {ErrorCode::no_room, "out of memory for blocks: lower --memory, or use more ranks"};
}

}  // namespace

void Runner::unless_out_of_memory(const auto& step) {
  try {
    step();
  } catch (const std::bad_alloc&) {
    fail(no_memory());
  }
}

Runner::Runner(const Part& part, const Window& window, Messenger& messenger, Scheduler& scheduler,
               Failure& failure, Resumption resumption)
    : part_(part),
      messenger_(messenger),
      scheduler_(scheduler),
      failure_(failure),
      resumption_(std::move(resumption)),
      relayed_share_(messenger.store_channel() != nullptr ? relayed_share_of(part, window) : 0),
      next_tasks_(scheduler.workers()),
      dataflow_(part, window, relayed_share_),
      tally_{.digest = resumption_.digest},
      pool_(std::make_shared<BlockPool>(
          resumption_.warms_memory
              ? std::min(window.memory_bytes - relayed_share_,
                         bytes_to_warm(part, window, messenger.store_channel() != nullptr))
              : 0)),
      memory_(part.blocks.size()),
      checked_(part.blocks.size()) {
  if (resumption_.cut_spacing != 0)
    cuts_.emplace(part, resumption_.start, resumption_.cut_spacing, window.memory_bytes);
  const Channel* const channel = messenger.store_channel();
  if (channel == nullptr || std::ranges::count(part.blocks, 1U, &Part::Block::is_relayed) == 0)
    return;
  // The window limits what is pinned. No block is asked for twice, but one that this rank has done
  // with may still be on its way to others, and the owner would have to send it again.
  const StoreOptions options{.cache_bytes = UINT64_MAX,
                             .unpinned_bytes = window.memory_bytes / 2,
                             .warm_bytes = resumption_.warms_memory ? relayed_share_ : 0};
  relays_.emplace(messenger, Store(*channel, options));
  pins_.resize(part.blocks.size());
}

Runner::~Runner() {
  while (!lent_.empty()) release(lent_.begin()->first);
  memory_.clear();
  // A checkpoint may keep a few of its blocks until the next one.
  if (pool_.use_count() > 1) detail::keep_no_free_pages(*pool_);
}

void Runner::post_receives(const JobClock& clock) {
  clock_ = clock;
  const Turn turn(*this);
  unless_out_of_memory([this] { dataflow_.start(actions); });
  first_ready_tasks_ = std::exchange(actions.ready_tasks, 0);
}

bool Runner::finished() {
  const Turn turn(*this);
  return dataflow_.finished();
}

std::uint32_t Runner::tasks_done() {
  const Turn turn(*this);
  return dataflow_.tasks_done();
}

Tally Runner::tally() {
  const Turn turn(*this);
  tally_.peak_in_flight = dataflow_.peak_in_flight();
  return tally_;
}

void Runner::hurry_to(Position cut) {
  const Turn turn(*this);
  dataflow_.hurry(cut);
}

void Runner::pass_cut(Position cut) {
  const Turn turn(*this);
  for (const BlockIndex block : cuts_->pass(cut)) release(block);
}

void Runner::run_most_urgent(unsigned worker) {
  if (failure_.raised()) return;
  unless_out_of_memory([&] {
    const BlockIndex task = take_task();
    task < resumption_.given.size() ? restore_block(task) : run_task(task, worker);
  });
}

BlockIndex Runner::take_task() {
  if (const auto next = next_tasks_.take()) return *next;
  const Turn turn(*this);
  if (const auto next = next_tasks_.take()) return *next;
  return choose_task();
}

BlockIndex Runner::choose_task() {
  allocate(dataflow_.most_urgent().value());
  return dataflow_.take_ready();
}

void Runner::run_task(BlockIndex task, unsigned worker) {
  const Part::Block& block = part_.blocks[task];
  const std::chrono::microseconds work(part_.tasks[task].work_us);
  const std::int64_t begin_ns = clock_.ns(Clock::now());
  TaskClock task_clock;

  const std::uint64_t value = common::mix(common::mix(common::mix(block.task_id) + block.bytes) +
                                          read_inputs(task, task_clock));
  for_each_piece(memory_[task], value + common::mix(block.task_id), task_clock,
                 common::fill_pattern);
  task_clock.spin_until(work, [this] { return failure_.raised(); });
  const nanoseconds cpu = task_clock.used();
  if (failure_.raised()) return;

  const std::int64_t due_ns = clock_.ns(Clock::now());
  const Stamp stamp{value, due_ns, common::mix(due_ns)};
  std::memcpy(memory_[task].data(), &stamp, sizeof(stamp));
  scheduler_.note_task(worker, nanoseconds(stamp.due_ns - begin_ns), cpu);
  messenger_.note_work(cpu, nanoseconds(due_ns - begin_ns));
  if (!spans_.empty()) spans_[task] = {begin_ns, stamp.due_ns, worker};
  publish_if_relayed(task);
  report(std::array<Event, 1>{TaskDone{.task = task,
                                       .digest = common::mix(value),
                                       .due_ns = due_ns,
                                       .work = work,
                                       .cpu = cpu,
                                       .wall = nanoseconds(due_ns - begin_ns)}});
}

void Runner::restore_block(BlockIndex task) {
  const Pinned saved = std::exchange(resumption_.given[task], {});
  if (saved.size() != memory_[task].size()) {
    return fail({ErrorCode::bad_checkpoint,
                 fmt::format("the checkpoint has {} bytes for the block of task {}, which has {}",
                             saved.size(), part_.blocks[task].task_id, memory_[task].size())});
  }
  std::ranges::copy(saved, memory_[task].begin());
  publish_if_relayed(task);
  report(std::array<Event, 1>{TaskDone{.task = task}});
}

void Runner::publish_if_relayed(BlockIndex task) {
  if (!is_relayed(task)) return;
  relays_->publish(part_.blocks[task].position, memory_[task],
                   part_.tasks[task].sends_end - part_.sends_begin(task));
}

/// A block's first consumer on this rank checks all of it. Returns a hash of the inputs' values.
std::uint64_t Runner::read_inputs(BlockIndex task, TaskClock& task_clock) {
  std::uint64_t sum = 0;
  for (const BlockIndex input : part_.inputs_of(task)) {
    const Part::Block& block = part_.blocks[input];
    const auto [value, due_ns, due_hash] = stamp_of(bytes_of(input));
    sum += common::mix(value);
    if (checked_[input].exchange(true, std::memory_order_relaxed)) continue;
    bool intact = due_hash == common::mix(due_ns);
    for_each_piece(
        bytes_of(input), value + common::mix(block.task_id), task_clock,
        [&](auto piece, std::uint64_t key) { intact &= common::is_pattern(piece, key); });
    if (!intact) {
      fail({ErrorCode::rejected,
            fmt::format("the block of task {}, from rank {}, has the wrong contents on rank {}",
                        block.task_id, block.source, part_.rank)});
    }
  }
  return sum;
}

void Runner::handle_received(BlockIndex block, const Completion& done) {
  if (!done.ok()) return fail(done.error);
  const std::int64_t called_ns = clock_.ns(Clock::now());
  const std::int64_t ready_ns = clock_.ns(done.ready_at);
  // The stamp is not verified yet, and a corrupt one must not cause an overflow.
  const std::int64_t due_ns = std::max<std::int64_t>(stamp_of(bytes_of(block)).due_ns, 0);
  // A restored block was stamped by another run's clock.
  const bool is_timed = part_.blocks[block].position >= resumption_.start;
  if (!spans_.empty() && is_timed) spans_[block] = {due_ns, ready_ns};
  gather(Received{.block = block,
                  .is_timed = is_timed,
                  .wait_ns = ready_ns - due_ns,
                  .callback_wait_ns = called_ns - due_ns});
}

void Runner::handle_sent(Actions::Send send, const Completion& done) {
  if (!done.ok()) return fail(done.error);
  gather(send);
}

void Runner::gather(const Event& event) {
  // More would keep the tasks that the first ones make ready waiting.
  constexpr std::size_t most_gathered = 32;
  thread_local std::vector<Event> gathered;
  thread_local Runner* owner = nullptr;
  const auto report_all = [] {
    if (!gathered.empty()) owner->report(gathered);
    gathered.clear();
  };
  if (owner != this) report_all();
  owner = this;
  unless_out_of_memory([&] {
    gathered.push_back(event);
    if (gathered.size() == 1) Scheduler::after_this_batch(Job::from(report_all));
    if (gathered.size() == most_gathered) report_all();
  });
}

void Runner::report(std::span<const Event> events) {
  if (failure_.raised()) return;
  const auto apply_all = [this](std::span<const Event> all) {
    unless_out_of_memory([&] {
      for (const Event& event : all) std::visit([this](const auto& one) { apply(one); }, event);
    });
  };
  bool is_left = false;
  const auto leave = [&] {
    is_left = true;
    return Job::from(
        [apply_all, own = std::vector(events.begin(), events.end())] { apply_all(own); });
  };
  unless_out_of_memory([&] {
    if (!mutex_.lock_or_leave(leave)) return;
    if (!is_left) apply_all(events);
    end_turn(Scheduler::Caller::takes_a_task);
  });
}

void Runner::apply(const TaskDone& done) {
  tally_.digest += done.digest;
  tally_.last_task_ns = std::max(tally_.last_task_ns, done.due_ns);
  tally_.work += done.work;
  tally_.task_cpu += done.cpu;
  tally_.task_wall += done.wall;
  if (cuts_ && cuts_->handle_task_done(done.task, done.digest)) scheduler_.alert();
  dataflow_.handle_task_done(done.task, actions);
}

void Runner::apply(const Received& received) {
  const Part::Block& block = part_.blocks[received.block];
  if (received.is_timed && block.bytes <= max_record_bytes) {
    tally_.record_waits.add(received.wait_ns);
    tally_.callback_waits.add(received.callback_wait_ns);
    if (block.priority == urgent_priority) tally_.urgent_waits.add(received.wait_ns);
  }
  dataflow_.handle_received(received.block, actions);
}

void Runner::apply(Actions::Send sent) { dataflow_.handle_sent(sent, actions); }

void Runner::end_turn(Scheduler::Caller caller) {
  do {
    mutex_.run_what_is_left();
    unless_out_of_memory([this] { prepare_actions(); });
    const bool has_finished = dataflow_.finished() && !std::exchange(has_alerted_, true);
    mutex_.unlock();
    if (!failure_.raised()) unless_out_of_memory([&] { post(caller); });
    actions.clear();
    if (has_finished) scheduler_.alert();
  } while (mutex_.lock_if_jobs_are_left());
}

void Runner::prepare_actions() {
  if (failure_.raised()) return;
  for (const BlockIndex block : actions.releases) {
    if (!cuts_ || !cuts_->keeps(block)) release(block);
  }
  for (const BlockIndex block : actions.receives) allocate(block);
  while (const auto task = dataflow_.most_urgent()) {
    const std::uint64_t work_us = part_.tasks[*task].work_us;
    if (!next_tasks_.has_room_for(work_us)) break;
    next_tasks_.add(choose_task(), work_us);
  }
}

void Runner::post(Scheduler::Caller caller) {
  const auto post_sends = [this](bool are_urgent) {
    for (const Actions::Send send : actions.sends) {
      if ((part_.sends[send.index].priority == urgent_priority) == are_urgent) post_send(send);
    }
  };
  // A block has further to go than a task. But each send may take a system call.
  constexpr std::size_t most_sends_before_tasks = 8;
  const bool are_few = actions.sends.size() <= most_sends_before_tasks;
  post_sends(true);
  if (are_few) post_sends(false);
  scheduler_.add_tasks(*this, actions.ready_tasks, caller);
  if (!are_few) post_sends(false);
  for (const BlockIndex incoming : actions.receives) post_receive(incoming);
}

void Runner::post_send(Actions::Send send) {
  const Part::Send& route = part_.sends[send.index];
  const Position tag = part_.blocks[send.block].position;
  const auto sent = [this, send](const Completion& done) { handle_sent(send, done); };
  if (is_relayed(send.block)) {
    relays_->await_consumer(route.destination, tag, sent);
  } else {
    messenger_.send(route.destination, tag, memory_[send.block], route.priority, sent);
  }
}

void Runner::post_receive(BlockIndex incoming) {
  const Part::Block& block = part_.blocks[incoming];
  if (is_relayed(incoming)) {
    relays_->get(block.source, block.position, block.priority,
                 [this, incoming](const Completion& done, Pinned pinned) {
                   if (is_pinned(incoming)) {
                     pins_[incoming] = std::move(pinned);
                   } else {
                     std::ranges::copy(pinned, memory_[incoming].begin());
                   }
                   handle_received(incoming, done);
                 });
  } else {
    messenger_.receive(
        block.source, block.position, memory_[incoming], block.priority,
        [this, incoming](const Completion& done) { handle_received(incoming, done); });
  }
}

void Runner::allocate(BlockIndex block) {
  if (is_pinned(block)) return;
  memory_[block] = pool_->allocate(std::max(part_.blocks[block].bytes, least_block_bytes));
}

void Runner::release(BlockIndex block) {
  if (is_pinned(block)) pins_[block] = {};
  if (const auto lent = lent_.empty() ? lent_.end() : lent_.find(block); lent != lent_.end()) {
    lent->second->memory = std::move(memory_[block]);
    lent_.erase(lent);
  }
  memory_[block] = {};
}

Pinned Runner::pin(BlockIndex block) {
  if (is_pinned(block)) return {};
  const Turn turn(*this);
  std::shared_ptr<Lent>& lent = lent_[block];
  if (!lent) lent = std::make_shared<Lent>(Lent{pool_});
  return {memory_[block], lent};
}

std::span<const std::byte> Runner::bytes_of(BlockIndex block) const {
  return is_pinned(block) ? pins_[block].as<std::byte>() : memory_[block];
}

void Runner::fail(const Error& error) {
  if (failure_.raised()) return;
  failure_.raise(error);
  scheduler_.alert();
}

}  // namespace landfall::replay
