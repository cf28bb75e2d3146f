#pragma once

#include <functional>
#include <map>
#include <vector>

#include "landfall/checkpoints.hpp"
#include "replay/resume/remainder.hpp"

// What a checkpoint calls a part is called an *image* here. Image N is what the first hand of the
// graph's part N has saved for it. The next image is the index, which says to which part each
// further image belongs. Those are the other hands'. A block's key is its position.
namespace landfall::replay {

/// Under this key, an image has a share of the digest so far.
inline constexpr BlockKey digest_key = UINT64_MAX;

/// What one rank saves in one view.
struct Images {
  Images(const Layout& layout, Rank rank);

  std::map<Rank, PartId> of_part;  ///< For each of this rank's parts.
  PartId index_image;
  std::vector<Rank> index;
};

/// Reads a checkpoint for one rank, whatever the layout in which it was saved. All ranks make the
/// same number of calls to `restore`.
class SavedState {
 public:
  using Restore = std::function<Restored(const std::vector<PartId>&)>;

  SavedState(const Layout& layout, Rank rank, Restore restore);

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] Position cut() const { return cut_; }
  /// This rank's share, of the tasks before the cut.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  /// The blocks of its given tasks. Call it once.
  std::vector<Pinned> blocks_for(const Remainder& rest);

 private:
  void take(const Restored& restored, const std::vector<Rank>& digested_parts);
  [[nodiscard]] std::vector<PartId> further_images_of(const std::vector<Rank>& parts) const;

  Restore restore_;
  PartId index_image_;
  std::vector<Rank> index_;
  bool is_finished_ = false;
  Position cut_ = 0;
  std::uint64_t digest_ = 0;
  absl::flat_hash_map<BlockKey, Pinned> blocks_;
};

}  // namespace landfall::replay
