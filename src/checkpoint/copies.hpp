#pragma once

#include <map>
#include <set>
#include <span>

#include "checkpoint/group.hpp"
#include "checkpoint/image.hpp"

namespace landfall::checkpoint {

/// The images that this process keeps in memory, for itself and for others.
class Copies {
 public:
  void add(const Label& label, PartId part, Pinned image) {
    images_[label.nonce][part] = std::move(image);
  }
  [[nodiscard]] const Pinned& at(const Label& label, PartId part) const {
    return images_.at(label.nonce).at(part);
  }
  [[nodiscard]] bool has_blocks(const Label& label, PartId part) const {
    const auto held = images_.find(label.nonce);
    return held != images_.end() && held->second.contains(part) &&
           at(label, part).size() > empty_image_bytes;
  }
  /// Drops the images of every other checkpoint.
  void keep_only(const Label& label) {
    std::erase_if(images_, [&](const auto& entry) { return entry.first != label.nonce; });
  }

  /// All members call it. Afterwards two hosts have each part, and this member has the `wanted`
  /// ones, which are in rising order. Throws `bad_checkpoint` if no member has some part.
  void spread(Group& group, const Label& label, std::span<const PartId> wanted);

  /// The pairs of ranks to which the last `spread` has left some part.
  [[nodiscard]] const std::set<std::pair<Rank, Rank>>& pairs() const { return pairs_; }

 private:
  std::set<std::pair<Rank, Rank>> pairs_;
  std::map<std::uint64_t, std::map<PartId, Pinned>> images_;  ///< By the checkpoint's nonce.
};

}  // namespace landfall::checkpoint
