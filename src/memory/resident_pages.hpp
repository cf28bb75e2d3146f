#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace landfall::memory {

inline constexpr std::size_t huge_page_bytes = 2 << 20;

/// Knows which huge pages of a pool take memory. Free pages stay resident for the next block, but
/// holes that no block fits would add up without limit. So whenever the resident pages exceed the
/// most that were ever in use at once by a share, free ones go back to the kernel.
class ResidentPages {
 public:
  explicit ResidentPages(std::size_t spare_one_in) : spare_one_in_(spare_one_in) {}

  /// `region` is whole huge pages, none of them touched. If this throws, nothing has changed.
  void add_region(std::span<std::byte> region);

  /// Whether `range` can be used without a page fault.
  [[nodiscard]] bool cover(std::span<std::byte> range);
  void use(std::span<std::byte> range) noexcept;
  void stop_using(std::span<std::byte> range) noexcept;

 private:
  struct Page {
    std::uint32_t used_bytes = 0;
    bool is_resident = false;
  };
  struct Region {
    std::span<std::byte> bytes;
    std::vector<Page> pages;
  };

  /// Calls `visit(page, bytes of the range in it)`.
  void for_each_page(std::span<std::byte> range, const auto& visit);
  void release_surplus() noexcept;

  std::size_t spare_one_in_;
  std::vector<Region> regions_;
  std::size_t resident_ = 0;
  std::size_t in_use_ = 0;
  std::size_t most_in_use_ = 0;
};

}  // namespace landfall::memory
