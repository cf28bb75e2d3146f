#include "replay/plan/dataflow.hpp"

#include <algorithm>
#include <utility>

namespace landfall::replay {
namespace {

constexpr std::uint64_t max_uncapped_bytes = 64 << 10;

}  // namespace

Dataflow::Dataflow(const Part& part, const Window& window, std::uint64_t relayed_share)
    : part_(part),
      window_(window),
      relayed_share_(relayed_share),
      consumers_(part.blocks.size(), part.tasks.size(),
                 [&](BlockIndex task) { return part.inputs_of(task); }),
      bytes_before_{0},
      done_(part.tasks.size()),
      send_state_(part.sends.size(), SendState::waiting),
      next_incoming_(part.tasks.size()) {
  for (BlockIndex block = 0; block < part.blocks.size(); ++block) {
    uses_.push_back(consumers_.of(block).size());
  }
  for (BlockIndex task = 0; task < part.tasks.size(); ++task) {
    missing_.push_back(part.inputs_of(task).size() + 1);
    uses_[task] += part.tasks[task].sends_end - part.sends_begin(task) + 1;
    std::uint64_t bytes = part.blocks[task].bytes;
    for (const BlockIndex input : part.inputs_of(task)) {
      const bool first_use = part.is_incoming(input) && consumers_.of(input).front() == task;
      if (first_use) bytes += part.blocks[input].bytes;
    }
    bytes_before_.push_back(bytes_before_.back() + bytes);
    for (auto index = part.sends_begin(task); index < part.tasks[task].sends_end; ++index)
      sends_by_need_.push_back({task, index});
  }
  std::ranges::sort(sends_by_need_, std::greater{}, [&](Actions::Send send) {
    return std::pair(part.sends[send.index].needed_at, send.index);
  });
}

BlockIndex Dataflow::take_ready() {
  const BlockIndex task = ready_.top().index;
  ready_.pop();
  return task;
}

void Dataflow::hurry(Position position) {
  hurried_before_ = position;
  for (auto old = std::exchange(ready_, {}); !old.empty(); old.pop()) push_ready(old.top().index);
}

void Dataflow::handle_task_done(BlockIndex task, Actions& actions) {
  ++tasks_done_;
  done_[task] = true;
  while (oldest_open_ < next_task_ && done_[oldest_open_]) ++oldest_open_;

  for (std::uint32_t index = part_.sends_begin(task); index < part_.tasks[task].sends_end;
       ++index) {
    ++sends_open_;
    if (is_capped(task)) {
      capped_sends_.push({part_.sends[index].priority, index, task});
    } else {
      post_or_hold({task, index}, actions);
    }
  }
  post_capped_sends(actions);
  post_held_sends(actions);

  publish(task, actions);
  use(task, actions);
  for (const BlockIndex input : part_.inputs_of(task)) use(input, actions);
  admit(actions);
}

void Dataflow::handle_received(BlockIndex block, Actions& actions) {
  --receives_open_;
  publish(block, actions);
  admit(actions);
}

void Dataflow::handle_sent(Actions::Send send, Actions& actions) {
  --sends_open_;
  send_state_[send.index] = SendState::done;
  if (is_capped(send.block)) --capped_in_flight_;
  --sends_in_flight_;
  post_capped_sends(actions);
  post_held_sends(actions);
  use(send.block, actions);
  admit(actions);
}

void Dataflow::admit(Actions& actions) {
  for (; next_task_ < part_.tasks.size() && next_fits(); ++next_task_) {
    reserved_bytes_ += bytes_before_[next_task_ + 1] - bytes_before_[next_task_];
    for (const BlockIndex input : part_.inputs_of(next_task_)) {
      if (input != next_incoming_) continue;
      reserved_for_relays_ += relayed_bytes_of(input);
      actions.receives.push_back(next_incoming_++);
      ++receives_open_;
    }
    satisfy(next_task_, actions);
  }
  peak_in_flight_ = std::max(peak_in_flight_, receives_open_ + sends_open_);
}

const Actions::Send* Dataflow::send_needed_first() {
  while (!sends_by_need_.empty() && send_state_[sends_by_need_.back().index] == SendState::done)
    sends_by_need_.pop_back();
  return sends_by_need_.empty() ? nullptr : &sends_by_need_.back();
}

/// No deadlock: take the first unfinished task of the whole job. Everything before it on its rank
/// is done, and so are the consumers of any send needed before it, so it is admitted.
bool Dataflow::next_fits() {
  if (receives_open_ >= window_.receives) return false;
  const std::uint64_t bytes = bytes_before_[next_task_ + 1] - bytes_before_[next_task_];
  if (reserved_bytes_ + bytes <= window_.memory_bytes && next_fits_both_shares(bytes)) return true;

  // A rank that has run ahead of its consumers gets memory back by waiting for them.
  const Actions::Send* const first = send_needed_first();
  if (first != nullptr && part_.sends[first->index].needed_at < part_.blocks[oldest_open_].position)
    return false;
  // Otherwise the graph itself holds the memory, and a narrower window keeps the workers busy.
  return oldest_open_ == next_task_ ||
         bytes_before_[next_task_ + 1] - bytes_before_[oldest_open_] <= window_.memory_bytes / 4;
}

bool Dataflow::next_fits_both_shares(std::uint64_t bytes) const {
  if (relayed_share_ == 0) return true;
  std::uint64_t relayed = reserved_for_relays_;
  for (const BlockIndex input : part_.inputs_of(next_task_))
    relayed += input >= next_incoming_ ? relayed_bytes_of(input) : 0;
  return relayed <= relayed_share_ &&
         reserved_bytes_ + bytes - relayed <= window_.memory_bytes - relayed_share_;
}

std::uint64_t Dataflow::relayed_bytes_of(BlockIndex block) const {
  const bool is_relayed = part_.is_incoming(block) && part_.blocks[block].is_relayed != 0;
  return is_relayed ? part_.blocks[block].bytes : 0;
}

void Dataflow::push_ready(BlockIndex task) {
  const Part::Block& block = part_.blocks[task];
  const std::int64_t head_start = block.position < hurried_before_ ? std::int64_t{1} << 32 : 0;
  ready_.push({block.priority + head_start, task, task});
}

void Dataflow::satisfy(BlockIndex task, Actions& actions) {
  if (--missing_[task] != 0) return;
  push_ready(task);
  ++actions.ready_tasks;
}

void Dataflow::publish(BlockIndex block, Actions& actions) {
  for (const BlockIndex task : consumers_.of(block)) satisfy(task, actions);
}

void Dataflow::use(BlockIndex block, Actions& actions) {
  if (--uses_[block] != 0) return;
  reserved_bytes_ -= part_.blocks[block].bytes;
  reserved_for_relays_ -= relayed_bytes_of(block);
  actions.releases.push_back(block);
}

bool Dataflow::is_capped(BlockIndex block) const {
  return window_.bulk_sends != Window::unlimited && part_.blocks[block].bytes > max_uncapped_bytes;
}

void Dataflow::post_capped_sends(Actions& actions) {
  if (window_.bulk_sends == Window::unlimited) return;
  const auto post = [&](const auto& send) {
    if (send_state_[send.index] != SendState::waiting) return;
    ++capped_in_flight_;
    post_or_hold({send.block, send.index}, actions);
  };
  // The send needed first always goes: those in flight may wait for receives that depend on it.
  if (const auto* const first = send_needed_first(); first != nullptr && done_[first->block])
    post(*first);
  for (; !capped_sends_.empty() && capped_in_flight_ < window_.bulk_sends; capped_sends_.pop()) {
    post(capped_sends_.top());
  }
}

void Dataflow::post_or_hold(Actions::Send send, Actions& actions) {
  send_state_[send.index] = SendState::posted;
  if (held_sends_.empty() && sends_in_flight_ < window_.sends) {
    ++sends_in_flight_;
    actions.sends.push_back(send);
  } else {
    held_sends_.push({-std::int64_t{part_.sends[send.index].needed_at}, send.index, send.block});
  }
}

void Dataflow::post_held_sends(Actions& actions) {
  for (; !held_sends_.empty(); held_sends_.pop()) {
    const Entry& next = held_sends_.top();
    if (sends_in_flight_ >= window_.sends && next.index != send_needed_first()->index) return;
    ++sends_in_flight_;
    actions.sends.push_back({next.block, next.index});
  }
}

}  // namespace landfall::replay
