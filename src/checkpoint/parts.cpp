#include "checkpoint/parts.hpp"

#include <algorithm>
#include <numeric>

#include "checkpoint/failure.hpp"
#include "checkpoint/folder.hpp"

namespace landfall::checkpoint {

std::span<const SavedBlock> Share::blocks_of(PartId part) const {
  return {std::ranges::lower_bound(blocks, part, {}, &SavedBlock::part),
          std::ranges::upper_bound(blocks, part, {}, &SavedBlock::part)};
}

void Parts::begin_view() {
  asked_count_ = 0;
  has_checkpoint_ = false;
  unrestored_ = {};
  seen_ = {};
}

void Parts::note_asked(std::span<const PartId> parts) {
  if (!parts.empty() && parts.back() < max_parts)
    asked_count_ = std::max<std::uint64_t>(asked_count_, parts.back() + 1);
}

void Parts::note_restored(Group& group, const Label& last, std::span<const PartId> parts) {
  note_asked(parts);
  // One more, so that the members meet even if nothing has been saved.
  std::vector<std::uint32_t> seen = seen_;
  seen.resize(last.parts + 1);
  for (const PartId part : parts) seen[std::min<std::uint64_t>(part, last.parts)] = contents;
  // The program knows what it has saved itself, unless its parts may have gone with its ranks.
  if (last.nonce == planned_.nonce) saved_ = planned_;
  if (last.nonce == saved_.nonce && group.view().members().size() >= saved_.members)
    std::ranges::replace(seen, nothing, own_save);
  seen_ = group.reduce(std::move(seen), Reduce::max);
  seen_.pop_back();
  std::erase_if(unrestored_, [&](PartId part) { return seen_[part] != nothing; });
  has_checkpoint_ = true;
}

void Parts::note_unreadable(std::span<const PartId> parts) {
  for (const PartId part : parts) {
    if (part >= max_parts) continue;
    if (part >= seen_.size()) seen_.resize(part + 1);
    seen_[part] = std::max<std::uint32_t>(seen_[part], failure);
  }
}

bool Parts::has_unreadable() const { return std::ranges::count(seen_, failure) > 0; }

void Parts::note_found(const Label& last) {
  if (has_checkpoint_) {
    std::erase_if(unrestored_, [&](PartId part) { return part >= last.parts; });
    return;
  }
  unrestored_.resize(last.parts);
  std::iota(unrestored_.begin(), unrestored_.end(), 0);
}

void Parts::note_planned(const Group& group, const Plan& plan) {
  planned_ = {plan.label.nonce, group.view().members().size()};
}

void Parts::note_saved() {
  saved_ = planned_;
  has_checkpoint_ = true;
  unrestored_ = {};
  seen_ = {};
}

Plan Parts::plan(Group& group, const Label& last, std::uint64_t step,
                 std::vector<SavedBlock> blocks) const {
  const std::uint64_t own_count = blocks.empty() ? 0 : std::uint64_t{blocks.back().part} + 1;
  const auto merge = [](Label lower, const Label& higher) {
    lower.parts = std::max(lower.parts, higher.parts);
    return lower;
  };
  const Label own{last.sequence + 1, new_nonce(), step,
                  std::max({own_count, asked_count_, last.parts})};
  const Label label = group.reduce(std::vector{own}, merge).front();
  if (label.parts > max_parts) {
    fail(ErrorCode::invalid_argument,
         "a checkpoint has at most {} parts, and one has the number {}", max_parts,
         label.parts - 1);
  }

  // A saver adds 1, and its seat in the high half. The last counts those that have another step.
  const std::uint64_t mark = std::uint64_t{group.seat()} << 32U | 1U;
  std::vector<std::uint64_t> saves(label.parts + 1);
  for (const SavedBlock& block : blocks) saves[block.part] = mark;
  saves.back() = step != label.step ? 1 : 0;
  const std::vector<std::uint64_t> sums = group.reduce(std::move(saves), Reduce::sum);
  if (sums.back() != 0) {
    fail(ErrorCode::invalid_argument, "rank {} saves step {}, and other members another",
         group.rank_at(0), label.step);
  }

  Plan plan{label, {std::move(blocks)}};
  for (PartId part = 0; part < label.parts; ++part) {
    const auto savers = static_cast<std::uint32_t>(sums[part]);
    if (savers > 1) {
      fail(ErrorCode::invalid_argument, "{} members save part {}, and only one may", savers, part);
    }
    // An empty part has an image too, so that a missing one is always a loss.
    const bool is_empty = savers == 0;
    const auto saver =
        static_cast<Seat>(is_empty ? part % group.view().members().size() : sums[part] >> 32U);
    if (saver == group.seat()) plan.share.parts.push_back(part);
    if (group.hosts().partner_of(saver) == group.seat()) plan.share.checked.push_back(part);
    if (is_empty && std::ranges::binary_search(unrestored_, part)) plan.dropped.push_back(part);
  }
  return plan;
}

}  // namespace landfall::checkpoint
