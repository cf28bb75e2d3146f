#include "memory/resident_pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <memory>
#include <utility>

namespace landfall::memory {
namespace {

/// So that a small pool does not trade the same few pages back and forth.
constexpr std::size_t least_spare_pages = 4;
constexpr std::size_t spare_one_in = 8;

}  // namespace

void ResidentPages::add_region(std::span<std::byte> region) {
  regions_.push_back({region, std::vector<Page>(region.size() / huge_page_bytes)});
}

ResidentPages::SmallPages ResidentPages::small_pages_of(std::span<std::byte> part) {
  const std::size_t start = reinterpret_cast<std::uintptr_t>(part.data()) % huge_page_bytes;
  const std::size_t first = start / page_bytes;
  const std::size_t count = (start + part.size() - 1) / page_bytes + 1 - first;
  return ~SmallPages() >> (SmallPages().size() - count) << first;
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
    visit(region->pages[at / huge_page_bytes], region->bytes.subspan(at, bytes));
    at += bytes;
  }
}

bool ResidentPages::cover(std::span<std::byte> range) {
  bool all = true;
  for_each_page(range, [&](const Page& page, std::span<std::byte> part) {
    all &= page.is_resident && !(page.is_split && (page.absent & small_pages_of(part)).any());
  });
  return all;
}

void ResidentPages::use(std::span<std::byte> range) noexcept {
  for_each_page(range, [&](Page& page, std::span<std::byte> part) {
    if (page.used_bytes == 0) ++in_use_;
    page.used_bytes += part.size();
    if (!std::exchange(page.is_resident, true)) ++resident_;
    if (!page.is_split) return;
    const SmallPages returning = page.absent & small_pages_of(part);
    absent_ -= returning.count();
    page.absent ^= returning;
  });
  most_in_use_ = std::max(most_in_use_, in_use_);
  release_surplus();
}

void ResidentPages::stop_using(std::span<std::byte> range) noexcept {
  for_each_page(range, [&](Page& page, std::span<std::byte> part) {
    page.used_bytes -= part.size();
    if (page.used_bytes == 0) --in_use_;
  });
}

void ResidentPages::release_surplus() noexcept {
  const std::size_t allowed =
      most_in_use_ + std::max(most_in_use_ / spare_one_in, least_spare_pages);
  const auto has_surplus = [&] {
    return resident_ > allowed || (resident_ > in_use_ && is_over_limit());
  };
  for (Region& region : regions_) {
    for (std::size_t index = region.pages.size(); has_surplus() && index-- > 0;) {
      Page& page = region.pages[index];
      if (!page.is_resident || page.used_bytes > 0) continue;
      std::byte* const start = &region.bytes[index * huge_page_bytes];
      madvise(start, huge_page_bytes, MADV_DONTNEED);
      if (page.is_split) madvise(start, huge_page_bytes, MADV_HUGEPAGE);
      absent_ -= page.absent.count();
      --resident_;
      page = {};
    }
  }
}

void ResidentPages::release_edges(std::span<std::byte> hole) noexcept {
  // The kernel would round a smaller page up to its own, and take a block's bytes with it.
  static const bool has_small_pages = sysconf(_SC_PAGESIZE) == page_bytes;
  if (!has_small_pages) return;
  void* start = hole.data();
  std::size_t bytes = hole.size();
  if (std::align(page_bytes, page_bytes, start, bytes) == nullptr) return;
  const std::span whole_pages(static_cast<std::byte*>(start), bytes / page_bytes * page_bytes);
  for_each_page(whole_pages, [&](Page& page, std::span<std::byte> part) {
    if (page.used_bytes == 0) return;
    const SmallPages leaving = small_pages_of(part) & ~page.absent;
    if (leaving.none()) return;
    // Or the kernel would put the huge page together again.
    if (!std::exchange(page.is_split, true)) {
      const std::size_t offset = reinterpret_cast<std::uintptr_t>(part.data()) % huge_page_bytes;
      madvise(part.data() - offset, huge_page_bytes, MADV_NOHUGEPAGE);
    }
    madvise(part.data(), part.size(), MADV_DONTNEED);
    absent_ += leaving.count();
    page.absent |= leaving;
  });
}

}  // namespace landfall::memory
