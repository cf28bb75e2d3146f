#include <array>

#include "tests/fuzz/tampering.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/nodes.hpp"

using namespace landfall;

namespace {

constexpr Rank ranks = 4;
constexpr unsigned kinds = 6;

void post(Collectives& group, Rank rank, unsigned kind, std::vector<std::uint64_t>& values,
          Callback done) {
  const std::vector counts(ranks, values.size() / ranks);
  const Sources others = Sources::of({1, 2, 3});
  if (kind == 0) return group.barrier(std::move(done));
  if (kind == 1) return group.allreduce(values, Reduce::max, std::move(done));
  if (kind == 2) return group.reduce_scatter(values, counts, Reduce::max, std::move(done));
  if (kind == 3) return group.all_gather(values, counts, std::move(done));
  if (kind == 4 && rank == 0) return group.reduce(others, 0, values, Reduce::max, std::move(done));
  if (kind == 4) return group.contribute(0, 0, values, Reduce::max, std::move(done));
  if (rank == 0) return group.multicast(others, 0, values, std::move(done));
  group.receive_multicast(0, others, 0, values, std::move(done));
}

}  // namespace

/// The input chooses a collective, and a change to one of its messages. Each member's callback must
/// run, at the latest when the channel is revoked.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  sim::Choices script({data, size});
  const unsigned kind = script.below(kinds);
  std::vector values(ranks, std::vector<std::uint64_t>(script.pick({4, 5000, 100'000})));
  test::Nodes nodes(ranks, [](Options& options) { options.log_sink = [](auto...) {}; });
  test::tamper_with_one_of(script.pick({8, 64}), script);

  const test::Inbox<Completion> ends;
  for (Rank rank = 0; rank < ranks; ++rank) {
    Collectives group(nodes[rank].channel(1));
    post(group, rank, kind, values[rank], ends);
  }
  for (Rank ended = 0; ended < ranks; ++ended) {
    if (ends.stays_empty()) nodes[0].channel(1).revoke("it has stalled");
    ends.next();
  }
  return 0;
}
