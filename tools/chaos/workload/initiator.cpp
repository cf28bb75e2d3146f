#include "chaos/workload/initiator.hpp"

#include <algorithm>

#include "chaos/workload/quiet_links.hpp"

namespace landfall::chaos {
namespace {

/// Larger plans have a separate token bucket, so that records flow while it refills.
constexpr std::uint64_t heavy_plan_bytes = 2 << 20;
/// Caps the sends pending to a stalled peer, so that traffic to the others goes on.
constexpr std::uint64_t most_bytes_towards_a_peer = 128 << 20;
/// A service receives only a few messages at a time. Without this cap, sends to a rank that is
/// short of CPU would queue for so long that the checker would report a hang.
constexpr std::uint32_t most_service_sends_towards_a_peer = 64;
constexpr std::uint64_t most_awaited_operations = 50'000;

/// Every fourth rank does four times the work of the others.
double share_of(Rank rank, Rank size) {
  const Rank busy_ranks = (size + 2) / 4;
  return (rank % 4 == 1 ? 4.0 : 1.0) / (size + 3 * busy_ranks);
}

}  // namespace

Initiator::Initiator(Context& context, const Peers& peers, Exchanges& exchanges, const Load& load,
                     unsigned incarnation)
    : context_(context),
      peers_(peers),
      exchanges_(exchanges),
      load_(load),
      next_id_(Plan::first_id(load.seed, context.node.rank(), incarnation)) {
  const double share = share_of(context.node.rank(), context.node.size());
  messages_.per_second = share * static_cast<double>(load.messages_per_second);
  record_bytes_.per_second = share * static_cast<double>(load.bytes_per_second) / 2;
  tile_bytes_.per_second = record_bytes_.per_second;
}

/// Rank 0 is everybody's hot spot. Some pairs meet so rarely that they fall idle in between.
Rank Initiator::draw_peer() {
  const Rank rank = context_.node.rank();
  const Rank size = context_.node.size();
  if (context_.random.one_in(4)) return 0;
  const auto peer = static_cast<Rank>(context_.random.between(0, size - 1));
  const bool never_met = std::ranges::count(quiet_links(size), only(rank) | only(peer)) > 0;
  const bool rarely_met = (rank + peer) % 3 == 2;
  return never_met || (rarely_met && !context_.random.one_in(200)) ? (rank + 1) % size : peer;
}

bool Initiator::can_afford(const Plan& plan, RankSet ranks) const {
  const bool is_heavy = plan.total_bytes() > heavy_plan_bytes;
  const bool is_light = plan.total_bytes() <= 8192 * plan.items.size() && !is_heavy;
  const Micros last_post_us = now_us() + std::max(plan.send_delay_us, plan.receive_delay_us);
  return last_post_us < load_.until_us && plan.total_bytes() <= load_.largest_bytes &&
         (ranks & ~peers_.live()) == 0 &&
         (is_light || (is_heavy ? tile_bytes_ : record_bytes_).left >= 0);
}

void Initiator::start_due_plans() {
  const double seconds = in_seconds(now_us() - earned_until_us_);
  earned_until_us_ = now_us();
  for (Allowance* allowance : {&messages_, &record_bytes_, &tile_bytes_}) allowance->earn(seconds);

  // Bounded, because with every peer gone most plans are passed over.
  for (int tries = 0; tries < 200 && messages_.left > 0; ++tries) {
    if (context_.recorder.awaited() > most_awaited_operations) return;
    const Rank rank = context_.node.rank();
    const Rank peer = draw_peer();
    if (!has(peers_.live(), peer) ||
        context_.transfers.bytes_towards(peer) > most_bytes_towards_a_peer)
      continue;
    Plan plan(next_id_ += Plan::id_step);
    const RankSet ranks =
        plan.is_collective() ? plan.members(rank, context_.node.size()) : only(peer);
    if (!can_afford(plan, ranks) || (plan.is_collective() && ranks == only(rank))) continue;
    if (!plan.needs_notice() &&
        context_.transfers.service_sends_towards(peer) > most_service_sends_towards_a_peer) {
      continue;
    }
    const int copies = std::popcount(ranks);
    (plan.total_bytes() > heavy_plan_bytes ? tile_bytes_ : record_bytes_).left -=
        static_cast<double>(plan.total_bytes() * copies);
    messages_.left -= static_cast<double>(plan.items.size() * copies);
    exchanges_.start(std::move(plan), ranks);
  }
}

}  // namespace landfall::chaos
