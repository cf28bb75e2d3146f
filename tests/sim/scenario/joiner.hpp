#pragma once

#include <list>

#include "membership/roll_call.hpp"
#include "tests/sim/scenario/stage.hpp"
#include "tests/sim/world/answerer.hpp"
#include "tests/sim/world/caller.hpp"

namespace landfall::sim {

/// It outlasts two of the longest faults that a schedule has.
inline constexpr Duration join_timeout = 40s;

/// A replacement's `join`, once it has its entry. The library's own `RollCall` decides its course.
class Joiner {
 public:
  struct Hooks {
    /// Comes before each look at the log.
    std::function<void()> update_log;
    std::function<void(bool has_joined)> on_end;
  };

  /// `job` names this process, and may change meanwhile.
  Joiner(Stage& stage, Station& station, const Life& life, const membership::Job& job,
         const wire::Secret& secret, Hooks hooks);

 private:
  struct Call {
    wire::Member called;
    Caller* caller;
    Time deadline;
  };

  void tick();
  void take_turn();
  void take(const Call& call);
  void finish(bool has_joined);

  Stage& stage_;
  const Life& life_;
  Station& station_;
  wire::Secret secret_;
  Hooks hooks_;
  membership::RollCall roll_;
  Answerer answerer_;
  std::deque<Caller> callers_;
  std::list<Call> calls_;
  bool has_finished_ = false;
};

}  // namespace landfall::sim
