#include "net/cpu_placement.hpp"

#include <sched.h>

#include <algorithm>

#include "os/affinity.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

/// A thread that sleeps for longer uses too little CPU to delay another on its core.
constexpr protocol::Duration claim_lifetime = 4ms;
/// A move takes tens of microseconds.
constexpr protocol::Duration least_time_between_moves = 2ms;

}  // namespace

void CpuPlacement::update(protocol::LoopIndex loop, protocol::Time now) {
  constexpr auto relaxed = std::memory_order_relaxed;
  Claim& own = claims_[loop];
  const auto core = static_cast<unsigned>(sched_getcpu());
  own.core.store(core, relaxed);
  own.expires_at.store(now + claim_lifetime, relaxed);

  const auto is_claimed = [&](unsigned candidate) {
    return std::ranges::any_of(claims_, [&](const Claim& other) {
      return &other != &own && other.core.load(relaxed) == candidate &&
             now < other.expires_at.load(relaxed);
    });
  };
  if (loop == protocol::control_loop || now < own.next_move_at || !is_claimed(core)) return;
  own.next_move_at = now + least_time_between_moves;

  const std::vector<unsigned> allowed = os::allowed_cores();
  std::vector<unsigned> free_cores = allowed;
  std::erase_if(free_cores, is_claimed);
  if (free_cores.empty() || !os::confine_this_thread(free_cores)) return;
  os::confine_this_thread(allowed);
  own.core.store(sched_getcpu(), relaxed);
}

}  // namespace landfall::net
