#pragma once

#include <cstdint>
#include <vector>

#include "replay/plan/part.hpp"

namespace landfall::replay {

/// The cuts at which a rank saves a block: those after `from`, up to and including `through`.
///
/// A cut is a position. It parts the tasks before it from the rest, and its checkpoint holds the
/// blocks that cross it. A block's owner saves it for its own tasks and for the ranks whose first
/// use is still to come. A rank that has used it saves its own copy. So each rank decides alone.
struct Crossing {
  Position from = 0;
  Position through = 0;

  [[nodiscard]] bool crosses(Position cut) const { return from < cut && cut <= through; }
};

/// Indexed by block. `from` rises among the part's own blocks, and among its incoming ones.
std::vector<Crossing> crossings_of(const Part& part);

/// Lets a rank's workers run past the places where a checkpoint may be taken: the multiples of a
/// spacing. It keeps the blocks that cross each, until all ranks have decided about that cut.
///
/// A rank has *reached* a cut once it has done as many tasks as lie before it. It has *completed*
/// the cut once those very tasks are done, which for one of low priority may be far later.
class Cuts {
 public:
  /// This rank has reached every cut from the next up to `furthest`.
  struct Offer {
    Position furthest = 0;
    bool can_save =
        false;  ///< At each of them. Otherwise each has lost a block for lack of memory.
  };

  /// A rank that is far ahead of the others keeps at most `spare_bytes` for cuts beyond the next.
  Cuts(const Part& part, Position start, Position spacing, std::uint64_t spare_bytes);

  /// Returns true if the rank may have reached or completed a cut with that.
  bool handle_task_done(BlockIndex task, std::uint64_t digest);
  /// For a block that the tasks have no more use for. If it is true, `pass` returns it later.
  bool keeps(BlockIndex block);
  /// Call it once the next cut is reached. The offer holds until `pass`.
  Offer offer();
  /// Ends the cuts up to and including this one. Returns the blocks that can go.
  std::vector<BlockIndex> pass(Position cut);

  [[nodiscard]] bool any_left() const { return next_ < epochs_.size(); }
  [[nodiscard]] bool has_reached_next() const { return reached_ >= next_; }
  [[nodiscard]] bool has_completed(Position cut) const { return completed_ >= cut / spacing_; }
  /// Of this run's tasks before a cut that it has completed.
  [[nodiscard]] std::uint64_t digest_before(Position cut) const;
  /// It never changes, so it needs no lock.
  [[nodiscard]] const std::vector<Crossing>& crossings() const { return crossings_; }

 private:
  /// The positions from one cut up to the next.
  struct Epoch {
    std::uint64_t digest = 0;
    std::uint32_t open_tasks = 0;
    bool is_spoilt = false;  ///< Of the cut that it begins with.
  };

  [[nodiscard]] Epoch& epoch_of(BlockIndex task);
  /// Returns true if either has moved.
  bool update_reached_and_completed();
  /// The numbers of the first and last undecided cuts that a block crosses.
  [[nodiscard]] std::pair<std::size_t, std::size_t> cuts_of(BlockIndex block) const;

  const Part& part_;
  Position start_;
  Position spacing_;
  std::uint64_t spare_bytes_;
  std::vector<Crossing> crossings_;
  std::vector<Epoch> epochs_;
  BlockIndex tasks_done_ = 0;
  // Numbers of cuts.
  std::size_t next_;
  std::size_t reached_ = 0;
  std::size_t completed_ = 0;
  std::size_t promised_ = 0;  ///< The last cut of the latest offer.
  std::vector<BlockIndex> kept_;
  std::uint64_t kept_bytes_ = 0;
};

}  // namespace landfall::replay
