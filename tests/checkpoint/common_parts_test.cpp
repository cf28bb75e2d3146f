#include "landfall/snapshot.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

/// Rank 0 saves a part of each of these sizes.
void save_parts(Job& job, const std::vector<std::size_t>& sizes) {
  ASSERT_THAT(job.restore(), all_succeed());
  std::deque<Bytes> memory;
  ASSERT_THAT(job.errors_of([&](Rank rank, auto done) {
    std::vector<SavedBlock> blocks;
    for (PartId part = 0; rank == 0 && part < sizes.size(); ++part)
      blocks.push_back({part, 7, memory.emplace_back(pattern(sizes[part], part))});
    job.members.at(rank).save(1, std::move(blocks), done);
  }),
              all_succeed());
}

/// Part P is wanted by every rank from P on.
void restore_parts(Job& job, const std::vector<std::size_t>& sizes) {
  for (const auto& [rank, restored] : job.on_all<Restored>([&](Rank asker, auto then) {
         std::vector<PartId> parts;
         for (PartId part = 0; part < sizes.size() && part <= asker; ++part) parts.push_back(part);
         job.members.at(asker).restore(job.views[asker], parts, then);
       })) {
    ASSERT_TRUE(restored.ok()) << restored.error.message;
    EXPECT_EQ(restored.blocks.size(), std::min<std::size_t>(sizes.size(), rank + 1));
    for (const auto& [part, key, bytes] : restored.blocks)
      EXPECT_TRUE(key == 7 && std::ranges::equal(bytes, pattern(sizes[part], part))) << part;
  }
}

TEST(CommonParts, ComeWholeHoweverManyAreSmall) {
  const std::vector<std::size_t> sizes{40'001, mib + 1, 40'003, 0, 20'005, 9, 5'000};
  Job job(10, CheckpointOptions());
  save_parts(job, sizes);
  restore_parts(job, sizes);
}

// Its holder would otherwise get a call from each of thousands.
TEST(CommonParts, ASmallOneThatAllWantHasNobodyCallItsHolder) {
  Job job(24, CheckpointOptions());
  save_parts(job, {4'000});
  const auto peers_of_the_holder = [&] {
    const Inbox<Snapshot> inbox;
    job.nodes[0].inspect(inbox);
    return std::ranges::count_if(inbox.next().peers, [](const PeerSnapshot& peer) {
      return peer.counters.messages_received > 0;
    });
  };
  const auto before = peers_of_the_holder();
  restore_parts(job, {4'000});
  EXPECT_EQ(peers_of_the_holder(), before);
  EXPECT_LT(before, 20);
}

}  // namespace
}  // namespace landfall::test::saving
