#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <span>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Memory for one message, followed by a poisoned margin.
class Block {
 public:
  explicit Block(std::size_t size_bytes);

  [[nodiscard]] std::span<std::byte> bytes() const { return whole().first(size_bytes()); }
  /// With the margin.
  [[nodiscard]] std::span<std::byte> whole() const {
    return {memory_.get(), size_bytes() + margin_bytes};
  }

  /// What all blocks of this process add up to, so that it can be told from the library's memory.
  static std::int64_t bytes_in_use();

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
  Quarantine(Micros stay_us, std::size_t room_bytes) : stay_us_(stay_us), room_bytes_(room_bytes) {}

  void admit(Block block, Operation& operation);
  /// Inspects and frees the blocks that have stayed long enough by `time_us`, or have no room.
  void discharge(Micros time_us);

 private:
  struct Inmate {
    Block block;
    Operation* operation;
  };

  Micros stay_us_;
  std::size_t room_bytes_;
  std::size_t held_bytes_ = 0;
  std::deque<Inmate> inmates_;
};

}  // namespace landfall::chaos
