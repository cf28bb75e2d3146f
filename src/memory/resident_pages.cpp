#include "memory/resident_pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cassert>
#include <utility>

namespace landfall::memory {
namespace {

/// So that a small pool does not trade the same few pages back and forth.
constexpr std::size_t least_spare_pages = 4;

}  // namespace

void ResidentPages::add_region(std::span<std::byte> region) {
  regions_.push_back({region, std::vector<Page>(region.size() / huge_page_bytes)});
}

void ResidentPages::for_each_page(std::span<std::byte> range, const auto& visit) {
  const auto region = std::ranges::find_if(regions_, [&](const Region& each) {
    return each.bytes.data() <= range.data() &&
           range.data() < each.bytes.data() + each.bytes.size();
  });
  assert(region != regions_.end());
  std::size_t at = range.data() - region->bytes.data();
  for (const std::size_t end = at + range.size(); at < end;) {
    const std::size_t bytes = std::min(end - at, huge_page_bytes - at % huge_page_bytes);
    visit(region->pages[at / huge_page_bytes], static_cast<std::uint32_t>(bytes));
    at += bytes;
  }
}

bool ResidentPages::cover(std::span<std::byte> range) {
  bool all = true;
  for_each_page(range, [&](const Page& page, std::uint32_t) { all &= page.is_resident; });
  return all;
}

void ResidentPages::use(std::span<std::byte> range) noexcept {
  for_each_page(range, [&](Page& page, std::uint32_t bytes) {
    if (page.used_bytes == 0) ++in_use_;
    page.used_bytes += bytes;
    if (!std::exchange(page.is_resident, true)) ++resident_;
  });
  most_in_use_ = std::max(most_in_use_, in_use_);
  release_surplus();
}

void ResidentPages::stop_using(std::span<std::byte> range) noexcept {
  for_each_page(range, [&](Page& page, std::uint32_t bytes) {
    page.used_bytes -= bytes;
    if (page.used_bytes == 0) --in_use_;
  });
}

void ResidentPages::release_surplus() noexcept {
  const std::size_t allowed =
      most_in_use_ + std::max(most_in_use_ / spare_one_in_, least_spare_pages);
  for (Region& region : regions_) {
    for (std::size_t index = region.pages.size(); resident_ > allowed && index-- > 0;) {
      Page& page = region.pages[index];
      if (!page.is_resident || page.used_bytes > 0) continue;
      madvise(&region.bytes[index * huge_page_bytes], huge_page_bytes, MADV_DONTNEED);
      page.is_resident = false;
      --resident_;
    }
  }
}

}  // namespace landfall::memory
