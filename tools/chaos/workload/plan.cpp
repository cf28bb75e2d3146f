#include "chaos/workload/plan.hpp"

#include <algorithm>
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

/// Channel ids wrap after 2^25 plans of one process, or after 64 incarnations of one rank.
ChannelId own_channel(MessageId id) {
  const MessageId rank = (id >> 56) - 1;
  const MessageId incarnation = id >> 44;
  return 1U << 31 | rank << 25 | incarnation % 64 << 19 | id / channel_step % (1 << 19);
}

Kind draw_kind(MessageId id, Random& random) {
  if (has_own_channel(id)) {
    return random.pick<Kind>(
        {Kind::revoked, Kind::barrier, Kind::allreduce, Kind::multicast, Kind::reduce});
  }
  if (random.one_in(2)) return Kind::reused_tag;
  if (random.one_in(3)) return Kind::fresh_tags;
  return random.pick<Kind>({Kind::cancelled, Kind::any_source, Kind::subscribed, Kind::offered});
}

/// Mostly records, with the edges of every threshold and now and then a tile.
std::int64_t draw_size(Random& random) {
  const std::int64_t roll = random.between(0, 9999);
  if (roll < 300) return 0;
  if (roll < 800) return random.between(1, 16);
  if (roll < 1100) return (kib << random.between(0, 8)) + random.between(-1, 1);
  if (roll < 9000) return random.spread(16, 4 * kib);
  if (roll < 9850) return random.spread(4 * kib, 128 * kib);
  if (roll < 9900) return random.between(128 * kib, 256 * kib);
  if (roll < 9995) return random.spread(128 * kib, 4 * mib);
  return random.spread(4 * mib, 256 * mib);
}

Micros draw_delay(Random& random) {
  if (random.one_in(2)) return 0;
  return random.spread(100, random.one_in(20) ? 2 * second : 50 * millisecond);
}

/// An unannounced message must be large enough for its id, and small enough for its receiver.
void fit_to_service(Kind kind, Plan::Item& item, Random& random) {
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
    item.tag = first_offered_tag | (random.one_in(2) ? 0 : item.message);
    item.expected = fate_of_offer(item.size);
  }
}

Plan::Item draw_item(const Plan& plan, Tag lane, std::int64_t size, Random& random) {
  const MessageId message = plan.id + 1 + plan.items.size();
  const bool too_small = size > 0 && random.one_in(100);
  const std::int64_t spare = random.one_in(4) ? random.between(1, 4 * kib) : 0;
  Plan::Item item{.message = message,
                  .tag = plan.kind == Kind::fresh_tags ? message : lane,
                  .size = static_cast<std::uint32_t>(size),
                  .capacity = static_cast<std::uint32_t>(too_small ? size - random.spread(1, size)
                                                                   : size + spare),
                  .expected = too_small ? ErrorCode::too_large : ErrorCode::ok};
  // Only above any `eager_bytes` is a read-only buffer an error, and not a crash.
  if (plan.kind <= Kind::fresh_tags && !too_small && size > 128 * kib && random.one_in(20))
    item.expected = ErrorCode::invalid_argument;
  if (!plan.needs_notice()) fit_to_service(plan.kind, item, random);
  return item;
}

}  // namespace

ErrorCode fate_of_offer(std::uint64_t size) {
  if (size % 32 == 5) return ErrorCode::rejected;
  return size % 32 == 6 ? ErrorCode::too_large : ErrorCode::ok;
}

// From the top: a clear bit, 7 bits of rank, 12 of incarnation, 32 of plan and 12 of message.
MessageId Plan::first_id(std::uint64_t seed, Rank rank, unsigned incarnation) {
  const MessageId process = MessageId{rank + 1} << 12 | incarnation % 4096;
  return (process << 32 | Random(seed).fork(process).next() >> 33) * id_step;
}

Plan::Plan(MessageId plan_id) : id(plan_id) {
  Random random(id);
  kind = draw_kind(id, random);
  send_delay_us = draw_delay(random);
  receive_delay_us = draw_delay(random);
  sender_revokes = random.one_in(2);
  if (has_own_channel(id)) {
    channel = own_channel(id);
  } else if (needs_notice()) {
    channel = random.between(0, lasting_channels - 1);
  }
  Tag lane = kind == Kind::cancelled ? id : random.between(0, 3);
  // Two lanes lag by more than the peer timeout, so that a loss finds early arrivals and unmatched
  // receives that the next session must not see.
  if (kind == Kind::reused_tag && random.one_in(40)) {
    channel = 0;
    lane = random.between(4, 5);
    (lane == 4 ? receive_delay_us : send_delay_us) = random.between(6 * second, 8 * second);
  }

  // Up to 8 KiB a message, the whole flood is eager, and can fill half of the default early budget.
  // With larger messages it starts eagerly and continues by rendezvous.
  const bool is_flood = kind <= Kind::fresh_tags && random.one_in(1000);
  const std::int64_t flood_size =
      random.one_in(2) ? random.between(0, 256)
                       : (random.one_in(3) ? random.spread(16 * kib, 128 * kib) : 8 * kib);
  if (is_flood) receive_delay_us += random.between(200 * millisecond, 2 * second);
  const std::int64_t count = is_collective() ? 1
                             : is_flood      ? random.spread(500, 4000)
                                             : random.spread(1, 32);
  while (std::ssize(items) < count) {
    items.push_back(draw_item(*this, lane, is_flood ? flood_size : draw_size(random), random));
  }
  const auto is_small = [](const Item& item) { return item.size <= max_urgent_bytes; };
  if (channel == lasting_channels - 1 && std::ranges::all_of(items, is_small) && random.one_in(2))
    channel = urgent_channel;
  if (kind > Kind::barrier && random.one_in(2)) items[0].size = random.spread(64 * kib, 8 * mib);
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
  Random random(~id);
  const RankSet all = everyone(size);
  RankSet members = (random.one_in(4) ? all : random.next() & all) | only(leader);
  for (const RankSet link : quiet_links(size)) {
    if ((members & link) == link) members &= ~std::bit_floor(link & ~only(leader));
  }
  return members;
}

}  // namespace landfall::chaos
