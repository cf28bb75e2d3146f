#pragma once

#include "tests/sim/scenario/stage.hpp"
#include "tests/sim/world/answerer.hpp"
#include "tests/sim/world/caller.hpp"

namespace landfall::sim {

/// The call with which `sender` announces that it has replaced the older processes of its rank.
wire::Greeting fence_from(const wire::Member& sender, Rank target, Rank job_size);

/// A replacement's `join`. It calls every rank until that has acknowledged it, and returns when all
/// have, or a lease after its start or the last acknowledgement. Only `accepted` is one.
class Joiner {
 public:
  /// `roster` has the newest process of each rank, and may change meanwhile.
  Joiner(Stage& stage, const Life& life, Station& station, const std::vector<wire::Member>& roster,
         const wire::Secret& secret, Function<void()> on_joined);

 private:
  struct Target {
    Caller* call = nullptr;
    std::uint32_t generation = 0;  ///< Of the process that was called.
    bool has_acknowledged = false;
  };

  void call_again();
  void handle_answer(Rank rank, const wire::Greeting& answer);
  [[nodiscard]] bool has_acknowledged(Rank rank) const;
  void wait_out_the_lease();
  void finish();

  Stage& stage_;
  const Life& life_;
  Station& station_;
  const std::vector<wire::Member>& roster_;
  wire::Secret secret_;
  Function<void()> on_joined_;
  Answerer answerer_;
  std::deque<Caller> calls_;
  std::vector<Target> targets_;
  Time deadline_ = never;
  bool has_finished_ = false;
};

}  // namespace landfall::sim
