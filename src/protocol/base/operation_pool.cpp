// Operations live in one lock-free pool for the whole process. It is never freed, since a callback
// may wait in a ready queue for longer than its node lives. An id is a slot and a count of its
// uses, so looking one up takes no hashing and a stale id finds nothing. A slot whose count is used
// up is never taken again, so no id repeats.
//
// The program's posts and the library's own have separate stocks of slots. So the size of the first
// is the limit on pending operations, and no post has to count them.

#include <sched.h>

#include <algorithm>
#include <atomic>

#include "landfall/handover.hpp"
#include "landfall/job_stack.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/prefetch.hpp"

namespace landfall::protocol {
namespace {

/// The top of a stack of free slots.
struct alignas(8) Top {
  std::uint64_t changes : 30 = 0;         ///< Defeats the ABA problem.
  std::uint64_t first_plus_one : 27 = 0;  ///< 0 if it is empty.
  std::uint64_t depth : 7 = 0;            ///< It wraps.
};

struct alignas(64) FreeList {
  std::atomic<Top> top{};
};

/// Threads that share a shelf may each add one more.
constexpr std::uint32_t slots_on_a_shelf = 96;

struct Stock {
  /// A few slots stay with the core that freed them. It has them in its cache, its next post is
  /// near, and many workers would otherwise fight over one list.
  std::array<FreeList, 64> shelves{};
  FreeList others{};
  alignas(64) std::atomic<std::uint32_t> next_new;
  const std::uint32_t end;

