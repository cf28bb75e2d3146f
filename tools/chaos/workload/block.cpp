#include "chaos/workload/block.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <memory_resource>

#include "chaos/workload/payload.hpp"

namespace landfall::chaos {
namespace {

/// The kernel counts shared pages apart from private ones.
class SharedPages final : public std::pmr::memory_resource {
  void* do_allocate(std::size_t bytes, std::size_t /*alignment*/) override {
    void* const pages =
        ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    return pages;
  }
  void do_deallocate(void* pages, std::size_t bytes, std::size_t /*alignment*/) override {
    ::munmap(pages, bytes);
  }
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
};

std::pmr::polymorphic_allocator<std::byte> allocator() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return std::pmr::new_delete_resource();  // The sanitizers watch only the heap.
#else
  static SharedPages pages;
  static std::pmr::synchronized_pool_resource pools({.largest_required_pool_block = 1 << 20},
                                                    &pages);
  return &pools;
#endif
}

std::span<std::byte> middle_page(std::span<std::byte> bytes) {
  static const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  std::byte* const middle = &bytes[bytes.size() / 2];
  return {middle - reinterpret_cast<std::uintptr_t>(middle) % page_bytes, page_bytes};
}

}  // namespace

Block::Block(std::size_t size_bytes)
    : memory_(allocator().allocate(size_bytes + margin_bytes), {size_bytes}) {
  poison(whole().last(margin_bytes));
}

void Block::Release::operator()(std::byte* memory) const {
  allocator().deallocate(memory, size_bytes + margin_bytes);
}

void Block::allow_writing(std::size_t size_bytes, bool is_allowed) const {
  const auto page = middle_page(bytes().first(size_bytes));
  ::mprotect(page.data(), page.size(), is_allowed ? PROT_READ | PROT_WRITE : PROT_READ);
}

void Block::evict_a_page(std::size_t size_bytes) const {
  const auto page = middle_page(bytes().first(size_bytes));
  ::madvise(page.data(), page.size(), MADV_REMOVE);
}

void Quarantine::admit(Block block, Operation& operation) {
  poison(block.whole());
  held_bytes_ += block.whole().size();
  entries_.push_back({std::move(block), &operation});
}

void Quarantine::release(Micros time_us) {
  while (!entries_.empty()) {
    const auto& [block, operation] = entries_.front();
    if (held_bytes_ <= capacity_bytes_ && time_us - operation->ready_us < hold_us_) return;
    if (!is_poisoned(block.whole())) operation->flaws |= touched_afterwards;
    held_bytes_ -= block.whole().size();
    entries_.pop_front();
  }
}

}  // namespace landfall::chaos
