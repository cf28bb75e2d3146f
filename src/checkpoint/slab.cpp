#include "checkpoint/slab.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>

#include "memory/resident_pages.hpp"

namespace landfall::checkpoint {
namespace {

using memory::huge_page_bytes;
using memory::page_bytes;

/// Faults on small pages would cost more than filling them does.
constexpr std::size_t least_mapped_bytes = 2 * huge_page_bytes;

void advise_whole_pages(std::span<std::byte> bytes, int advice) {
  void* start = bytes.data();
  std::size_t size = bytes.size();
  if (std::align(page_bytes, page_bytes, start, size) != nullptr)
    madvise(start, size / page_bytes * page_bytes, advice);
}

}  // namespace

FreshMemory fresh_memory(std::size_t size) {
  if (size < least_mapped_bytes) {
    void* data = nullptr;
    if (::posix_memalign(&data, image_alignment, size + 1) != 0) throw std::bad_alloc();
    return {{static_cast<std::byte*>(data), size}, {data, ::free}};
  }
  std::size_t space = size + huge_page_bytes;
  void* start = mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  const std::shared_ptr<void> mapping(start, [space](void* whole) { munmap(whole, space); });
  auto* const data = static_cast<std::byte*>(std::align(huge_page_bytes, size, start, space));
  // A few bytes past the last huge page must not take another, so the tail gets small ones.
  std::byte* const tail = data + size / huge_page_bytes * huge_page_bytes;
  madvise(mapping.get(), tail - static_cast<std::byte*>(mapping.get()), MADV_HUGEPAGE);
  madvise(tail, data + space - tail, MADV_NOHUGEPAGE);
  return {{data, size}, mapping};
}

Slab::Slab(std::size_t size, std::size_t blocks) : memory_(fresh_memory(size)) {
  free_.reserve(blocks);
}

Pinned Slab::take(std::size_t size) {
  const Range range{taken_, taken_ + aligned(size)};
  taken_ = range.end;
  used_ += range.end - range.begin;
  const auto give_back = [slab = shared_from_this(), range](const void*) {
    slab->used_ -= range.end - range.begin;
    const std::scoped_lock lock(slab->mutex_);
    slab->free_.push_back(range);
  };
  const std::span bytes = memory_.bytes.subspan(range.begin, size);
  return {bytes, std::shared_ptr<const void>(bytes.data(), give_back)};
}

void Slab::trim() {
  const std::scoped_lock lock(mutex_);
  if (free_.size() == trimmed_) return;
  // The kernel would fill the holes again, to make huge pages of them.
  if (trimmed_ == 0 && memory_.bytes.size() >= least_mapped_bytes)
    advise_whole_pages(memory_.bytes, MADV_NOHUGEPAGE);
  std::ranges::sort(free_, {}, &Range::begin);
  trimmed_ = 0;
  for (std::size_t next = 0; next < free_.size();) {
    Range run = free_[next++];
    for (; next < free_.size() && free_[next].begin == run.end; ++next)
      run = {run.begin, free_[next].end};
    if (!std::exchange(run.is_trimmed, true))
      advise_whole_pages(memory_.bytes.subspan(run.begin, run.end - run.begin), MADV_DONTNEED);
    free_[trimmed_++] = run;
  }
  free_.resize(trimmed_);
}

}  // namespace landfall::checkpoint
