#include "replay/run/cuts.hpp"

#include <algorithm>

namespace landfall::replay {

std::vector<Crossing> crossings_of(const Part& part) {
  std::vector<Crossing> crossings(part.blocks.size(), {.from = UINT32_MAX});
  for (BlockIndex task = 0; task < part.tasks.size(); ++task) {
    const Position position = part.blocks[task].position;
    crossings[task] = {position, position};
    for (auto send = part.sends_begin(task); send < part.tasks[task].sends_end; ++send)
      crossings[task].through = std::max(crossings[task].through, part.sends[send].needed_at);
    for (const BlockIndex input : part.inputs_of(task)) {
      Crossing& crossing = crossings[input];
      crossing = {std::min(crossing.from, position), std::max(crossing.through, position)};
    }
  }
  return crossings;
}

Cuts::Cuts(const Part& part, Position start, Position spacing, std::uint64_t spare_bytes)
    : part_(part),
      start_(start),
      spacing_(spacing),
      spare_bytes_(spare_bytes),
      crossings_(crossings_of(part)),
      epochs_((part.totals.tasks + spacing - 1) / spacing),
      next_(start / spacing + 1) {
  for (BlockIndex task = 0; task < part.tasks.size(); ++task) ++epoch_of(task).open_tasks;
  update_reached_and_completed();
}

/// Restoring a block counts as a task at the start.
Cuts::Epoch& Cuts::epoch_of(BlockIndex task) {
  return epochs_[std::max(part_.blocks[task].position, start_) / spacing_];
}

std::pair<std::size_t, std::size_t> Cuts::cuts_of(BlockIndex block) const {
  const auto [from, through] = crossings_[block];
  return {std::max<std::size_t>(next_, from / spacing_ + 1), through / spacing_};
}

bool Cuts::handle_task_done(BlockIndex task, std::uint64_t digest) {
  Epoch& epoch = epoch_of(task);
  epoch.digest += digest;
  --epoch.open_tasks;
  ++tasks_done_;
  return update_reached_and_completed();
}

bool Cuts::update_reached_and_completed() {
  const std::pair before(reached_, completed_);
  reached_ = tasks_done_ < part_.tasks.size() ? part_.blocks[tasks_done_].position / spacing_
                                              : epochs_.size();
  while (completed_ < epochs_.size() && epochs_[completed_].open_tasks == 0) ++completed_;
  return before != std::pair(reached_, completed_);
}

bool Cuts::keeps(BlockIndex block) {
  const auto [first, last] = cuts_of(block);
  if (first > last) return false;
  const std::uint64_t bytes = part_.blocks[block].bytes;
  if (first > std::max(next_, promised_) && kept_bytes_ + bytes > spare_bytes_) {
    for (std::size_t cut = first; cut <= last; ++cut) epochs_[cut].is_spoilt = true;
    return false;
  }
  kept_.push_back(block);
  kept_bytes_ += bytes;
  return true;
}

std::vector<BlockIndex> Cuts::pass(Position cut) {
  next_ = cut / spacing_ + 1;
  const auto unused = std::partition(kept_.begin(), kept_.end(), [this](BlockIndex block) {
    const auto [first, last] = cuts_of(block);
    return first <= last;
  });
  std::vector<BlockIndex> freed(unused, kept_.end());
  kept_.erase(unused, kept_.end());
  for (const BlockIndex block : freed) kept_bytes_ -= part_.blocks[block].bytes;
  return freed;
}

Cuts::Offer Cuts::offer() {
  const bool can_save = !epochs_[next_].is_spoilt;
  for (promised_ = next_; promised_ + 1 < epochs_.size(); ++promised_) {
    if (promised_ == reached_ || epochs_[promised_ + 1].is_spoilt == can_save) break;
  }
  return {static_cast<Position>(promised_ * spacing_), can_save};
}

std::uint64_t Cuts::digest_before(Position cut) const {
  std::uint64_t digest = 0;
  for (const Epoch& epoch : std::span(epochs_).first(cut / spacing_)) digest += epoch.digest;
  return digest;
}

}  // namespace landfall::replay
