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

/// The images that this process keeps in memory, for itself and for others. Any thread may use it,
/// but for `spread` and `pairs`.
class Copies {
 public:
  /// Throws `closed` after `give_up`.
  void add(const ImageName& name, Pinned image);
  /// Empty if this process lacks it.
  [[nodiscard]] Pinned find(const ImageName& name) const;
  /// Drops the images of every other checkpoint.
  void keep_only(const Label& label);
  /// Sets how much it may take, now that it has its share of that checkpoint.
  void measure_room(const Group& group, const Label& label);
  /// The same for a process that has no view yet.
  void measure_room();
  /// For an image of a member that leaves. False if this process has taken all that it may.
  bool take_room(std::uint64_t bytes);
  /// No later save can succeed, since it could count on this process.
  void give_up();
  [[nodiscard]] Images images() const;

  /// All members call it. Afterwards two hosts have each part, and this member has the `wanted`
  /// ones, which are in rising order. Throws `bad_checkpoint` if no member has some part.
  void spread(Group& group, const Label& label, std::span<const PartId> wanted);

  /// The pairs of ranks to which the last `spread` has left some part.
  [[nodiscard]] const std::set<std::pair<Rank, Rank>>& pairs() const { return pairs_; }

 private:
  [[nodiscard]] Images images_of(const Label& label) const;

  std::set<std::pair<Rank, Rank>> pairs_;
  mutable std::mutex mutex_;
  Images images_;
  std::uint64_t room_bytes_ = 0;
  bool is_given_up_ = false;
};

}  // namespace landfall::checkpoint
