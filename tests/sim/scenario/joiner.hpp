#pragma once

#include <list>

#include "bootstrap/join/roll_call.hpp"
#include "tests/sim/scenario/stage.hpp"
#include "tests/sim/world/answerer.hpp"
#include "tests/sim/world/caller.hpp"

namespace landfall::sim {

/// It outlasts two of the longest faults that a schedule has.
inline constexpr Duration join_timeout = 40s;

/// The call with which `sender` announces that it has replaced the older processes of its rank.
wire::Greeting fence_from(const wire::Member& sender, Rank target, Rank job_size);

/// A replacement's `join`, once it has a roster. The library's own `RollCall` decides its course.
class Joiner {
 public:
  struct Hooks {
    /// Gives the process its generation in the roster, as it begins to fence.
    std::function<const Life&()> take_generation;
    std::function<void(bool has_joined)> on_end;
  };

  /// `roster` has the newest process of each rank, and may change meanwhile.
  Joiner(Stage& stage, Station& station, const wire::Member& claimant,
         const std::vector<wire::Member>& roster, const wire::Secret& secret, Hooks hooks);

 private:
  struct Call {
    wire::Member called;
    Caller* caller;
    Time deadline;
  };

  void begin();
  void begin_fencing();
  void hang_up();
  void tick();
  void take_turn();
  void take(const Call& call);
  void finish(bool has_joined);

  Stage& stage_;
  const Life* life_ = nullptr;  ///< Once it fences.
  Station& station_;
  wire::Member self_;
  const wire::Member old_;
  const std::vector<wire::Member>& roster_;
  wire::Secret secret_;
  Hooks hooks_;
  Answerer answerer_;
  std::vector<wire::Member> known_;
  std::optional<bootstrap::RollCall> roll_;
  std::deque<Caller> callers_;
  std::list<Call> calls_;
  bool has_finished_ = false;
};

}  // namespace landfall::sim
