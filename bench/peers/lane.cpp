#include "bench/peers/lane.hpp"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "launch/shaping/time_slice.hpp"
#include "os/affinity.hpp"

namespace landfall::bench {
namespace {

constexpr std::size_t bulk_from_bytes = (64 << 10) + 1;

bool is_bulk(const Operation& operation) { return operation.bytes.size() >= bulk_from_bytes; }

}  // namespace

Lane::Lane(std::unique_ptr<Transport> transport, ReadyQueue& queue, const Setup& setup, Wait wait,
           std::optional<unsigned> own_core)
    : queue_(queue),
      setup_(setup),
      wait_(wait),
      alarm_(eventfd(0, EFD_NONBLOCK)),
      transport_(std::move(transport)),
      thread_([this, own_core] {
        pthread_setname_np(pthread_self(), "peer-lane");
        prctl(PR_SET_TIMERSLACK, 1000);
        if (own_core) os::confine_this_thread({&*own_core, 1});
        if (wait_ != Wait::spin) launch::ask_for_short_slices();
        while (!stopping_) drive();
      }) {}

Lane::~Lane() {
  stopping_ = true;
  eventfd_write(alarm_, 1);
  thread_.join();
  transport_.reset();
  close(alarm_);
}

void Lane::post(Operation& operation) {
  operation.lane = this;
  if (setup_.direct && !is_bulk(operation) && post_directly(operation)) return;
  inbox_.push(Batch(&operation));
  wake();
}

/// Saves a sleeping lane's wake-up. The inbox must be empty, or this would overtake what is there.
bool Lane::post_directly(Operation& operation) {
  if (!sleeping_) return false;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !inbox_.empty()) return false;
  const bool is_send = operation.is_send;
  transport_->start(operation);
  const bool needs_progress = is_send && finished_.empty();
  deliver(lock);
  if (needs_progress) wake();
  return true;
}

void Lane::wake() {
  if (sleeping_ && sleeping_.exchange(false)) eventfd_write(alarm_, 1);
}

void Lane::drive() {
  std::unique_lock lock(mutex_);
  Batch posted = inbox_.take();
  bool active = !posted.empty();
  while (Job* job = posted.pop()) begin(static_cast<Operation&>(*job));
  active |= start_waiting_sends();
  active |= transport_->progress();
  active |= !finished_.empty();
  deliver(lock);
  if (!active) rest();
}

void Lane::rest() {
  if (wait_ == Wait::nap) std::this_thread::sleep_for(std::chrono::microseconds(setup_.nap_us));
  if (wait_ != Wait::sleep) return;

  std::unique_lock lock(mutex_);
  descriptors_.assign(1, {alarm_, POLLIN, 0});
  if (!transport_->prepare_to_sleep(descriptors_)) return;
  sleeping_ = true;
  lock.unlock();
  if (inbox_.empty()) poll(descriptors_.data(), descriptors_.size(), -1);
  sleeping_ = false;
  eventfd_t count = 0;
  if (descriptors_.front().revents != 0) eventfd_read(alarm_, &count);
}

void Lane::begin(Operation& operation) {
  if (operation.finished_elsewhere) return finish(operation);
  if (!is_bulk(operation)) return transport_->start(operation);
  if (operation.is_send) {
    operation.ticket = ++tickets_;
    return waiting_sends_.push(&operation);
  }
  for (std::size_t left = operation.bytes.size(); left > 0;) left = start_next_chunk(operation);
}

/// Returns the bytes left. `whole` may have finished by then, but is not delivered yet.
std::size_t Lane::start_next_chunk(Operation& whole) {
  std::span<std::byte> bytes = whole.bytes.subspan(whole.started_bytes);
  if (setup_.chunk_bytes > 0) bytes = bytes.first(std::min(bytes.size(), setup_.chunk_bytes));
  whole.started_bytes += bytes.size();
  auto* const chunk = new Operation(whole.is_send, whole.peer, whole.tag, bytes);
  chunk->lane = this;
  chunk->whole = &whole;
  transport_->start(*chunk);
  return whole.bytes.size() - whole.started_bytes;
}

bool Lane::start_waiting_sends() {
  bool started = false;
  while (!waiting_sends_.empty() && (setup_.cap == 0 || chunks_in_flight_ < setup_.cap)) {
    ++chunks_in_flight_;
    started = true;
    if (start_next_chunk(*waiting_sends_.top()) == 0) waiting_sends_.pop();
    // Chunks that end at once never fill the cap, and records must still get their turn.
    if (setup_.cap > 0) break;
  }
  return started;
}

void Lane::finish(Operation& operation, Error error) {
  Operation& whole = operation.whole != nullptr ? *operation.whole : operation;
  whole.finished_bytes += operation.bytes.size();
  if (error) whole.completion.error = std::move(error);
  if (&whole != &operation) {
    if (operation.is_send) --chunks_in_flight_;
    delete &operation;
  }
  if (whole.finished_bytes == whole.bytes.size()) finished_.push(&whole);
}

void Lane::finish_elsewhere(Operation& operation) {
  operation.finished_elsewhere = true;
  inbox_.push(Batch(&operation));
  wake();
}

void Lane::deliver(std::unique_lock<std::mutex>& lock) {
  Batch finished(std::move(finished_));
  lock.unlock();
  if (finished.empty()) return;
  const Clock::time_point now = Clock::now();
  Batch ready;
  while (Job* job = finished.pop()) {
    auto& operation = static_cast<Operation&>(*job);
    operation.completion.peer = operation.peer;
    operation.completion.tag = operation.tag;
    operation.completion.size = operation.bytes.size();
    operation.completion.ready_at = now;
    ready.push(job);
  }
  queue_.push(std::move(ready));
}

}  // namespace landfall::bench
