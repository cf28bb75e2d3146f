// Operations live in one lock-free pool for the whole process. It is never freed, since a callback
// may wait in a ready queue for longer than its node lives. An id is a slot and a count of its
// uses, so looking one up takes no hashing and a stale id finds nothing. A slot whose count is used
// up is never taken again, so no id repeats.
//
// The program's posts and the library's own have separate stocks of slots. So the size of the first
// is the limit on pending operations, and no post has to count them.

#include <atomic>

#include "landfall/handover.hpp"
#include "landfall/job_stack.hpp"
#include "protocol/base/kept_slot.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/prefetch.hpp"

namespace landfall::protocol {
namespace {

struct alignas(64) Stock {
  /// The first free slot plus one, under a count of changes that defeats the ABA problem.
  std::atomic<std::uint64_t> free_list{0};
  alignas(64) std::atomic<std::uint32_t> next_new;
  const std::uint32_t end;
};

struct alignas(64) Slot {
  std::atomic<const void*> claimant{nullptr};
  std::atomic<std::uint32_t> next_free{0};
  std::uint32_t uses = 0;
  alignas(Operation) std::array<std::byte, sizeof(Operation)> memory;
};

/// Of a slot, up to the operation's callback.
constexpr std::size_t engines_bytes = 384;

constexpr std::uint32_t slots_per_block = 256;
using Block = std::array<Slot, slots_per_block>;

/// Beyond the limit on posts, for the messages that subscriptions hold.
constexpr std::uint32_t max_slots = 64 * max_pending_operations;
constexpr std::uint32_t no_slot = max_slots;

std::array<std::atomic<Block*>, max_slots / slots_per_block> blocks;
constinit Stock programs{.next_new = 0, .end = max_pending_operations};
constinit Stock librarys{.next_new = max_pending_operations, .end = max_slots};
alignas(64) constinit JobStack waiting_for_room;
thread_local std::uint32_t kept_slot = no_slot;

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

std::uint32_t take_slot(Stock& stock) {
  if (kept_slot != no_slot && &stock_of(kept_slot) == &stock)
    return std::exchange(kept_slot, no_slot);
  auto& free_list = stock.free_list;
  std::uint64_t head = free_list.load();
  while (index_of(head) != 0) {
    const std::uint32_t index = index_of(head) - 1;
    prefetch(&slot_at(index));  // Whichever core ran its last callback has it.
    const std::uint32_t next = slot_at(index).next_free.load(std::memory_order_relaxed);
    if (free_list.compare_exchange_weak(head, pack((head >> 32) + 1, next))) return index;
  }
  return make_slot(stock);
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

/// Returns its slot, unless that is used up.
std::uint32_t destroy(Operation& operation) {
  const std::uint64_t id = operation.id;
  operation.~Operation();
  return id >> 32 == UINT32_MAX ? no_slot : index_of(id);
}

void free_slot(std::uint32_t index) {
  if (index == no_slot) return;
  detail::hand_over_at(&slot_at(index));
  auto& free_list = stock_of(index).free_list;
  std::uint64_t head = free_list.load();
  do {
    slot_at(index).next_free.store(index_of(head), std::memory_order_relaxed);
  } while (!free_list.compare_exchange_weak(head, pack((head >> 32) + 1, index + 1)));
  if (!waiting_for_room.empty() && &stock_of(index) == &programs) waiting_for_room.take().run_all();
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
  if (index_of(programs.free_list.load()) != 0 || programs.next_new.load() < programs.end)
    waiting_for_room.take().run_all();
}

void Operation::recycle() { free_slot(destroy(*this)); }

KeptSlot::KeptSlot(Operation& finished) {
  const std::uint32_t index = destroy(finished);
  // Near the limit, another thread's post could be refused for want of it.
  const bool are_scarce =
      programs.next_new.load(std::memory_order_relaxed) > max_pending_operations / 2;
  free_slot(are_scarce ? index : std::exchange(kept_slot, index));
}

KeptSlot::~KeptSlot() { free_slot(std::exchange(kept_slot, no_slot)); }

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
