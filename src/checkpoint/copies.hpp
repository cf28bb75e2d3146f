#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>

#include "checkpoint/group.hpp"
#include "checkpoint/image.hpp"

namespace landfall::checkpoint {

struct ImageName {
  std::uint64_t nonce = 0;  ///< Of its checkpoint.
  std::uint64_t part = 0;

  [[nodiscard]] BlockKey key() const { return nonce + part; }
  auto operator<=>(const ImageName&) const = default;
};

using Images = std::map<ImageName, Pinned>;

/// Some bytes of an image, from a process that leaves.
struct Piece {
  ImageName name;
  std::uint64_t image_bytes = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

/// The images that this process keeps in memory, for itself and for others. Any thread may use it,
/// but for `spread` and `pairs`.
class Copies {
 public:
  static constexpr std::uint64_t refused = UINT64_MAX;

  void add(const ImageName& name, Pinned image);
  /// Empty if this process lacks it.
  [[nodiscard]] Pinned find(const ImageName& name) const;
  /// Drops the images of every other checkpoint.
  void keep_only(const Label& label);
  /// Drops each image of that checkpoint whose bytes are wrong.
  void drop_damaged(const Label& label);
  /// Sets how much it may take, now that it has its share.
  void measure_room(const Group& group);
  /// The same for a process that has no view yet.
  void measure_room();
  /// Returns how many of the image's first bytes this process now has, or `refused` if it has no
  /// room. The pieces of one image may come from several processes, and the first takes all its
  /// room.
  std::uint64_t take(const Piece& piece, std::span<const std::byte> bytes);
  [[nodiscard]] Images images() const;
  [[nodiscard]] Images images_of(const Label& label) const;

  /// All members call it. Afterwards two hosts have each part, and this member has the `wanted`
  /// ones, which are in rising order. Throws `bad_checkpoint` if no member has some part.
  /// `last_step` runs once this member has its images, and before the call returns on any member.
  void spread(Group& group, const Label& label, std::span<const PartId> wanted,
              const std::function<void()>& last_step);

  /// The pairs of ranks to which the last `spread` has left some part.
  [[nodiscard]] const std::set<std::pair<Rank, Rank>>& pairs() const { return pairs_; }

 private:
  struct Unfinished {
    std::shared_ptr<void> memory;
    std::span<std::byte> bytes;
    std::uint64_t filled = 0;
  };

  std::set<std::pair<Rank, Rank>> pairs_;
  mutable std::mutex mutex_;
  Images images_;
  std::map<ImageName, Unfinished> unfinished_;
  /// For each checkpoint, since it may not be known yet which one counts.
  std::uint64_t room_bytes_ = 0;
  std::map<std::uint64_t, std::uint64_t> taken_bytes_;  ///< By nonce.
};

}  // namespace landfall::checkpoint
