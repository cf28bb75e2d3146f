#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>

#include "checkpoint/group.hpp"
#include "checkpoint/image.hpp"
#include "checkpoint/kept_part.hpp"

namespace landfall::checkpoint {

/// Names one part of one checkpoint.
struct ImageName {
  std::uint64_t nonce = 0;  ///< Of its checkpoint.
  std::uint64_t part = 0;

  [[nodiscard]] BlockKey key() const { return nonce + part; }
  auto operator<=>(const ImageName&) const = default;
};

/// A part's packed form, as a process that leaves passes it on.
class Parcel {
 public:
  explicit Parcel(std::shared_ptr<const KeptPart> kept) : kept_(std::move(kept)) {}
  explicit Parcel(Pinned packed) : packed_(std::move(packed)) {}

  [[nodiscard]] std::uint64_t size() const { return kept_ ? kept_->packed_size() : packed_.size(); }
  /// A process that has left gave it to this one, and no restore has paired its keepers since.
  [[nodiscard]] bool is_inherited() const { return !kept_; }
  void append_to(std::string& text, std::uint64_t offset, std::size_t size) const;

 private:
  friend class Copies;

  // It has one of the two. The control thread takes a part from a leaver, and leaves it packed.
  std::shared_ptr<const KeptPart> kept_;
  Pinned packed_;
};

using Images = std::map<ImageName, Parcel>;

/// Some bytes of a parcel, from a process that leaves.
struct Piece {
  ImageName name;
  std::uint64_t image_bytes = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

/// The parts that this process keeps in memory, for itself and for others. Any thread may use it.
class Copies {
 public:
  static constexpr std::uint64_t refused = UINT64_MAX;

  void add(const Label& label, const KeptParts& parts);
  /// Of its packed form, or 0 if this process lacks it.
  [[nodiscard]] std::uint64_t size_of(const ImageName& name) const;
  /// It leaves out those that are still packed.
  [[nodiscard]] KeptParts parts_of(const Label& label) const;
  void unpack(const Label& label, Check check);
  /// Drops the parts of every other checkpoint.
  void keep_only(const Label& label);
  /// Drops these parts, but for those that are promised.
  void drop_surplus(const Label& label, std::span<const PartId> parts);
  /// Another process is about to count on this one's copy. Returns as `size_of` does.
  std::uint64_t promise(const ImageName& name);
  /// Drops each part of that checkpoint whose bytes are wrong.
  void drop_damaged(const Label& label, Check check);
  /// Sets how much it may take, now that it has its share.
  void measure_room(const Group& group);
  /// The same for a process that has no view yet.
  void measure_room();
  /// Returns how many of the parcel's first bytes this process now has, or `refused` if it has no
  /// room. The pieces of one parcel may come from several processes, and the first takes all its
  /// room.
  std::uint64_t take(const Piece& piece, std::span<const std::byte> bytes);
  [[nodiscard]] Images images() const;
  [[nodiscard]] Images images_of(const Label& label) const;

  /// The folder has the step of the checkpoint with this nonce, so its copies are never the last.
  void note_in_folder(std::uint64_t nonce) { nonce_in_folder_ = nonce; }
  [[nodiscard]] bool is_in_folder(std::uint64_t nonce) const { return nonce == nonce_in_folder_; }

 private:
  struct Unfinished {
    std::shared_ptr<void> memory;
    std::span<std::byte> bytes;
    std::uint64_t filled = 0;
  };

  /// With null, it drops the part.
  void replace(const ImageName& name, std::shared_ptr<const KeptPart> kept);

  std::atomic<std::uint64_t> nonce_in_folder_ = 0;
  mutable std::mutex mutex_;
  Images images_;
  std::map<ImageName, Unfinished> unfinished_;
  std::set<ImageName> promised_;
  /// For each checkpoint, since it may not be known yet which one counts.
  std::uint64_t room_bytes_ = 0;
  std::map<std::uint64_t, std::uint64_t> taken_bytes_;  ///< By nonce.
};

}  // namespace landfall::checkpoint
