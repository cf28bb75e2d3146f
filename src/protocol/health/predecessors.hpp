#pragma once

#include <vector>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// The old processes of this rank that may still exist, and have not been told that they are
/// replaced. One that wakes calls the ranks that it knew, but those may all have moved by then.
class Predecessors {
 public:
  explicit Predecessors(const Config& config) {
    for (const wire::Member& member : config.former_members) {
      if (member.rank == config.rank) untold_.push_back({member});
    }
  }

  /// Those to call now, in place of any earlier calls. A stopped process has a call waiting when it
  /// wakes, so the repeats are for one that is cut off. Its host may be down for good.
  std::vector<wire::Member> due(Time now) {
    std::vector<wire::Member> members;
    if (now < next_call_) return members;
    next_call_ = now + pause_;
    pause_ = std::min<Duration>(8 * pause_, 1min);
    for (const Untold& untold : untold_) members.push_back(untold.member);
    return members;
  }

  void note_answer(std::uint64_t life) {
    std::erase_if(untold_, [life](const Untold& untold) { return untold.member.life == life; });
  }

  /// A firewall refuses too, so it takes a minute of refusals.
  void note_refusal(std::uint64_t life) {
    for (Untold& untold : untold_) {
      if (untold.member.life == life && ++untold.refusals == 4) return note_answer(life);
    }
  }

 private:
  struct Untold {
    wire::Member member;
    unsigned refusals = 0;
  };

  std::vector<Untold> untold_;
  Time next_call_{};
  Duration pause_ = 1s;
};

}  // namespace landfall::protocol