  FreeList& own_shelf() { return shelves[static_cast<unsigned>(sched_getcpu()) % shelves.size()]; }
};

struct alignas(64) Slot {
  std::atomic<const void*> claimant{nullptr};
  std::atomic<std::uint32_t> next_free{0};
  std::uint32_t uses = 0;
  alignas(Operation) std::array<std::byte, sizeof(Operation)> memory;
};

/// Of a slot, up to the operation's callback.
constexpr std::size_t engines_bytes = 384;
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
static_assert(offsetof(Slot, memory) + offsetof(Operation, callback) <= engines_bytes);
#pragma GCC diagnostic pop

constexpr std::uint32_t slots_per_block = 256;
using Block = std::array<Slot, slots_per_block>;

/// Beyond the limit on posts, for the messages that subscriptions hold.
constexpr std::uint32_t max_slots = 64 * max_pending_operations;
constexpr std::uint32_t no_slot = max_slots;

std::array<std::atomic<Block*>, max_slots / slots_per_block> blocks;
constinit Stock programs{.next_new = 0, .end = max_pending_operations};
constinit Stock librarys{.next_new = max_pending_operations, .end = max_slots};
alignas(64) constinit JobStack waiting_for_room;

std::uint32_t index_of(std::uint64_t id) { return static_cast<std::uint32_t>(id); }
std::uint64_t pack(std::uint64_t count, std::uint32_t index) { return count << 32 | index; }
Slot& slot_at(std::uint32_t index) {
  return (*blocks[index / slots_per_block].load())[index % slots_per_block];
}

Stock& stock_of(std::uint32_t index) {
  return index < max_pending_operations ? programs : librarys;
}

/// Null if no such slot has been made.
Slot* slot_of(std::uint64_t id) {
  const std::uint32_t index = index_of(id);
  const bool exists = index < max_slots && blocks[index / slots_per_block].load() != nullptr;
  return exists ? &slot_at(index) : nullptr;
}

std::uint32_t make_slot(Stock& stock) {
  std::uint32_t index = stock.next_new.load();
  do {
    if (index >= stock.end) return no_slot;
    // The block comes first, or a failure to allocate it would lose the slot for good.
    auto& block = blocks[index / slots_per_block];
    if (block.load() == nullptr) {
      auto* const fresh = new Block;
      for (Slot& slot : *fresh) detail::hand_over_at(&slot);
      Block* none = nullptr;
      if (!block.compare_exchange_strong(none, fresh)) delete fresh;
    }
  } while (!stock.next_new.compare_exchange_weak(index, index + 1));
  return index;
}

std::uint32_t pop(FreeList& list) {
  Top top = list.top.load();
  while (top.first_plus_one != 0) {
    const std::uint32_t index = top.first_plus_one - 1;
    prefetch(&slot_at(index));  // Whichever core ran its last callback has it.
    const std::uint32_t next = slot_at(index).next_free.load(std::memory_order_relaxed);
    if (list.top.compare_exchange_weak(top, {top.changes + 1U, next, top.depth - 1U})) return index;
  }
  return no_slot;
}

void push(FreeList& list, std::uint32_t index) {
  Top top = list.top.load();
  do {
    slot_at(index).next_free.store(top.first_plus_one, std::memory_order_relaxed);
  } while (!list.top.compare_exchange_weak(top, {top.changes + 1U, index + 1, top.depth + 1U}));
}

std::uint32_t take_slot(Stock& stock) {
  std::uint32_t index = pop(stock.own_shelf());
  if (index == no_slot) index = pop(stock.others);
  if (index == no_slot) index = make_slot(stock);
  for (auto* shelf = stock.shelves.begin(); index == no_slot && shelf != stock.shelves.end();)
    index = pop(*shelf++);
  return index;
}

bool has_room(const Stock& stock) {
  const auto has_any = [](const FreeList& list) { return list.top.load().first_plus_one != 0; };
  return stock.next_new.load() < stock.end || has_any(stock.others) ||
         std::ranges::any_of(stock.shelves, has_any);
}

Operation* construct(Operation::Kind kind, Stock& stock) {
  const std::uint32_t index = take_slot(stock);
  if (index == no_slot) return nullptr;
  Slot& slot = slot_at(index);
  detail::take_over_at(&slot);
  auto* const operation = ::new (slot.memory.data()) Operation;
  operation->id = pack(++slot.uses, index);
  operation->kind = kind;
  return operation;
}

}  // namespace

Operation* Operation::allocate(Kind kind) { return construct(kind, programs); }

Operation* Operation::allocate_beyond_limit(Kind kind) {
  Operation* const operation = construct(kind, librarys);
  if (operation == nullptr) throw std::bad_alloc();
  return operation;
}

void Operation::on_room(Job& job) {
  waiting_for_room.push(Batch(&job));
  if (has_room(programs)) waiting_for_room.take().run_all();
}

void Operation::recycle() {
  const std::uint32_t index = index_of(id);
  const bool is_used_up = id >> 32 == UINT32_MAX;
  this->~Operation();
  if (is_used_up) return;
  detail::hand_over_at(&slot_at(index));
  Stock& stock = stock_of(index);
  FreeList& shelf = stock.own_shelf();
  // Once a stock is all made, one list lets no free slot slip past a search.
  const bool may_stay = shelf.top.load().depth < slots_on_a_shelf &&
                        stock.next_new.load(std::memory_order_relaxed) < stock.end;
  push(may_stay ? shelf : stock.others, index);
  if (!waiting_for_room.empty() && &stock == &programs) waiting_for_room.take().run_all();
}

const void* Operation::claimant_of(std::uint64_t id) {
  const Slot* const slot = slot_of(id);
  return slot == nullptr ? nullptr : slot->claimant.load(std::memory_order_relaxed);
}

Operation* Operation::find(std::uint64_t id) {
  Slot* const slot = &slot_at(index_of(id));
  auto* const operation = std::launder(reinterpret_cast<Operation*>(slot->memory.data()));
  return operation->id == id ? operation : nullptr;
}

void Operation::prefetch_slot(std::uint64_t id) {
  if (const Slot* const slot = slot_of(id)) prefetch<Slot, engines_bytes>(slot);
}

void Operation::prefetch_slot(const Operation& operation) {
  prefetch<Slot, engines_bytes>(reinterpret_cast<const Slot*>(
      reinterpret_cast<const std::byte*>(&operation) - offsetof(Slot, memory)));
}

void Operation::set_claimant(const void* claimant) const {
  slot_at(index_of(id)).claimant.store(claimant, std::memory_order_relaxed);
}

}  // namespace landfall::protocol
