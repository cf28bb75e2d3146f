#include "chaos/workload/exchanges.hpp"

#include "chaos/workload/group.hpp"
#include "chaos/workload/payload.hpp"

namespace landfall::chaos {

Exchanges::Exchanges(Context& context, Peers& peers) : context_(context), peers_(peers) {
  context.node.subscribe(plan_tag, notice_limits,
                         [this](const Message& notice) { handle_notice(notice); });
}

void Exchanges::start(Plan plan, RankSet ranks) {
  if (!plan.is_collective()) {
    const Rank peer = std::countr_zero(ranks);
    if (plan.needs_notice()) {
      context_.transfers.send({.message = plan.id, .tag = plan_tag, .peers = ranks, .size = 64});
    }
    return schedule(std::move(plan), peer, End::sender);
  }
  const Rank leader = context_.node.rank();
  for (const Rank member : ranks_in(ranks & ~only(leader))) {
    context_.transfers.send(
        {.message = plan.id + 2 + member, .tag = plan_tag, .peers = only(member), .size = 64});
  }
  take_part(context_, plan, leader);
}

void Exchanges::handle_notice(const Message& notice) {
  context_.transfers.take(notice);
  if (context_.closing || !has(peers_.live(), notice.source())) return;
  Plan plan(id_in(notice.bytes()) / Plan::id_step * Plan::id_step);
  if (plan.is_collective()) return take_part(context_, plan, notice.source());
  schedule(std::move(plan), notice.source(), End::receiver);
}

void Exchanges::schedule(Plan plan, Rank peer, End end) {
  Micros due_us = now_us() + (end == End::sender ? plan.send_delay_us : plan.receive_delay_us);
  if (plan.kind == Plan::Kind::reused_tag) {
    Micros& lane_us = lanes_[{peer, end, plan.channel, plan.items.front().tag}];
    due_us = lane_us = std::max(lane_us, due_us);
  }
  peers_.in_this_session(peer, due_us,
                         [this, plan = std::move(plan), peer, end] { play(plan, peer, end); });
}

void Exchanges::play(const Plan& plan, Rank peer, End end) {
  std::vector<Plan::Item> items = plan.items;
  if (end == End::receiver && plan.kind == Plan::Kind::fresh_tags && context_.random.one_in(2)) {
    std::ranges::reverse(items);
  }
  if (end == End::receiver && plan.kind == Plan::Kind::revoked) {
    items.push_back({plan.id, plan_tag, 0, 0, ErrorCode::revoked});
  }
  std::vector<OperationId> operations;
  for (const Plan::Item& item : items) {
    const Operation intent{.message = item.message,
                           .tag = item.tag,
                           .peers = only(peer),
                           .size = item.size,
                           .channel = plan.channel,
                           .expected = item.expected,
                           .tolerated = plan.tolerated(),
                           .style = plan.kind == Plan::Kind::subscribed ? subscribed : Style{}};
    operations.push_back(end == End::sender ? context_.transfers.send(intent)
                                            : context_.transfers.receive(intent, item.capacity));
  }
  if (plan.kind == Plan::Kind::cancelled) cancel_later(plan, std::move(operations));
  if (plan.kind == Plan::Kind::revoked && plan.sender_revokes == (end == End::sender)) {
    context_.timers.after(context_.random.spread(10, 50 * millisecond),
                          [this, channel = plan.channel] {
                            context_.node.channel(channel).revoke("the plan says so");
                          });
  }
}

/// The first cancel races with the messages. A later one ends the operations whose other half the
/// peer has cancelled.
void Exchanges::cancel_later(const Plan& plan, std::vector<OperationId> operations) {
  const auto race = [this, channel = plan.channel, chosen = context_.random.pick(operations)] {
    context_.transfers.cancel(channel, chosen);
  };
  if (context_.random.one_in(3)) race();
  if (context_.random.one_in(2))
    context_.timers.after(context_.random.spread(10, 20 * millisecond), race);
  context_.timers.after(context_.random.spread(5 * millisecond, 500 * millisecond),
                        [this, channel = plan.channel, operations = std::move(operations)] {
                          for (const OperationId operation : operations) {
                            context_.transfers.cancel(channel, operation);
                          }
                        });
}

}  // namespace landfall::chaos
