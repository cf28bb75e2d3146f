#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace landfall::memory {

inline constexpr std::size_t page_bytes = 4 << 10;
inline constexpr std::size_t huge_page_bytes = 2 << 20;

/// Knows which huge pages of a pool take memory. Free pages stay resident for the next block, but
/// holes that no block fits would add up without limit. So whenever the resident pages exceed the
/// most that were ever in use at once by a share, or `most_bytes`, free ones go back to the kernel.
class ResidentPages {
 public:
  explicit ResidentPages(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  /// `region` is whole huge pages, none of them touched. If this throws, nothing has changed.
  void add_region(std::span<std::byte> region);

  /// Whether `range` can be used without a page fault.
  [[nodiscard]] bool cover(std::span<std::byte> range);
  void use(std::span<std::byte> range) noexcept;
  void stop_using(std::span<std::byte> range) noexcept;

  /// True after a `use` only if every resident huge page has something in it.
  [[nodiscard]] bool is_over_limit() const {
    return resident_ * huge_page_bytes - absent_ * page_bytes > most_bytes_;
  }
  /// Gives back what a free range has of the huge pages that it shares with blocks.
  void release_edges(std::span<std::byte> hole) noexcept;
  void release_free_pages() noexcept {
    most_bytes_ = 0;
    release_surplus();
  }

 private:
  using SmallPages = std::bitset<huge_page_bytes / page_bytes>;
  struct Page {
    std::uint32_t used_bytes = 0;
    bool is_resident = false;
    bool is_split = false;
    SmallPages absent{};  ///< Of one that is resident and split.
  };
  struct Region {
    std::span<std::byte> bytes;
    std::vector<Page> pages;
  };

  /// Those that a part of one huge page touches.
  static SmallPages small_pages_of(std::span<std::byte> part);
  /// Calls `visit(page, the part of the range in it)`.
  void for_each_page(std::span<std::byte> range, const auto& visit);
  void release_surplus() noexcept;

  std::size_t most_bytes_;
  std::vector<Region> regions_;
  std::size_t resident_ = 0;
  std::size_t absent_ = 0;  ///< Small pages.
  std::size_t in_use_ = 0;
  std::size_t most_in_use_ = 0;
};

}  // namespace landfall::memory
