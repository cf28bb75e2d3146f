#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <vector>

#include "replay/graph/shapes.hpp"

namespace landfall::replay {

inline constexpr std::uint64_t kib = 1 << 10;
inline constexpr std::uint64_t mib = 1 << 20;
inline constexpr std::uint64_t record_bytes = 4 * kib;
inline constexpr std::uint64_t largest_tile_bytes = 256 * mib;

/// A generated task's block. A default one is no block, and is skipped as an input.
struct Output {
  Row row = 0;
  std::uint64_t bytes = 0;
};

/// What the shapes share: random numbers, an uneven layout, and the way to the sink.
///
/// Ranks come in groups of eight. The first of each is its hub, and has twice the others' lanes.
class Builder {
 public:
  Builder(const Recipe& recipe, const TaskSink& sink);

  [[nodiscard]] Rank ranks() const { return recipe_.ranks; }
  [[nodiscard]] std::uint64_t tasks() const { return recipe_.tasks; }
  [[nodiscard]] std::uint64_t added() const { return added_; }
  [[nodiscard]] bool full() const { return added_ >= recipe_.tasks; }

  /// Adds the time to fill and check the task's blocks to `work_us`. Does nothing once full, which
  /// leaves a valid graph, so a shape need not end on the exact count.
  Output add(Rank rank, std::uint64_t work_us, std::uint64_t bytes, std::span<const Output> inputs);
  Output add(Rank rank, std::uint64_t work_us, std::uint64_t bytes,
             std::initializer_list<Output> inputs) {
    return add(rank, work_us, bytes, std::span(inputs));
  }
  /// Sends the largest tile from one rank to another, off the graph's main paths.
  void add_checkpoint();

  // Argument evaluation has no fixed order, so draw at most one number in each call's arguments.
  std::uint64_t below(std::uint64_t limit);
  /// From half of `mean` to one and a half times it.
  std::uint64_t around(std::uint64_t mean) { return mean / 2 + below(mean + 1); }
  /// Each doubling between the two, which are powers of two, is as likely as any other.
  std::uint64_t size_between(std::uint64_t least, std::uint64_t most);

  /// Who owns a lane of work. Neighbouring lanes are mostly on different ranks.
  [[nodiscard]] Rank owner(std::uint64_t lane) const { return owners_[lane % owners_.size()]; }
  /// Enough lanes to keep every rank's cores busy, if there are enough tasks.
  [[nodiscard]] std::uint64_t lanes() const;
  [[nodiscard]] Rank hubs() const { return (ranks() + group_size - 1) / group_size; }
  /// The hubs in turn.
  [[nodiscard]] Rank hub(std::uint64_t turn) const { return turn % hubs() * group_size; }
  [[nodiscard]] static Rank group_of(Rank rank) { return rank / group_size; }
  /// One of the seven ranks after `hub`. Only in a job of one rank is it the hub itself.
  Rank member_near(Rank hub);

 private:
  static constexpr Rank group_size = 8;

  const Recipe& recipe_;
  const TaskSink& sink_;
  std::uint64_t random_state_;
  std::uint64_t added_ = 0;
  std::vector<Rank> owners_;
  std::vector<Row> rows_;
};

}  // namespace landfall::replay
