#pragma once

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "landfall/checkpoints.hpp"
#include "member.hpp"

namespace landfall::programs {

struct Settings {
  std::size_t mib = 1024;
  std::size_t block_kib = 2048;
  unsigned rounds = 5;
  bool pinned = false;
};

inline double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

inline std::uint64_t word_of(Rank rank, BlockKey key, std::uint64_t version, std::size_t index) {
  return (((rank + 1) * 1000003ULL + key) * 1000003 + version) * 0x9e3779b97f4a7c15 * (index + 1);
}

/// A plain block changes in place. Each version of a pinned one has memory of its own.
class State {
 public:
  State(const Settings& settings, Rank rank)
      : settings_(settings),
        rank_(rank),
        blocks_(settings.mib * 1024 / settings.block_kib),
        versions_(blocks_.size()) {}

  /// All ranks change the same blocks, which are scattered.
  void change(double share) {
    std::vector<BlockKey> keys(blocks_.size());
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::shuffle(keys, dice_);
    keys.resize(static_cast<std::size_t>(share * static_cast<double>(keys.size())));
    for (const BlockKey key : keys) {
      if (settings_.pinned || !blocks_[key]) blocks_[key] = allocate();
      ++versions_[key];
      for (std::size_t index = 0; index < words(); ++index)
        blocks_[key].get()[index] = word_of(rank_, key, versions_[key], index);
    }
  }

  template <typename Saved = SavedBlock>
  [[nodiscard]] std::vector<Saved> blocks() const {
    std::vector<Saved> blocks;
    for (const auto& block : blocks_) {
      const std::span bytes = std::as_bytes(std::span(block.get(), words()));
      Saved& saved = blocks.emplace_back(Saved{rank_, blocks.size(), bytes});
      if constexpr (requires { saved.pinned; }) {
        if (settings_.pinned) saved.pinned = Pinned(bytes, block);
      }
    }
    return blocks;
  }

  void check(const Restored& restored, Rank owner) const {
    if (restored.blocks.size() != blocks_.size())
      fail("blocks are missing: " + restored.error.message);
    for (const auto& [part, key, bytes] : restored.blocks) {
      for (std::size_t index = 0; index < words(); ++index) {
        if (bytes.as<std::uint64_t>()[index] != word_of(owner, key, versions_.at(key), index))
          fail(fmt::format("block {} of rank {} is wrong", key, owner));
      }
    }
  }

 private:
  [[nodiscard]] std::size_t words() const { return settings_.block_kib * 1024 / 8; }

  /// Large blocks go back to the kernel when they are freed, so that only live ones are measured.
  [[nodiscard]] std::shared_ptr<std::uint64_t> allocate() const {
    const std::size_t bytes = words() * 8;
    if (bytes < (128 << 10))
      return {new std::uint64_t[words()], std::default_delete<std::uint64_t[]>()};
    void* data = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) fail("out of memory");
    return {static_cast<std::uint64_t*>(data), [bytes](void* all) { munmap(all, bytes); }};
  }

  Settings settings_;
  Rank rank_;
  std::vector<std::shared_ptr<std::uint64_t>> blocks_;
  std::vector<std::uint64_t> versions_;
  std::mt19937 dice_{1};  // NOLINT(cert-msc51-cpp): all ranks need the same numbers
};

}  // namespace landfall::programs
