#include "net/slow_faults.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

constexpr auto shortest_slow_touch = 2ms;
/// One fault counts for no more than this, so it takes several.
constexpr protocol::Duration longest_counted = 50ms;
constexpr protocol::Duration longest_memory = 1s;

long sleeps_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

bool SlowFaults::are_common() const {
  return excess_.load() > 2 * longest_counted &&
         os::ElapsedClock::now() - last_at_.load() < longest_memory;
}

bool SlowFaults::touch_pages(std::span<const iovec> memory, memory::Access access) {
  const protocol::Time began = os::ElapsedClock::now();
  const protocol::Duration gap = std::max(began - last_at_.load(), protocol::Duration::zero());
  // Telling a sleep from a wait for a core takes system calls, so that begins at the first doubt.
  const bool is_wary = gap < longest_memory;
  const long sleeps = is_wary ? sleeps_of_this_thread() : 0;
  const bool is_good = memory::touch_pages(memory, access);
  const protocol::Time now = os::ElapsedClock::now();
  if (now - began < shortest_slow_touch) return is_good;
  protocol::Duration excess = std::max(excess_.load() - gap, protocol::Duration::zero());
  if (is_wary && sleeps_of_this_thread() != sleeps)
    excess += std::min(now - began, longest_counted);
  excess_ = std::min(excess, longest_memory);
  last_at_ = now;
  return is_good;
}

}  // namespace landfall::net
