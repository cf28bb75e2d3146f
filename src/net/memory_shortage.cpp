#include "net/memory_shortage.hpp"

#include <sys/mman.h>

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <chrono>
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
std::atomic<bool> was_installed{false};
/// The program's own handler, which this one took the place of.
std::atomic<std::new_handler> programs_handler{nullptr};

thread_local int tries = 0;
thread_local Clock::time_point tried_at{};

void handle_failed_allocation();

void install() {
  const std::new_handler found = std::set_new_handler(&handle_failed_allocation);
  if (found != &handle_failed_allocation) programs_handler = found;
}

void release_reserve() {
  if (void* const memory = reserve.exchange(nullptr)) munmap(memory, reserve_bytes);
}

/// It returns if it has made room.
void call_programs_handler() {
  const std::new_handler handler = programs_handler;
  if (handler == nullptr) throw std::bad_alloc();
  // A handler that has done all that it can may name a successor, or none.
  const absl::Cleanup stay = [was_in_place = std::get_new_handler() == &handle_failed_allocation] {
    if (was_in_place) install();
  };
  handler();
}

void handle_failed_allocation() {
  try {
    return call_programs_handler();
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
  if (std::get_new_handler() == &handle_failed_allocation) std::set_new_handler(programs_handler);
  release_reserve();
}

}  // namespace

bool prepare() {
  // A handler that the program has set since may call this one, or put it back later.
  if (!was_installed.exchange(true) || std::get_new_handler() == nullptr) install();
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
