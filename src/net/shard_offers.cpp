#include "net/shard_offers.hpp"

#include <algorithm>

#include "landfall/handover.hpp"
#include "net/progress_thread.hpp"
#include "net/shard_loop.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {

using namespace std::chrono_literals;
using protocol::ShardIndex;
using protocol::Time;

void ShardOffers::offer(ShardIndex shard, Time due) {
  Baton& baton = batons_[shard - 1];
  detail::hand_over_at(&baton);
  Time last = baton;
  if (last == wanted || !baton.compare_exchange_strong(last, due)) hand_back(shard);
}

void ShardOffers::hand_back(ShardIndex shard) {
  Baton& baton = batons_[shard - 1];
  detail::hand_over_at(&baton);
  if (baton.exchange(kept) == wanted) baton.notify_all();
}

bool ShardOffers::take_back(ShardIndex shard) {
  Baton& baton = batons_[shard - 1];
  Time last = baton;
  if (last == taken || !baton.compare_exchange_strong(last, kept)) return false;
  detail::take_over_at(&baton);
  return true;
}

void ShardOffers::insist(ShardIndex shard) {
  Baton& baton = batons_[shard - 1];
  while (!take_back(shard)) {
    if (Time last = taken; baton.compare_exchange_strong(last, wanted)) baton.wait(wanted);
  }
}

Job* ShardOffers::make_visit() {
  return Job::from([self = shared_from_this()] { self->visit(); });
}

void ShardOffers::add_visits(Batch& jobs) {
  constexpr std::size_t jobs_for_a_visit = 32;
  for (std::size_t left = jobs.size(); left-- > 0;) {
    jobs.push(jobs.pop());
    if (left % jobs_for_a_visit == 0) jobs.push(make_visit());
  }
}

bool ShardOffers::has_visitors(Time now) const {
  return !has_ended_ && now - visited_at_.load(std::memory_order_relaxed) < 500us;
}

void ShardOffers::visit() {
  // A queue may run a job inside a turn.
  if (has_ended_ || ShardLoop::of_this_thread() != nullptr) return;
  const Time now = os::ElapsedClock::now();
  if (now - visited_at_.load(std::memory_order_relaxed) > 100us)
    visited_at_.store(now, std::memory_order_relaxed);
  const auto first =
      std::ranges::min_element(batons_, {}, [](const Baton& one) { return one.load(); });
  Time due = *first;
  if (due > now) return;
  // A signal handler must not stop a thread that has a shard.
  const sigset_t signals = block_signals();
  if (first->compare_exchange_strong(due, taken)) {
    detail::take_over_at(&*first);
    abort_on_exception([&] { serve_(1 + static_cast<ShardIndex>(first - batons_.begin())); });
  }
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

}  // namespace landfall::net
