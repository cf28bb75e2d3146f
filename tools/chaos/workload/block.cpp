#include "chaos/workload/block.hpp"

#include <atomic>

#include "chaos/workload/payload.hpp"

namespace landfall::chaos {
namespace {

std::atomic<std::int64_t> total_bytes = 0;

}  // namespace

Block::Block(std::size_t size_bytes)
    : memory_(std::allocator<std::byte>().allocate(size_bytes + margin_bytes), {size_bytes}) {
  total_bytes += static_cast<std::int64_t>(size_bytes + margin_bytes);
  poison(whole().last(margin_bytes));
}

void Block::Release::operator()(std::byte* memory) const {
  total_bytes -= static_cast<std::int64_t>(size_bytes + margin_bytes);
  std::allocator<std::byte>().deallocate(memory, size_bytes + margin_bytes);
}

std::int64_t Block::bytes_in_use() { return total_bytes; }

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
