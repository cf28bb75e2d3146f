#include "node/observing/tracer.hpp"

#include <algorithm>
#include <atomic>

#include "os/elapsed_clock.hpp"

namespace landfall::detail {
namespace {

using namespace std::chrono_literals;
using protocol::Operation;

constexpr std::size_t ring_size = wire::traced_transfers;
constexpr std::uint64_t no_ticket = UINT64_MAX;

/// The wall clock may be stepped during a trace, so times are converted only in the report.
std::int64_t now_ns() { return Clock::now().time_since_epoch() / 1ns; }

/// Workers note here when each traced callback began. A callback may outlive its node, so this
/// belongs to the process. It takes memory only once something is traced.
struct CallbackTime {
  std::atomic<std::uint64_t> ticket;
  std::atomic<std::int64_t> began_ns;
};
constinit std::array<CallbackTime, ring_size> callback_times{};
constinit std::atomic<std::uint64_t> last_ticket = 0;

/// A completed operation has no more use for its `sequence`, so that carries the ticket.
void call_back_traced(Operation& operation) {
  CallbackTime& time = callback_times[operation.sequence % callback_times.size()];
  time.began_ns.store(now_ns(), std::memory_order_relaxed);
  time.ticket.store(operation.sequence, std::memory_order_release);
  operation.on_completion(operation);
}

}  // namespace

void Tracer::record_until(Clock::time_point end, protocol::Ledger& ledger) {
  if (Clock::now() >= until_) forget();
  ++readers_;
  ring_.reserve(ring_size);
  until_ = std::max(until_, end);
  may_be_recording_ = true;
  ledger_ = &ledger;
  ledger.set_observer(this);
}

wire::TracedTransfer Tracer::describe_task(std::string_view label, std::chrono::nanoseconds spent) {
  wire::TracedTransfer task{.completed_ns = now_ns(), .is_task = 1};
  task.posted_ns =
      task.completed_ns - std::clamp<std::int64_t>(spent.count(), 0, task.completed_ns - 1);
  label.copy(task.label.data(), task.label.size() - 1);
  return task;
}

void Tracer::add_task(const wire::TracedTransfer& task) {
  may_be_recording_ = Clock::now() < until_;
  if (!may_be_recording_) return;
  if (ring_.size() < ring_size) ring_.emplace_back();
  ring_[count_++ % ring_size] = {task, no_ticket};
}

void Tracer::forget() {
  ring_ = std::vector<Entry>();
  count_ = readers_ = 0;
  until_ = {};
}

/// A turn may match thousands of records, each in less time than a few readings of the clock take.
void Tracer::note_match(Operation& receive, Clock::time_point turn_began) {
  constexpr unsigned matches_in_a_reading = 16;
  if (matched_at_ < turn_began || ++matches_ % matches_in_a_reading == 0)
    matched_at_ = os::ElapsedClock::now();
  receive.ready_at = std::max(matched_at_, receive.posted_at);
}

void Tracer::note_completions(std::span<Operation* const> operations) {
  const Clock::time_point now = os::ElapsedClock::now();
  if (os::ElapsedClock::to_steady(now) >= until_) return ledger_->set_observer(nullptr);
  const std::int64_t completed_ns = now_ns();
  const auto in_ns = [&](Clock::time_point time) {
    return time == Clock::time_point{} ? 0 : completed_ns - (now - time) / 1ns;
  };
  std::uint64_t ticket = last_ticket.fetch_add(operations.size(), std::memory_order_relaxed);
  for (Operation* const operation : operations) {
    const bool is_send = operation->kind == Operation::Kind::send;
    const bool is_receive = operation->kind == Operation::Kind::receive && !operation->is_guard;
    if ((!is_send && !is_receive) || !operation->names_one_peer()) continue;
    if (ring_.size() < ring_size) ring_.emplace_back();
    ring_[count_++ % ring_size] = {
        {.message_id = is_send ? operation->id : operation->message_id,
         .tag = operation->tag,
         .bytes = operation->size,
         .posted_ns = in_ns(operation->posted_at),
         .matched_ns = in_ns(operation->ready_at),
         .completed_ns = completed_ns,
         .peer = operation->peer(),
         .channel = operation->channel,
         .label = operation->label,
         .is_send = static_cast<std::uint8_t>(is_send),
         .is_internal =
             static_cast<std::uint16_t>(operation->is_in_collective() || operation->is_inner),
         .error_code = operation->failure ? static_cast<unsigned>(operation->failure->code) : 0},
        ++ticket};
    operation->sequence = ticket;
    operation->action = &call_back_traced;
  }
}

std::string Tracer::report() {
  if (Clock::now() >= until_) forget();
  const std::int64_t to_wall_ns =
      std::chrono::system_clock::now().time_since_epoch() / 1ns - now_ns();
  std::string text;
  text.reserve(ring_.size() * sizeof(wire::TracedTransfer));
  for (std::uint64_t i = count_ - ring_.size(); i < count_; ++i) {
    auto [transfer, ticket] = ring_[i % ring_size];
    const CallbackTime& time = callback_times[ticket % callback_times.size()];
    if (time.ticket.load(std::memory_order_acquire) == ticket)
      transfer.called_back_ns = time.began_ns.load(std::memory_order_relaxed);
    for (std::int64_t* step : {&transfer.posted_ns, &transfer.matched_ns, &transfer.completed_ns,
                               &transfer.called_back_ns}) {
      if (*step != 0) *step += to_wall_ns;
    }
    text.append(reinterpret_cast<const char*>(&transfer), sizeof transfer);
  }
  if (readers_ > 0 && until_ != Clock::time_point::max() && --readers_ == 0) forget();
  return text;
}

}  // namespace landfall::detail
