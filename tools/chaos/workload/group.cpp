#include "chaos/workload/group.hpp"

#include <algorithm>
#include <numeric>

#include "chaos/workload/payload.hpp"
#include "landfall/collectives.hpp"

namespace landfall::chaos {
namespace {

constexpr std::size_t most_values = 1 << 16;

/// Each member adds its own bit, times the position.
void allreduce(Ledger& ledger, Collectives& group, Operation& operation, Rank rank) {
  std::vector<std::uint64_t> values(std::clamp<std::size_t>(operation.size / 8, 1, most_values));
  for (std::size_t index = 0; index < values.size(); ++index)
    values[index] = only(rank) * (index + 1);
  const std::span view(values);
  group.allreduce(view, Reduce::sum,
                  [&ledger, &operation, values = std::move(values)](const Completion& done) {
                    for (std::size_t index = 0; done.ok() && index < values.size(); ++index) {
                      if (values[index] != operation.peers * (index + 1))
                        operation.flaws |= wrong_bytes;
                    }
                    ledger.finish(operation, done);
                  });
}

void multicast(Ledger& ledger, Collectives& group, Operation& operation, Rank root) {
  Block tile(operation.size);
  const auto bytes = tile.bytes();
  const bool is_root = operation.kind == Call::collective;
  is_root ? fill(bytes, operation.message) : poison(bytes);
  Callback callback = [&ledger, &operation, tile = std::move(tile)](const Completion& done) {
    if (done.ok() && !holds(tile.bytes(), operation.message)) operation.flaws |= wrong_bytes;
    ledger.finish(operation, done);
  };
  const Sources receivers = Sources::of(ranks_in(operation.peers & ~only(root)));
  if (is_root) return group.multicast(receivers, 0, bytes, std::move(callback));
  group.receive_multicast(root, receivers, 0, bytes, std::move(callback));
}

}  // namespace

void take_part(Stage& stage, const Plan& plan, Rank leader) {
  const Rank rank = stage.node.rank();
  const RankSet members = plan.members(leader, stage.node.size());
  const bool only_receives = plan.kind == Plan::Kind::multicast && rank != leader;
  Ledger& ledger = stage.ledger;
  Operation& operation =
      ledger.begin({.message = plan.id,
                    .peers = members,
                    .size = plan.items.front().size,
                    .channel = plan.channel,
                    .tolerated = ErrorCode::revoked,
                    .kind = only_receives ? Call::receive_multicast : Call::collective});
  Collectives group(stage.node.channel(plan.channel), Sources::of(ranks_in(members)));
  if (plan.kind == Plan::Kind::allreduce) return allreduce(ledger, group, operation, rank);
  if (plan.kind == Plan::Kind::multicast) return multicast(ledger, group, operation, leader);
  group.barrier([&ledger, &operation](const Completion& done) { ledger.finish(operation, done); });
}

}  // namespace landfall::chaos
