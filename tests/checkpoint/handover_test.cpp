// A member that leaves before `finish` takes no copy of a checkpoint in memory along.
#include <future>
#include <thread>

#include "checkpoint/copies.hpp"
#include "os/cgroups.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

/// Rank R and rank R + 4 keep each other's copies.
class Leaving : public testing::Test {
 protected:
  Leaving() { job_.start_and_save(10); }

  void close_together(const std::vector<Rank>& ranks) {
    std::vector<std::jthread> threads;
    threads.reserve(ranks.size());
    for (const Rank rank : ranks)
      threads.emplace_back([this, rank] { EXPECT_FALSE(job_.nodes[rank].close()); });
    threads.clear();
    for (const Rank rank : ranks) job_.members.erase(rank);
  }

  Job job_{8, CheckpointOptions()};
};

class LeavingAndACrash : public Leaving, public testing::WithParamInterface<Rank> {};
INSTANTIATE_TEST_SUITE_P(, LeavingAndACrash, testing::Values(2, 6, 7));

TEST_P(LeavingAndACrash, MostMembersCloseAtOnce) {
  close_together({0, 1, 3, 4, 5});
  job_.lose(GetParam());
  job_.expect_to_resume_from(10);
}

TEST_F(Leaving, AllMembersButOneDestroyTheirCheckpointsInTurn) {
  for (Rank rank = 0; rank < 7; ++rank) job_.members.erase(rank);
  for (Rank rank = 0; rank < 7; ++rank) job_.nodes.destroy(rank);
  job_.expect_to_resume_from(10);
}

TEST_F(Leaving, TheLastCopyLeavesAViewThatHasEnded) {
  job_.lose(0);
  job_.views[4].channel().revoke("a fault");
  close_together({4});
  job_.expect_to_resume_from(10);
}

class LeavingARack : public testing::TestWithParam<Rank> {};
INSTANTIATE_TEST_SUITE_P(, LeavingARack, testing::Values(0, 1, 2));

TEST_P(LeavingARack, TheCheckpointStillOutlivesAnyRack) {
  Job job(6, CheckpointOptions(),
          [](Options& options) { options.rack = std::to_string(options.rank / 2); });
  job.start_and_save(10);
  job.members.erase(1);
  job.nodes.destroy(1);
  for (const Rank rank : {2 * GetParam(), 2 * GetParam() + 1}) job.lose(rank);
  job.expect_to_resume_from(10);
}

TEST(AReplacement, TakesCopiesBeforeItHasCheckpoints) {
  Job job(2, CheckpointOptions());
  job.start_and_save(10);
  job.replace(1);
  job.next_view();
  job.members.erase(1);
  job.members.erase(0);
  job.nodes.destroy(0);
  job.members.try_emplace(1, job.nodes[1], CheckpointOptions());
  job.expect_to_resume_from(10);
}

TEST(Copies, AnImageFromTwoLeaversTakesRoomOnce) {
  checkpoint::Copies copies;
  copies.measure_room();
  const Bytes bytes = pattern(100);
  // A tenth of the room. Its pages are never touched.
  const checkpoint::Piece large{{1, 0}, os::free_memory_bytes() / 40};
  for (int leaver = 0; leaver < 100; ++leaver) ASSERT_EQ(copies.take(large, bytes), bytes.size());

  EXPECT_EQ(copies.take({{1, 1}, 100, 0}, std::span(bytes).first(60)), 60);
  EXPECT_EQ(copies.take({{1, 1}, 100, 0}, std::span(bytes).first(30)), 60);
  EXPECT_EQ(copies.take({{1, 1}, 100, 30}, std::span(bytes).subspan(30)), 100);
  std::string whole;
  copies.images().at({1, 1}).append_to(whole, 0, copies.size_of({1, 1}));
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(whole)), bytes));
}

TEST(Copies, OneThatALeaverCountsOnIsNoSurplus) {
  checkpoint::Copies copies;
  const checkpoint::Label label{.sequence = 1, .nonce = 7, .parts = 2};
  const auto part = std::make_shared<checkpoint::KeptPart>(std::vector<checkpoint::BlockEntry>());
  copies.add(label, {{0, part}, {1, part}});
  EXPECT_GT(copies.promise({7, 1}), 0);
  copies.drop_surplus(label, std::vector<PartId>{0, 1});
  EXPECT_EQ(copies.promise({7, 0}), 0);
  EXPECT_GT(copies.size_of({7, 1}), 0);
}

TEST_F(Leaving, NoWorkerIsNeeded) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (Rank rank = 0; rank < 8; ++rank)
    job_.nodes.pool(rank).submit([released] { released.wait(); });
  close_together({1, 5});
  release.set_value();
  job_.expect_to_resume_from(10);
}

TEST_F(Leaving, ASaveThatIsUnderWayLeavesOneWholeCheckpoint) {
  const Inbox<Completion> saves;
  for (auto& [rank, member] : job_.members) member.save(20, job_.blocks_of(rank, 20), saves);
  close_together({1, 5});
  bool is_confirmed = false;
  for (int each = 0; each < 8; ++each) is_confirmed = saves.next().ok() || is_confirmed;
  job_.next_view();
  EXPECT_THAT(job_.restore(), all_succeed());
  EXPECT_GE(job_.step, is_confirmed ? 20 : 10);
}

}  // namespace
}  // namespace landfall::test::saving
