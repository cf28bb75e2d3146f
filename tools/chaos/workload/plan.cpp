#include "chaos/workload/plan.hpp"

#include <bit>
#include <numeric>

#include "chaos/workload/quiet_links.hpp"

namespace landfall::chaos {
namespace {

using Kind = Plan::Kind;

constexpr std::int64_t kib = 1 << 10;
constexpr std::int64_t mib = 1 << 20;
constexpr ChannelId lasting_channels = 3;

/// One plan in this many has a channel of its own.
constexpr MessageId channel_step = 64 * Plan::id_step;

bool has_own_channel(MessageId id) { return id % channel_step == 0; }

/// It comes round again after 2^25 plans of one process, or after 64 processes of one rank.
ChannelId own_channel(MessageId id) {
  const MessageId rank = (id >> 56) - 1;
  const MessageId life = id >> 44;
  return 1U << 31 | rank << 25 | life % 64 << 19 | id / channel_step % (1 << 19);
}

Kind draw_kind(MessageId id, Dice& dice) {
  if (has_own_channel(id)) {
    return dice.pick<Kind>({Kind::revoked, Kind::barrier, Kind::allreduce, Kind::multicast});
  }
  if (dice.one_in(2)) return Kind::reused_tag;
  if (dice.one_in(3)) return Kind::fresh_tags;
  return dice.pick<Kind>({Kind::cancelled, Kind::any_source, Kind::subscribed, Kind::offered});
}

/// Mostly records, with the edges of every threshold and now and then a tile.
std::int64_t draw_size(Dice& dice) {
  const std::int64_t roll = dice.between(0, 9999);
  if (roll < 300) return 0;
  if (roll < 800) return dice.between(1, 16);
  if (roll < 1100) return (kib << dice.between(0, 8)) + dice.between(-1, 1);
  if (roll < 9000) return dice.spread(16, 4 * kib);
  if (roll < 9850) return dice.spread(4 * kib, 128 * kib);
  if (roll < 9995) return dice.spread(128 * kib, 4 * mib);
  return dice.spread(4 * mib, 256 * mib);
}

Micros draw_delay(Dice& dice) {
  if (dice.one_in(2)) return 0;
  return dice.spread(100, dice.one_in(20) ? 2 * second : 50 * millisecond);
}

/// Messages that nobody announced carry their id, and keep to what their receiver can take.
void fit_to_service(Kind kind, Plan::Item& item, Dice& dice) {
  item.size = std::max<std::uint32_t>(item.size, sizeof(MessageId));
  item.expected = ErrorCode::ok;
  if (kind == Kind::any_source) {
    item.tag = any_source_tag;
    item.size = std::min(item.size, any_source_bytes);
  } else if (kind == Kind::subscribed) {
    item.tag = subscribed_tag;
    item.size = std::min(item.size, subscription_bytes + 1);
    if (item.size > subscription_bytes) item.expected = ErrorCode::too_large;
  } else {
    item.tag = first_offered_tag | (dice.one_in(2) ? 0 : item.message);
    item.expected = fate_of_offer(item.size);
  }
}

Plan::Item draw_item(const Plan& plan, Tag lane, std::int64_t size, Dice& dice) {
  const MessageId message = plan.id + 1 + plan.items.size();
  const bool too_small = size > 0 && dice.one_in(100);
  const std::int64_t spare = dice.one_in(4) ? dice.between(1, 4 * kib) : 0;
  Plan::Item item{.message = message,
                  .tag = plan.kind == Kind::fresh_tags ? message : lane,
                  .size = static_cast<std::uint32_t>(size),
                  .capacity = static_cast<std::uint32_t>(too_small ? size - dice.spread(1, size)
                                                                   : size + spare),
                  .expected = too_small ? ErrorCode::too_large : ErrorCode::ok};
  if (!plan.needs_notice()) fit_to_service(plan.kind, item, dice);
  return item;
}

}  // namespace

ErrorCode fate_of_offer(std::uint64_t size) {
  if (size % 32 == 5) return ErrorCode::rejected;
  return size % 32 == 6 ? ErrorCode::too_large : ErrorCode::ok;
}

// From the top: a clear bit, 7 bits of rank, 12 of life, 32 of plan and 12 of message.
MessageId Plan::first_id(std::uint64_t seed, Rank rank, unsigned life) {
  const MessageId process = MessageId{rank + 1} << 12 | life % 4096;
  return (process << 32 | Dice(seed).fork(process).next() >> 33) * id_step;
}

Plan::Plan(MessageId plan_id) : id(plan_id) {
  Dice dice(id);
  kind = draw_kind(id, dice);
  send_delay_us = draw_delay(dice);
  receive_delay_us = draw_delay(dice);
  sender_revokes = dice.one_in(2);
  if (has_own_channel(id)) {
    channel = own_channel(id);
  } else if (needs_notice()) {
    channel = dice.between(0, lasting_channels - 1);
  }
  Tag lane = kind == Kind::cancelled ? id : dice.between(0, 3);
  // Two lanes lag by more than the peer timeout, so that a loss finds early arrivals and unmatched
  // receives that the next session must not see.
  if (kind == Kind::reused_tag && dice.one_in(40)) {
    channel = 0;
    lane = dice.between(4, 5);
    (lane == 4 ? receive_delay_us : send_delay_us) = dice.between(6 * second, 8 * second);
  }

  // Up to 8 KiB, all of a flood comes with its bytes, and can fill half of the default budget.
  // Beyond that, it starts so and goes on by announcements.
  const bool is_flood = kind <= Kind::fresh_tags && dice.one_in(1000);
  const std::int64_t flood_size =
      dice.one_in(2) ? dice.between(0, 256)
                     : (dice.one_in(3) ? dice.spread(16 * kib, 128 * kib) : 8 * kib);
  if (is_flood) receive_delay_us += dice.between(200 * millisecond, 2 * second);
  const std::int64_t count = is_collective() ? 1
                             : is_flood      ? dice.spread(500, 4000)
                                             : dice.spread(1, 32);
  while (std::ssize(items) < count) {
    items.push_back(draw_item(*this, lane, is_flood ? flood_size : draw_size(dice), dice));
  }
  if (kind == Kind::multicast && dice.one_in(2)) items[0].size = dice.spread(64 * kib, 8 * mib);
}

ErrorCode Plan::tolerated() const {
  if (kind == Kind::cancelled) return ErrorCode::cancelled;
  return has_own_channel(id) ? ErrorCode::revoked : ErrorCode::ok;
}

std::uint64_t Plan::total_bytes() const {
  return std::transform_reduce(items.begin(), items.end(), std::uint64_t{0}, std::plus(),
                               [](const Item& item) { return item.size; });
}

RankSet Plan::members(Rank leader, Rank size) const {
  Dice dice(~id);
  const RankSet all = everyone(size);
  RankSet members = (dice.one_in(4) ? all : dice.next() & all) | only(leader);
  for (const RankSet link : quiet_links(size)) {
    if ((members & link) == link) members &= ~std::bit_floor(link & ~only(leader));
  }
  return members;
}

}  // namespace landfall::chaos
