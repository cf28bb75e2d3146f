#include "chaos/workload/shelf.hpp"

#include <algorithm>

#include "chaos/workload/payload.hpp"
#include "chaos/workload/plan.hpp"
#include "chaos/workload/quiet_links.hpp"

namespace landfall::chaos {
namespace {

constexpr ChannelId channel = 10;
constexpr BlockKey keys = 3;
constexpr Rank most_users = 6;
/// With blocks of about 0.8 MB, that adds a fifth to the job's load.
constexpr std::uint64_t load_bytes_per_beat = 30'000'000;

/// Any two of them may talk, so that they are never idle. So one seed in four has none.
std::vector<Rank> users_of(Rank size, std::uint64_t seed) {
  RankSet users = seed % 4 == 3 ? 0 : everyone(std::min(size, most_users));
  for (const RankSet link : quiet_links(size)) {
    if ((users & link) == link) users &= ~std::bit_floor(link);
  }
  return ranks_in(users);
}

}  // namespace

Shelf::Shelf(Context& context, const Peers& peers, const Load& load, unsigned incarnation)
    : context_(context),
      peers_(peers),
      load_(load),
      users_(users_of(context.node.size(), load.seed)),
      last_id_(Plan::first_id(load.seed, context.node.rank(), incarnation)) {
  if (std::ranges::count(users_, context.node.rank()) == 0) return;
  store_.emplace(context.node.channel(channel),
                 StoreOptions{.cache_bytes = cache_bytes,
                              .waiting_gets = context.random.pick<std::uint32_t>({0, 1000})});
  for (BlockKey key = 0; key < keys; ++key) replace_block(key);
}

void Shelf::start_due_work() {
  const auto beat_us = static_cast<Micros>(load_bytes_per_beat * second /
                                           std::max<std::uint64_t>(load_.bytes_per_second, 1));
  const Micros beat = now_us() / std::max(beat_us, millisecond);
  if (!store_ || std::exchange(last_beat_, beat) == beat) return;
  Random shared = Random(load_.seed).fork(beat);
  const BlockName popular = draw_name(shared);
  context_.random.one_in(4) ? get({popular, draw_name(context_.random)}) : get({popular});
  replace_block(context_.random.below(keys));
}

BlockName Shelf::draw_name(Random& random) const {
  return {random.pick(users_), random.below(keys)};
}

/// The checker takes the time of a key's next block as that by which this one was withdrawn.
void Shelf::replace_block(BlockKey key) {
  store_->withdraw(key);
  Random& random = context_.random;
  const std::uint64_t size =
      random.spread(random.one_in(2) ? sizeof(MessageId) : 256 << 10, cache_bytes / 2);
  Block block(std::max(sizeof(MessageId), std::min(size, load_.largest_bytes)));
  const auto bytes = block.bytes();
  Operation& operation = context_.recorder.begin({.message = ++last_id_,
                                                  .tag = key,
                                                  .size = static_cast<std::uint32_t>(bytes.size()),
                                                  .channel = channel,
                                                  .style = standing,
                                                  .kind = Call::publish});
  fill(bytes, operation.message);
  store_->publish(key, bytes,
                  [&recorder = context_.recorder, &operation,
                   block = std::move(block)](const Completion& done) {
                    poison(block.bytes());  // A later read then shows as wrong bytes.
                    recorder.finish(operation, done);
                  });
}

/// It has an entry for each block, and each entry involves all the owners.
void Shelf::get(std::vector<BlockName> names) {
  RankSet owners = 0;
  for (const BlockName& name : names) owners |= only(name.owner);
  if (has(owners, context_.node.rank()) || (owners & ~peers_.live()) != 0) return;
  const bool is_cancelled = context_.random.one_in(8);
  std::vector<Operation*> entries;
  entries.reserve(names.size());
  for (const BlockName& name : names) {
    entries.push_back(
        &context_.recorder.begin({.tag = tag_for_get(name.owner, name.key),
                                  .peers = owners,
                                  .channel = channel,
                                  .tolerated = is_cancelled ? ErrorCode::cancelled : ErrorCode::ok,
                                  .kind = Call::get}));
  }
  const GetId id =
      store_->get_all(std::move(names),
                      [this, entries](const Completion& done, std::vector<Pinned> blocks) {
                        for (std::size_t index = 0; index < entries.size(); ++index) {
                          if (done.ok()) check(*entries[index], std::move(blocks.at(index)));
                          context_.recorder.finish(*entries[index], done);
                        }
                      },
                      {.priority = static_cast<std::int32_t>(context_.random.below(3))});
  if (is_cancelled) {
    context_.timers.after(context_.random.spread(10, 20 * millisecond),
                          [this, id] { store_->cancel(id); });
  }
}

/// It holds the pin for a while, so that the cache is sometimes full.
void Shelf::check(Operation& get, Pinned block) {
  get.message = id_in(block.as<std::byte>());
  get.size = block.size();
  if (!holds(block.as<std::byte>(), get.message)) get.flaws |= wrong_bytes;
  if (context_.closing) return;
  context_.timers.after(context_.random.spread(10, 300 * millisecond),
                        [&get, block = std::move(block)] {
                          if (!holds(block.as<std::byte>(), get.message))
                            get.flaws |= touched_afterwards;
                        });
}

}  // namespace landfall::chaos
