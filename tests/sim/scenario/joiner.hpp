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
  /// It asks its relays when `bootstrap::Call` begins to, but further apart.
  struct Call {
    wire::Member called;
    std::vector<wire::Member> relays;
    Time began;
    Time next_relay;
    std::vector<Caller*> callers{};  ///< The direct one first.
  };

  void tick();
  void take_turn();
  void dial(Call& call, const wire::Member& first);
  /// True once the call is over.
  bool update(Call& call);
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
