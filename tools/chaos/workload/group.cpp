#include "chaos/workload/group.hpp"

#include <algorithm>
#include <optional>

#include "chaos/workload/payload.hpp"
#include "landfall/collectives.hpp"

namespace landfall::chaos {
namespace {

constexpr std::size_t most_values = 1 << 16;

/// Each member adds its own bit, times the position. With an owner, only that one gets the sum.
void add_up(Recorder& recorder, Collectives& group, Operation& operation, Rank rank,
            std::optional<Rank> owner) {
  std::vector<std::uint64_t> values(std::clamp<std::size_t>(operation.size / 8, 1, most_values));
  for (std::size_t index = 0; index < values.size(); ++index)
    values[index] = only(rank) * (index + 1);
  const std::span view(values);
  const RankSet added = owner.value_or(rank) == rank ? operation.peers : only(rank);
  auto check = [&recorder, &operation, added, values = std::move(values)](const Completion& done) {
    for (std::size_t index = 0; done.ok() && index < values.size(); ++index) {
      if (values[index] != added * (index + 1)) operation.flaws |= wrong_bytes;
    }
    recorder.finish(operation, done);
  };
  if (!owner) return group.allreduce(view, Reduce::sum, std::move(check));
  if (owner == rank) return group.reduce(Sources::any(), 0, view, Reduce::sum, std::move(check));
  group.contribute(*owner, 0, view, Reduce::sum, std::move(check));
}

void multicast(Recorder& recorder, Collectives& group, Operation& operation, Rank root) {
  Block tile(operation.size);
  const auto bytes = tile.bytes();
  const bool is_root = operation.kind == Call::collective;
  is_root ? fill(bytes, operation.message) : poison(bytes);
  Callback callback = [&recorder, &operation, tile = std::move(tile)](const Completion& done) {
    if (done.ok() && !holds(tile.bytes(), operation.message)) operation.flaws |= wrong_bytes;
    recorder.finish(operation, done);
  };
  const Sources receivers = Sources::of(ranks_in(operation.peers & ~only(root)));
  if (is_root) return group.multicast(receivers, 0, bytes, std::move(callback));
  group.receive_multicast(root, receivers, 0, bytes, std::move(callback));
}

}  // namespace

void take_part(Context& context, const Plan& plan, Rank leader) {
  const Rank rank = context.node.rank();
  const RankSet members = plan.members(leader, context.node.size());
  Call call = Call::collective;
  if (rank != leader && plan.kind == Plan::Kind::multicast) call = Call::receive_multicast;
  if (rank != leader && plan.kind == Plan::Kind::reduce) call = Call::contribute;
  Recorder& recorder = context.recorder;
  Operation& operation = recorder.begin({.message = plan.id,
                                         .tag = call == Call::contribute ? leader : 0,
                                         .peers = members,
                                         .size = plan.items.front().size,
                                         .channel = plan.channel,
                                         .tolerated = ErrorCode::revoked,
                                         .kind = call});
  Collectives group(context.node.channel(plan.channel), Sources::of(ranks_in(members)));
  if (plan.kind == Plan::Kind::allreduce) return add_up(recorder, group, operation, rank, {});
  if (plan.kind == Plan::Kind::reduce) return add_up(recorder, group, operation, rank, leader);
  if (plan.kind == Plan::Kind::multicast) return multicast(recorder, group, operation, leader);
  group.barrier(
      [&recorder, &operation](const Completion& done) { recorder.finish(operation, done); });
}

}  // namespace landfall::chaos
