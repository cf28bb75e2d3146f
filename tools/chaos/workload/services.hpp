#pragma once

#include <vector>

#include "chaos/workload/peers.hpp"

namespace landfall::chaos {

/// Takes the messages that come unannounced: by subscription, by offer and from any source.
class Services {
 public:
  static constexpr SubscriptionLimits limits{256 << 10, 64};

  Services(Context& context, const Peers& peers);

  /// Keeps several receives posted for every live peer.
  void keep_receives_posted();

 private:
  void handle(Message message);
  void handle(Offer offer);
  void await_quiet_partner();
  void post_receive(RankSet sources);
  Micros draw_hesitation();

  Context& context_;
  const Peers& peers_;
  std::vector<RankSet> posted_;
};

}  // namespace landfall::chaos
