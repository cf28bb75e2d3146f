#include "protocol/bulk/foreign_queue.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {
namespace {

/// A shorter queue may be that of other ranks behind the same port. Those would all answer each
/// other with longer ones.
constexpr Duration least_wait = 2ms;
/// A probe costs two or three round trips.
constexpr int waits_between_probes = 100;
constexpr Duration shortest_rest = 200ms;
constexpr Duration longest_rest = 5s;

}  // namespace

void ForeignQueue::note_wait(Duration wait, Time now) {
  if (wait < least_wait / 4 && delay_ == Duration::zero()) {
    rest_ = {};
    rests_until_ = never;
  } else if (rests_until_ == never) {
    rests_until_ = now + shortest_rest;  // A burst that passes is not worth a probe.
  } else if (!is_probing_ && now >= rests_until_ &&
             (wait >= least_wait || delay_ > Duration::zero())) {
    probes_ = failed_tries_ = 0;
    shortest_ = Duration::max();
    is_probing_ = true;
  }
}

/// Those may be a stopped peer's, which never arrive.
void ForeignQueue::note_company(Time now) {
  constexpr unsigned most_tries = 32;
  if (++failed_tries_ >= most_tries) back_off(now);
}

void ForeignQueue::note_probe(Duration wait, Time now) {
  // Jitter, or a wait for a core, seldom strikes several probes in a row.
  constexpr unsigned probes_to_be_sure = 3;
  shortest_ = std::min(shortest_, wait);
  if (shortest_ < least_wait / 2) {
    // A stream that has just halved its window leaves the queue empty for a moment.
    delay_ = std::exchange(was_empty_, true) ? Duration::zero() : delay_;
    return back_off(now);
  }
  was_empty_ = false;
  if (delay_ == Duration::zero() && ++probes_ < probes_to_be_sure) return;
  // The other stream's queue swings by half between two of its losses.
  delay_ = std::max(shortest_, (delay_ + shortest_) / 2);
  is_probing_ = false;
  rest_ = {};
  rests_until_ = now + std::min(waits_between_probes * delay_, longest_rest);
}

void ForeignQueue::back_off(Time now) {
  is_probing_ = false;
  rest_ = std::clamp(2 * rest_, shortest_rest, longest_rest);
  rests_until_ = now + rest_;
}

}  // namespace landfall::protocol
