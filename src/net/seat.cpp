#include "net/seat.hpp"

#include <sched.h>

#include "os/affinity.hpp"

namespace landfall::net {

using namespace std::chrono_literals;

std::vector<unsigned> part_of(std::span<const unsigned> cores, unsigned mover, unsigned movers,
                              unsigned avoided, std::optional<unsigned> chains) {
  std::vector others(cores.begin(), cores.end());
  if (others.size() > 1) std::erase(others, avoided);
  if (chains && others.size() > movers) std::erase(others, *chains);
  // Runs of neighbours, so that the parts hardly change when another core is avoided.
  const std::size_t first = mover * others.size() / movers;
  const std::size_t last = std::max((mover + 1) * others.size() / movers, first + 1);
  return {others.begin() + first, others.begin() + last};
}

Seat::~Seat() {
  if (is_apart_) os::confine_this_thread(os::allowed_cores(crowding_.control_thread()));
}

void Seat::review(protocol::Time now) {
  const bool is_crowded = crowding_.is_crowded(now) && crowding_.control_thread() != 0;
  if (!is_crowded && !was_ever_apart_) return;
  crowding_.note_core_of_mover(mover_);
  const unsigned avoided = crowding_.control_core();
  const std::optional<unsigned> chains = crowding_.chain().core(now);
  const auto own = static_cast<unsigned>(sched_getcpu());
  const bool is_in_the_way = is_crowded && (own == avoided || own == chains);
  if (is_crowded == is_apart_ && now - reviewed_at_ < (is_in_the_way ? 1ms : 50ms)) return;
  reviewed_at_ = now;
  is_apart_ = is_crowded;
  was_ever_apart_ = true;
  const std::vector<unsigned> cores = os::allowed_cores(crowding_.control_thread());
  if (cores.empty()) return;
  os::confine_this_thread(is_apart_ ? part_of(cores, mover_, movers_, avoided, chains) : cores);
}

}  // namespace landfall::net
