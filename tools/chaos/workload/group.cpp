#include "chaos/workload/group.hpp"

#include <algorithm>
#include <numeric>

#include "chaos/workload/payload.hpp"
#include "landfall/collectives.hpp"

namespace landfall::chaos {
namespace {

constexpr std::size_t most_values = 1 << 16;

/// Each member adds its own bit, times the position.
void allreduce(Recorder& recorder, Collectives& group, Operation& operation, Rank rank) {
  std::vector<std::uint64_t> values(std::clamp<std::size_t>(operation.size / 8, 1, most_values));
  for (std::size_t index = 0; index < values.size(); ++index)
    values[index] = only(rank) * (index + 1);
  const std::span view(values);
  group.allreduce(view, Reduce::sum,
                  [&recorder, &operation, values = std::move(values)](const Completion& done) {
                    for (std::size_t index = 0; done.ok() && index < values.size(); ++index) {
                      if (values[index] != operation.peers * (index + 1))
                        operation.flaws |= wrong_bytes;
                    }
                    recorder.finish(operation, done);
                  });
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
  const bool only_receives = plan.kind == Plan::Kind::multicast && rank != leader;
  Recorder& recorder = context.recorder;
  Operation& operation =
      recorder.begin({.message = plan.id,
                      .peers = members,
                      .size = plan.items.front().size,
                      .channel = plan.channel,
                      .tolerated = ErrorCode::revoked,
                      .kind = only_receives ? Call::receive_multicast : Call::collective});
  Collectives group(context.node.channel(plan.channel), Sources::of(ranks_in(members)));
  if (plan.kind == Plan::Kind::allreduce) return allreduce(recorder, group, operation, rank);
  if (plan.kind == Plan::Kind::multicast) return multicast(recorder, group, operation, leader);
  group.barrier(
      [&recorder, &operation](const Completion& done) { recorder.finish(operation, done); });
}

}  // namespace landfall::chaos
