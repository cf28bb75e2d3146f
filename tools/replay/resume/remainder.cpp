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
  Merger(std::span<const Part* const> parts, std::span<const Rank> owners, Position cut)
      : parts_(parts), owners_(owners), cut_(cut) {
    const Part& first = *parts.front();
    rest_.part = {
        .totals = first.totals, .rank = owners[first.rank], .knows_relays = first.knows_relays};
    for (const Part* part : parts) new_index_.emplace_back(part->blocks.size(), not_added);
  }

  Remainder merge() && {
    const std::vector<Entry> tasks = list_tasks();
    for (const Entry& task : tasks) index_of(task.part, task.block);
    for (const Entry& task : tasks) add_task(task);
    return std::move(rest_);
  }

 private:
  std::vector<Entry> list_tasks() {
    std::vector<Entry> tasks;
    for (std::uint32_t index = 0; index < parts_.size(); ++index) {
      const Part& part = *parts_[index];
      const std::vector<Crossing> crossings = crossings_of(part);
      for (BlockIndex block = 0; block < part.blocks.size(); ++block) {
        const Position position = part.blocks[block].position;
        const bool is_given = crossings[block].crosses(cut_);
        if (is_given || (!part.is_incoming(block) && position >= cut_))
          tasks.push_back({position, index, block});
        rest_.given += is_given ? 1 : 0;
        rest_.skipped += !part.is_incoming(block) && position < cut_ ? 1 : 0;
      }
    }
    std::ranges::sort(tasks);
    return tasks;
  }

  BlockIndex index_of(std::uint32_t part, BlockIndex block) {
    BlockIndex& index = new_index_[part][block];
    if (index != not_added) return index;
    Part::Block& added = rest_.part.blocks.emplace_back(parts_[part]->blocks[block]);
    added.source = owners_[added.source];
    rest_.origins.push_back(parts_[part]->rank);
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
    if (from.is_incoming(task.block) || !add_sends(from, task.block))
      into.blocks[into.tasks.size()].is_relayed = 0;
    into.tasks.push_back({runs ? from.tasks[task.block].work_us : 0,
                          static_cast<std::uint32_t>(into.inputs.size()),
                          static_cast<std::uint32_t>(into.sends.size())});
  }

  /// Returns whether there are any.
  bool add_sends(const Part& from, BlockIndex task) {
    std::vector<Part::Send>& sends = rest_.part.sends;
    const auto first = std::ssize(sends);
    bool has_moved = false;
    for (auto index = from.sends_begin(task); index < from.tasks[task].sends_end; ++index) {
      const auto [destination, priority, needed_at] = from.sends[index];
      if (needed_at < cut_) continue;
      sends.push_back({owners_[destination], priority, needed_at});
      has_moved |= owners_[destination] != destination;
    }
    // Two sends to one rank share a tag. The first to be posted meets the first receive, so that
    // must be the one that is needed first, or the window could wait for the wrong one.
    if (has_moved)
      std::ranges::sort(sends.begin() + first, sends.end(), {}, &Part::Send::needed_at);
    return std::ssize(sends) > first;
  }

  std::span<const Part* const> parts_;
  std::span<const Rank> owners_;
  Position cut_;
  std::vector<std::vector<BlockIndex>> new_index_;  ///< For each block of each part.
  Remainder rest_;
};

}  // namespace

Remainder remainder_of(std::span<const Part* const> parts, std::span<const Rank> owners,
                       Position cut) {
  return Merger(parts, owners, cut).merge();
}

}  // namespace landfall::replay
