#include "replay/resume/remainder.hpp"

#include <algorithm>

#include "replay/run/cuts.hpp"

namespace landfall::replay {
namespace {

constexpr BlockIndex not_added = UINT32_MAX;

/// A block of one of the parts.
struct Entry {
  Position position;
  std::uint32_t part;  ///< An index into the rank's parts.
  BlockIndex block;

  auto operator<=>(const Entry&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

class Merger {
 public:
  Merger(Layout& layout, Rank rank, Position cut) : layout_(layout), rank_(rank), cut_(cut) {
    for (const Rank name : layout.parts_of(rank)) {
      const Part& part = *parts_.emplace_back(&layout.part(name));
      new_index_.emplace_back(part.blocks.size(), not_added);
    }
    const Part& first = parts_.empty() ? layout.part(0) : *parts_.front();
    rest_.part = {.totals = first.totals, .rank = rank, .knows_relays = first.knows_relays};
  }

  Remainder merge() && {
    std::vector<Entry> tasks;
    for (std::uint32_t index = 0; index < parts_.size(); ++index) list_tasks(index, tasks);
    std::ranges::sort(tasks);
    for (const Entry& task : tasks) index_of(task.part, task.block);
    for (const Entry& task : tasks) add_task(task);
    return std::move(rest_);
  }

 private:
  bool is_own(const Part& part, BlockIndex block) {
    return !part.is_incoming(block) &&
           layout_.runner_of(part.rank, part.blocks[block].position) == rank_;
  }

  void list_tasks(std::uint32_t index, std::vector<Entry>& tasks) {
    const Part& part = *parts_[index];
    std::vector<bool> is_needed(part.blocks.size());
    for (BlockIndex task = 0; task < part.tasks.size(); ++task) {
      if (!is_own(part, task)) continue;
      if (part.blocks[task].position >= cut_) {
        tasks.push_back({part.blocks[task].position, index, task});
        for (const BlockIndex input : part.inputs_of(task)) is_needed[input] = true;
        continue;
      }
      ++rest_.skipped;
      for (auto send = part.sends_begin(task); send < part.tasks[task].sends_end; ++send)
        is_needed[task] = is_needed[task] || part.sends[send].needed_at >= cut_;
    }
    const std::vector<Crossing> crossings = crossings_of(part);
    for (BlockIndex block = 0; block < part.blocks.size(); ++block) {
      if (!is_needed[block] || !crossings[block].crosses(cut_)) continue;
      tasks.push_back({part.blocks[block].position, index, block});
      ++rest_.given;
    }
  }

  BlockIndex index_of(std::uint32_t part, BlockIndex block) {
    BlockIndex& index = new_index_[part][block];
    if (index != not_added) return index;
    Part::Block& added = rest_.part.blocks.emplace_back(parts_[part]->blocks[block]);
    rest_.origins.push_back(parts_[part]->rank);
    rest_.makers.push_back(added.source);
    added.source = layout_.runner_of(added.source, added.position);
    return index = rest_.part.blocks.size() - 1;
  }

  void add_task(const Entry& task) {
    const Part& from = *parts_[task.part];
    Part& into = rest_.part;
    const bool runs = task.position >= cut_;
    if (runs) {
      for (const BlockIndex input : from.inputs_of(task.block))
        into.inputs.push_back(index_of(task.part, input));
    }
    if (!is_own(from, task.block) || !add_sends(from, task.block))
      into.blocks[into.tasks.size()].is_relayed = 0;
    into.tasks.push_back({runs ? from.tasks[task.block].work_us : 0,
                          static_cast<std::uint32_t>(into.inputs.size()),
                          static_cast<std::uint32_t>(into.sends.size())});
  }

  /// Returns whether there are any.
  bool add_sends(const Part& from, BlockIndex task) {
    std::vector<Part::Send>& sends = rest_.part.sends;
    const Position position = from.blocks[task].position;
    const auto first = std::ssize(sends);
    bool has_moved = layout_.is_spread(from.rank);
    if (has_moved && position >= cut_) {
      for (const Part::Send& send : layout_.sends_into(from.rank, position)) {
        if (send.destination != rank_) sends.push_back(send);
      }
    }
    for (auto index = from.sends_begin(task); index < from.tasks[task].sends_end; ++index) {
      const auto [destination, priority, needed_at] = from.sends[index];
      if (needed_at < cut_) continue;
      const Rank owner = layout_.hands()[destination].front().rank;
      if (layout_.is_spread(destination)) {
        std::ranges::copy(layout_.sends_into(destination, position), std::back_inserter(sends));
      } else {
        sends.push_back({owner, priority, needed_at});
      }
      has_moved |= owner != destination || layout_.is_spread(destination);
    }
    // Two sends to one rank share a tag. The first to be posted meets the first receive, so that
    // must be the one that is needed first, or the window could wait for the wrong one.
    if (has_moved)
      std::ranges::sort(sends.begin() + first, sends.end(), {}, &Part::Send::needed_at);
    return std::ssize(sends) > first;
  }

  Layout& layout_;
  Rank rank_;
  Position cut_;
  std::vector<const Part*> parts_;
  std::vector<std::vector<BlockIndex>> new_index_;  ///< For each block of each part.
  Remainder rest_;
};

}  // namespace

Remainder remainder_of(Layout& layout, Rank rank, Position cut) {
  return Merger(layout, rank, cut).merge();
}

}  // namespace landfall::replay
