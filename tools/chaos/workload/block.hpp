#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <span>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Memory for one message, followed by a poisoned margin. It is no part of the heap, or of the
/// process's private memory, so that what remains there is the library's.
class Block {
 public:
  explicit Block(std::size_t size_bytes);

  [[nodiscard]] std::span<std::byte> bytes() const { return whole().first(size_bytes()); }
  /// With the margin.
  [[nodiscard]] std::span<std::byte> whole() const {
    return {memory_.get(), size_bytes() + margin_bytes};
  }

  // Each affects the page in the middle of the first `size_bytes`, which must span several.
  void allow_writing(std::size_t size_bytes, bool is_allowed) const;
  /// The page loses its contents, and the next to touch it takes a fault.
  void evict_a_page(std::size_t size_bytes) const;

 private:
  static constexpr std::size_t margin_bytes = 16;

  struct Release {
    std::size_t size_bytes;
    void operator()(std::byte* memory) const;
  };

  [[nodiscard]] std::size_t size_bytes() const { return memory_.get_deleter().size_bytes; }

  std::unique_ptr<std::byte, Release> memory_;
};

/// Poisons the buffers of finished operations and keeps them for a while. A late write shows here,
/// and a late read shows as wrong bytes at the other end.
class Quarantine {
 public:
  Quarantine(Micros hold_us, std::size_t capacity_bytes)
      : hold_us_(hold_us), capacity_bytes_(capacity_bytes) {}

  void admit(Block block, Operation& operation);
  /// Checks and frees the blocks whose hold has ended by `time_us`, and any over the capacity.
  void release(Micros time_us);

 private:
  struct Entry {
    Block block;
    Operation* operation;
  };

  Micros hold_us_;
  std::size_t capacity_bytes_;
  std::size_t held_bytes_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace landfall::chaos
