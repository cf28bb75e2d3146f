#include "chaos/workload/services.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "chaos/workload/plan.hpp"
#include "chaos/workload/quiet_links.hpp"

namespace landfall::chaos {
namespace {

constexpr std::size_t fewest_receives = 32;
/// With fewer, a busy sender outruns the receives, and waits as the contract says that it should.
constexpr std::size_t fewest_receives_per_source = 8;
static_assert(Services::limits.bytes == subscription_bytes);

/// The ranks that are in at least `fewest_receives_per_source` of `sets`.
RankSet well_covered(const std::vector<RankSet>& sets) {
  std::array<RankSet, fewest_receives_per_source + 1> in_at_least{~RankSet{0}};
  for (const RankSet set : sets) {
    for (std::size_t count = fewest_receives_per_source; count > 0; --count) {
      in_at_least.at(count) |= in_at_least.at(count - 1) & set;
    }
  }
  return in_at_least.back();
}

}  // namespace

Services::Services(Context& context, const Peers& peers) : context_(context), peers_(peers) {
  context.node.subscribe(subscribed_tag, limits,
                         [this](Message message) { handle(std::move(message)); });
  context.node.on_offer({.first = first_offered_tag},
                        [this](Offer offer) { handle(std::move(offer)); });
}

Micros Services::draw_hesitation() {
  return context_.random.spread(
      10, context_.random.one_in(200) ? longest_hesitation_us : 2 * millisecond);
}

/// Holding the message for a while makes senders wait at the subscription's limits.
void Services::handle(Message message) {
  context_.transfers.take(message);
  context_.timers.after(draw_hesitation(), [held = std::move(message)] {});
}

void Services::handle(Offer offer) {
  const ErrorCode fate = fate_of_offer(offer.size());
  if (fate == ErrorCode::rejected) {
    context_.timers.after(draw_hesitation(), [offer = std::move(offer)]() mutable {
      if (offer.size() % 64 < 32) offer.reject();  // Dropping it must do the same.
    });
    return;
  }
  const auto size = static_cast<std::uint32_t>(offer.size());
  context_.timers.after(draw_hesitation(), [this, fate, size, offered_us = now_us(),
                                            offer = std::move(offer)]() mutable {
    Operation& operation = context_.recorder.begin({.tag = offer.tag(),
                                                    .peers = only(offer.source()),
                                                    .size = size,
                                                    .expected = fate,
                                                    .style = offered,
                                                    .kind = Call::receive});
    operation.posted_us = offered_us;
    context_.transfers.accept(std::move(offer), operation, fate == ErrorCode::ok ? size : size - 1);
  });
}

void Services::keep_receives_posted() {
  while (!context_.closing && !peers_.was_replaced()) {
    const RankSet wanted = peers_.live() & ~well_covered(posted_);
    if (wanted == 0 && posted_.size() >= fewest_receives) return await_quiet_partner();
    const RankSet some = context_.random.one_in(3) ? ~RankSet{0} : context_.random.next();
    const Rank needed = wanted == 0 ? context_.node.rank() : std::countr_zero(wanted);
    post_receive((some & peers_.live()) | only(needed));
  }
}

/// A receive from a set of ranks soon matches another source, which would hide a late error.
void Services::await_quiet_partner() {
  const Rank rank = context_.node.rank();
  for (const RankSet link : quiet_links(context_.node.size())) {
    const RankSet partner = link & ~only(rank) & peers_.live();
    if (has(link, rank) && partner != 0 && std::ranges::count(posted_, partner) == 0) {
      post_receive(partner);
    }
  }
}

void Services::post_receive(RankSet sources) {
  posted_.push_back(sources);
  context_.transfers.receive({.tag = any_source_tag, .peers = sources, .style = standing},
                             any_source_bytes, [this, sources] {
                               posted_.erase(std::ranges::find(posted_, sources));
                               keep_receives_posted();
                             });
}

}  // namespace landfall::chaos
