#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "chaos/workload/peers.hpp"
#include "chaos/workload/plan.hpp"

namespace landfall::chaos {

/// Runs this rank's side of each plan: those that it starts, and those that a peer announces.
class Exchanges {
 public:
  static constexpr SubscriptionLimits notice_limits{1 << 20, 4096};

  Exchanges(Context& context, Peers& peers);

  /// Sends the plan's messages to `ranks`, which is one rank unless the plan is a collective.
  void start(Plan plan, RankSet ranks);

 private:
  enum class End : std::uint8_t { sender, receiver };

  void handle_notice(const Message& notice);
  void schedule(Plan plan, Rank peer, End end);
  void play(const Plan& plan, Rank peer, End end);
  void cancel_later(const Plan& plan, std::vector<OperationId> operations);

  Context& context_;
  Peers& peers_;
  /// When the latest plan for a reused tag is due. The next must not overtake it.
  std::map<std::tuple<Rank, End, ChannelId, Tag>, Micros> lanes_;
};

}  // namespace landfall::chaos
