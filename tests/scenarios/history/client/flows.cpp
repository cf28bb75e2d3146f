#include <algorithm>
#include <array>
#include <memory>

#include "history/client/rank.hpp"
#include "history/client/requests.hpp"
#include "history/client/workload.hpp"

namespace landfall::scenario::history {
namespace {

constexpr int varied_priority = 99;

/// A run of messages from one rank to another.
struct Flow {
  // Both ends draw the same values for these.
  Rank from = 0;
  Rank to = 0;
  u32 channel = 0;
  u64 first_tag = 0;
  u64 tag_step = 0;
  u64 count = 0;
  u64 seed = 0;
  u64 sources = 0;
  u64 size_class = 0;
  int priority = 0;
  bool shares_its_tag = false;
  bool has_handler = false;
  bool handler_takes_offers = false;

  // Each end has its own.
  bool sends = false;
  u64 window = 0;  ///< 0: all are posted at once.
  i64 gap = 0;
  double cancel_percent = 0;
  std::atomic<u64> next{0};
};

u64 largest_in(u64 size_class) {
  const std::array<u64, 6> sizes{
      513, 9 * kib, 141 * kib, mib + 5 * kib, settings.largest_bytes, mib + 5 * kib};
  return sizes[size_class];
}

/// Most receives have room to spare, and a few have too little.
u64 draw_buffer_size(const Flow& flow, u64 message_size) {
  if (dice.percent(1)) return dice.below(message_size);
  if (flow.shares_its_tag && dice.percent(90)) return largest_in(flow.size_class);
  return message_size + dice.among({0, 0, 0, 1, 100});
}

void advance(const std::shared_ptr<Flow>& flow) {
  do {
    const u64 index = flow->next++;
    if (index >= flow->count || (is_stopping && !dice.percent(50))) return;
    if (held_bytes > settings.most_held_bytes || open_requests > 100'000) return;
    Dice agreed{mix(flow->seed + index)};
    Transfer transfer{
        .channel = flow->channel,
        .tag = flow->first_tag + index * flow->tag_step,
        .size = draw_size(agreed, flow->size_class),
        .priority = flow->priority == varied_priority ? int(dice.below(7)) - 3 : flow->priority,
        .cancel_percent = flow->cancel_percent};
    if (flow->window != 0) {
      transfer.then = [flow] {
        if (load_has_ended()) return;
        if (flow->gap == 0) return advance(flow);
        timers.after(flow->gap, [flow] { advance(flow); });
      };
    }
    if (flow->sends) {
      send(flow->to, transfer);
    } else {
      transfer.size = draw_buffer_size(*flow, transfer.size);
      receive(flow->sources, transfer);
    }
  } while (flow->window == 0);
}

std::shared_ptr<Flow> draw_flow(u64 slot, i64 number) {
  Dice agreed{mix(settings.seed * 1'000'003 + slot * 1009 + number)};
  const Rank size = node->size();
  const Rank busiest = mix(settings.seed + slot / 20) % size;
  auto flow = std::make_shared<Flow>();
  flow->from = agreed.percent(20) ? busiest : agreed.below(size);
  flow->to = agreed.percent(35) ? busiest : agreed.below(size);
  flow->seed = agreed.any();
  flow->channel = agreed.percent(60) ? agreed.among({0, 0, 1, 0xfffffffe}) : 100 + slot / 10;
  flow->size_class = agreed.among(
      {tiny, tiny, small, small, small, medium, medium, medium, large, large, huge, mixed, mixed});
  const bool has_records = flow->size_class == tiny || flow->size_class == small;
  if (has_records && flow->seed % 100 < settings.urgent_share) flow->channel = urgent_channel;
  const u64 most = std::array<u64, 6>{
      settings.longest_burst, settings.longest_burst, 100, 20, 3, 50}[flow->size_class];
  flow->count = 1 + agreed.below(agreed.percent(15) ? most : std::min<u64>(most, 30));
  flow->shares_its_tag = agreed.percent(settings.common_tag_share);
  if (!flow->shares_its_tag) {
    flow->tag_step = agreed.percent(60) ? 1 : 0;
    flow->first_tag = (slot * 64 + number + 1) << 20;
  } else if (flow->size_class == tiny && agreed.below(2) != 0) {
    flow->first_tag = ~0ULL - agreed.below(2);
  } else {
    flow->first_tag = flow->size_class * 2 + agreed.below(2);
  }
  flow->priority = int(agreed.among(
      {0, 0, 0, varied_priority, varied_priority, 5, u64(-5), 0x7fffffff, 0x80000000}));
  flow->sources = 1ULL << flow->from;
  if (agreed.percent(settings.wildcard_share)) {
    flow->sources |= agreed.percent(40) ? all_ranks() : agreed.below(1ULL << size);
  }
  flow->has_handler = agreed.percent(settings.handler_share);
  flow->handler_takes_offers = flow->tag_step != 0 || agreed.percent(40);
  return flow;
}

void set_handler(const Flow& flow, i64 duration) {
  if (!flow.handler_takes_offers) {
    return subscribe(flow.channel, flow.first_tag, largest_in(flow.size_class), duration);
  }
  const u64 overlap = flow.shares_its_tag && flow.first_tag != 0 ? dice.below(2) : 0;
  const u64 last_tag = flow.first_tag + (flow.count - 1) * flow.tag_step;
  handle_offers(flow.channel, flow.first_tag - overlap, last_tag, duration);
}

void start_own_end(const std::shared_ptr<Flow>& flow) {
  flow->window = dice.among({0, 0, 0, 1, 4, 64});
  flow->gap = flow->count < 100 ? dice.among({0, 0, 50'000, 2 * millisecond}) : 0;
  if (dice.percent(settings.cancelled_share)) {
    flow->cancel_percent = 100.0 / std::min<u64>(flow->count + 2, dice.among({10, 100, 1000}));
  }
  const i64 delay = dice.below(
      dice.among({1, millisecond, 20 * millisecond, 100 * millisecond, 600 * millisecond}));
  if (!flow->sends && flow->has_handler) {
    const i64 duration = dice.among({20 * millisecond, 300 * millisecond, 2 * second, 13 * second});
    run_anywhere(delay, [flow, duration] { set_handler(*flow, duration); });
    if (!dice.percent(20)) return;
    flow->count = 1 + flow->count / 3;  // Some receives then compete with the handler.
  }
  for (u64 lane = 0; lane < std::max<u64>(flow->window, dice.among({1, 1, 2})); ++lane) {
    run_anywhere(delay, [flow] { advance(flow); });
  }
}

}  // namespace

u64 draw_size(Dice& from, u64 size_class) {
  const auto near = [&](std::initializer_list<u64> edges) {
    const u64 edge = from.among(edges);
    const u64 distance = from.among({0, 0, 1, 48, 640});
    return from.below(2) != 0 ? edge + distance : edge - distance;
  };
  switch (size_class) {
    case tiny:
      return from.among({0, 0, 1, 7, 8, 9, 16, 64, 256, 512, 513});
    case small:
      return from.percent(50) ? 8 + from.below(4 * kib) : near({4 * kib, 8 * kib});
    case medium:
      return from.percent(40) ? 8 + from.below(140 * kib)
                              : near({8 * kib, 16 * kib, 32 * kib, 64 * kib, 128 * kib, 20'000});
    case large:
      return from.percent(40) ? 128 * kib + from.below(900 * kib)
                              : near({128 * kib, 256 * kib, 512 * kib, mib});
    case huge:
      return std::min(settings.largest_bytes, from.percent(50)
                                                  ? mib + from.below(settings.largest_bytes)
                                                  : near({2 * mib, 4 * mib, 8 * mib}));
    default:
      return draw_size(from, from.among({tiny, small, small, medium, medium, large}));
  }
}

void start_flows(u64 slot) {
  for (i64 number = 0; number < settings.flows_per_slot; ++number) {
    for (const bool sends : {false, true}) {
      const auto flow = draw_flow(slot, number);
      flow->sends = sends;
      if ((sends ? flow->from : flow->to) == node->rank()) start_own_end(flow);
    }
  }
  const Rank revoker = mix(settings.seed ^ slot / 10) % node->size();
  if (slot >= 20 && slot % 10 == 5 && revoker == node->rank()) {
    run_anywhere(dice.below(100 * millisecond), [slot] {
      revoke(100 + slot / 10 - dice.among({0, 1, 1, 2}));
    });
  }
  if (dice.percent(10)) run_anywhere(dice.below(100 * millisecond), drain);
}

}  // namespace landfall::scenario::history
