#include "net/memory_shortage.hpp"

#include <sys/mman.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <new>
#include <thread>

#include "protocol/base/allocation.hpp"

namespace landfall::net::memory_shortage {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// It is never touched, so it takes address space only.
constexpr std::size_t reserve_bytes = 16 << 20;
constexpr auto pause = 10ms;
/// Peers take that for a hiccup.
constexpr int tries_before_the_reserve = 2s / pause;
/// Any longer, and this rank's own errors would be late.
constexpr int most_tries = 7s / pause;

std::atomic<void*> reserve{nullptr};
std::atomic<std::uint32_t> shortages{0};

/// The program's handlers, by the slot of the one that stands in for each. A later handler may call
/// the one that it found, or put it back, so a single stand-in could not tell whom to call.
constexpr std::size_t slots = 32;
std::array<std::atomic<std::new_handler>, slots> programs_handlers{};
std::size_t slots_used = 0;
std::mutex installing;

thread_local int tries = 0;
thread_local Clock::time_point tried_at{};

void handle_failed_allocation(std::size_t slot);

template <std::size_t... Slots>
constexpr std::array<std::new_handler, slots> stand_ins_for(std::index_sequence<Slots...> /*all*/) {
  return {[] { handle_failed_allocation(Slots); }...};
}
constexpr auto stand_ins = stand_ins_for(std::make_index_sequence<slots>());

/// `slots` for a handler that is not one of Landfall's.
std::size_t slot_of(std::new_handler handler) {
  return std::ranges::find(stand_ins, handler) - stand_ins.begin();
}

/// The handler itself if it needs none, or if the slots are used up.
std::new_handler stand_in_for(std::new_handler handler) {
  if (slot_of(handler) < slots) return handler;
  for (std::size_t slot = 0; slot < slots; ++slot) {
    if (slot == slots_used) programs_handlers[slots_used++] = handler;
    if (programs_handlers[slot] == handler) return stand_ins[slot];
  }
  return handler;
}

void release_reserve() {
  if (void* const memory = reserve.exchange(nullptr)) munmap(memory, reserve_bytes);
}

/// It returns if it has made room.
void call_programs_handler(std::size_t slot) {
  const std::new_handler handler = programs_handlers[slot];
  if (handler == nullptr) throw std::bad_alloc();
  // A handler that has done all that it can may name a successor, or none.
  const absl::Cleanup stay = keep_handler;
  handler();
}

void handle_failed_allocation(std::size_t slot) {
  try {
    return call_programs_handler(slot);
  } catch (const std::bad_alloc&) {
    if (!protocol::AllocationScope::waits()) throw;
  }
  // After a longer gap, the last try has succeeded and this is another allocation.
  tries = Clock::now() - tried_at < pause ? tries + 1 : 1;
  if (tries > most_tries) throw std::bad_alloc();
  if (tries == tries_before_the_reserve) {
    ++shortages;
    release_reserve();
  } else {
    std::this_thread::sleep_for(pause);
  }
  tried_at = Clock::now();
}

/// The library may be unloaded before the process ends.
[[gnu::destructor]] void uninstall() {
  if (const std::size_t slot = slot_of(std::get_new_handler()); slot < slots)
    std::set_new_handler(programs_handlers[slot]);
  release_reserve();
}

}  // namespace

void keep_handler() {
  if (slot_of(std::get_new_handler()) < slots) return;
  const std::lock_guard lock(installing);
  // If the program sets another meanwhile, that one counts.
  for (std::new_handler expected = std::get_new_handler(), wanted = expected;;) {
    const std::new_handler stand_in = stand_in_for(wanted);
    wanted = std::set_new_handler(stand_in);
    if (wanted == std::exchange(expected, stand_in)) return;
  }
}

bool prepare() {
  keep_handler();
  if (reserve.load() != nullptr) return true;
  void* const memory =
      mmap(nullptr, reserve_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  if (void* none = nullptr; !reserve.compare_exchange_strong(none, memory))
    munmap(memory, reserve_bytes);
  return true;
}

std::uint32_t count() { return shortages.load(std::memory_order_relaxed); }

}  // namespace landfall::net::memory_shortage
