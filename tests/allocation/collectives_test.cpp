#include "landfall/collectives.hpp"

#include "tests/allocation/failing_allocator.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

/// It throws and may be called again, or it fails on every member. Nothing stays pending.
void run_barriers_out_of_memory(Rank size, Rank short_of_memory) {
  Nodes nodes(size);
  bool has_failed = true;
  for (int nth = 0; has_failed; ++nth) {
    std::vector<Collectives> groups;
    groups.reserve(size);
    const Completions completions;
    for (Rank rank = 0; rank < size; ++rank) {
      Collectives& group = groups.emplace_back(nodes[rank].channel(1 + nth), Sources::any());
      bool has_begun = false;
      const std::function<void()> begin = [&] {
        group.barrier(completions);
        has_begun = true;
      };
      if (rank == short_of_memory) has_failed = fail_allocation(nth, begin);
      if (!has_begun) begin();
    }
    for (Rank rank = 0; rank < size; ++rank) {
      EXPECT_THAT(completions.next(std::chrono::seconds(10)).error.code,
                  testing::AnyOf(ErrorCode::ok, ErrorCode::no_room, ErrorCode::revoked));
    }
    ASSERT_TRUE(eventually([&] { return inspect(nodes[short_of_memory]).pending_operations == 0; },
                           std::chrono::seconds(10)));
  }
}

TEST(CollectivesOutOfMemory, Alone) { run_barriers_out_of_memory(1, 0); }
TEST(CollectivesOutOfMemory, AtTheRoot) { run_barriers_out_of_memory(3, 0); }
TEST(CollectivesOutOfMemory, AtALeaf) { run_barriers_out_of_memory(3, 2); }

}  // namespace
}  // namespace landfall::test
