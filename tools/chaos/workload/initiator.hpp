#pragma once

#include "chaos/workload/exchanges.hpp"
#include "chaos/workload/workload.hpp"

namespace landfall::chaos {

/// Starts plans at this rank's share of the job's rates, with some peers far busier than others.
class Initiator {
 public:
  Initiator(Context& context, const Peers& peers, Exchanges& exchanges, const Load& load,
            unsigned incarnation);

  void start_due_plans();

 private:
  /// A token bucket, which may go negative once.
  struct Allowance {
    double per_second = 0;
    double left = 0;

    void earn(double seconds) { left = std::min(left + per_second * seconds, per_second / 10); }
  };

  Rank draw_peer();
  [[nodiscard]] bool can_afford(const Plan& plan, RankSet ranks) const;

  Context& context_;
  const Peers& peers_;
  Exchanges& exchanges_;
  Load load_;
  MessageId next_id_;
  Allowance messages_;
  Allowance record_bytes_;
  Allowance tile_bytes_;
  Micros earned_until_us_ = now_us();
};

}  // namespace landfall::chaos
