#pragma once

#include <set>
#include <vector>

#include "bootstrap/join/joiner.hpp"

namespace landfall::membership {

/// Has one running rank on each of some other hosts call a replacement at the address that it
/// advertises. Otherwise it could join, and be lost at the first message that needs such a call.
class CallBacks {
 public:
  /// For each call that this process answers.
  void note(const wire::Greeting& greeting);
  /// Throws, and names the ranks, if their calls have not come when the joiner's time is up.
  void await(bootstrap::Joiner& joiner, const std::vector<wire::Member>& running);

 private:
  std::set<Rank> owing_;
};

}  // namespace landfall::membership
