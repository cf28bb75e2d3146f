#include "net/seating.hpp"

#include <sched.h>

#include <algorithm>

#include "os/affinity.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

/// A thread that has slept for longer is too light to be in anybody's way.
constexpr protocol::Duration seat_kept_for = 4ms;
/// A move takes tens of microseconds.
constexpr protocol::Duration least_time_between_moves = 2ms;

}  // namespace

void Seating::settle(protocol::LoopIndex loop, protocol::Time now) {
  constexpr auto relaxed = std::memory_order_relaxed;
  Seat& own = seats_[loop];
  const auto core = static_cast<unsigned>(sched_getcpu());
  own.core.store(core, relaxed);
  own.taken_until.store(now + seat_kept_for, relaxed);

  const auto is_taken = [&](unsigned candidate) {
    return std::ranges::any_of(seats_, [&](const Seat& other) {
      return &other != &own && other.core.load(relaxed) == candidate &&
             now < other.taken_until.load(relaxed);
    });
  };
  if (loop == protocol::control_loop || now < own.next_look || !is_taken(core)) return;
  own.next_look = now + least_time_between_moves;

  const std::vector<unsigned> allowed = os::allowed_cores();
  std::vector<unsigned> vacant = allowed;
  std::erase_if(vacant, is_taken);
  if (vacant.empty() || !os::confine_this_thread(vacant)) return;
  os::confine_this_thread(allowed);
  own.core.store(sched_getcpu(), relaxed);
}

}  // namespace landfall::net
