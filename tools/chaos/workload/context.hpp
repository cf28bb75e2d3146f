#pragma once

#include "chaos/random.hpp"
#include "chaos/workload/recorder.hpp"
#include "chaos/workload/timer_queue.hpp"
#include "chaos/workload/transfers.hpp"
#include "landfall/node.hpp"

namespace landfall::chaos {

/// What the parts of one rank's workload share. All of it belongs to the one worker, which runs
/// callbacks in the order of the ready queue: a loss is seen before anything that follows it.
struct Context {
  const Node& node;
  Recorder& recorder;
  Random random;
  Posters posters{static_cast<unsigned>(random.between(0, 3))};
  Transfers transfers{node, recorder, posters, random.fork(1)};
  TimerQueue timers{};
  bool closing = false;  ///< Then nothing more is posted.
};

}  // namespace landfall::chaos
