// Views, commits and checkpoints, while each rank's only worker is in one long task.

#include <latch>
#include <thread>

#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

void save_and_resume(const Node& node, Checkpoints& checkpoints, std::latch& all_have_saved) {
  const PartId part = node.rank();
  const Bytes tile = pattern(4 * mib, part);
  View view;
  const auto begin = [&] {
    view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
    return block_on<Restored>(
        [&](auto then) { checkpoints.restore(view, {part}, std::move(then)); });
  };
  EXPECT_EQ(begin().state, Restored::State::fresh);
  for (const std::uint64_t step : {1, 2}) {
    EXPECT_THAT(block_on([&](auto then) {
                  checkpoints.save(step, {{part, 0, tile}}, std::move(then));
                }),
                Succeeded());
  }
  all_have_saved.arrive_and_wait();  // Asking for the next view ends this one.
  const Restored restored = begin();
  EXPECT_EQ(restored.step, 2);
  EXPECT_TRUE(restored.blocks.size() == 1 && std::ranges::equal(restored.blocks[0].bytes, tile));
  checkpoints.save(3, {{part, 0, tile}}, {});
  EXPECT_THAT(block_on([&](auto then) { node.drain(std::move(then)); }), Succeeded());
  EXPECT_THAT(block_on([&](auto then) { checkpoints.finish(std::move(then)); }), Succeeded());
}

/// Rank 0 waits inside its task, and the others beside theirs.
void run_with_busy_workers(const CheckpointOptions& options) {
  constexpr Rank size = 3;
  Nodes nodes(size, [](Options& own) { own.log_level = LogLevel::error; });
  nodes.start_keeper();
  std::vector<Checkpoints> members;
  for (Rank rank = 0; rank < size; ++rank) members.emplace_back(nodes[rank], options);
  std::latch all_have_saved(size);
  const Inbox<bool> ended;
  const Inbox<bool> may_end;
  const auto work = [&, ended](Rank rank) {
    save_and_resume(nodes[rank], members[rank], all_have_saved);
    ended(true);
  };
  nodes.pool(0).submit([work] { work(0); });
  std::vector<std::jthread> threads;
  for (Rank rank = 1; rank < size; ++rank) {
    nodes.pool(rank).submit([may_end] { may_end.next(); });
    threads.emplace_back(work, rank);
  }
  for (Rank rank = 0; rank < size; ++rank) ended.next();
  for (Rank rank = 1; rank < size; ++rank) may_end(true);
}

TEST(WithNoWorker, CheckpointsInMemory) { run_with_busy_workers({}); }

TEST(WithNoWorker, CheckpointsInAFolder) {
  const TemporaryFolder folder;
  run_with_busy_workers({folder.path() / "saves", "a test"});
}

TEST(WithNoWorker, CheckpointsAtBothLevels) {
  const TemporaryFolder folder;
  run_with_busy_workers({folder.path() / "saves", "a test", std::chrono::milliseconds(1)});
}

TEST(WithNoWorker, ASaveGetsAsFarAsItsCallback) {
  Job job(3, CheckpointOptions{}, [](Options& own) { own.log_level = LogLevel::error; });
  job.start_and_save(1);
  const Inbox<bool> may_end;
  const Completions saved;
  for (auto& [rank, member] : job.members) {
    ThreadPool& pool = job.nodes.pool(rank);
    ASSERT_TRUE(eventually([&] { return !pool.owes_callbacks_in_order(); }));
    pool.submit([may_end] { may_end.next(); });
    member.save(2, job.blocks_of(rank, 2), saved);
  }
  for (const auto& [rank, member] : job.members)
    EXPECT_TRUE(
        eventually([&, rank = rank] { return job.nodes.pool(rank).owes_callbacks_in_order(); }));
  const Clock::time_point freed = Clock::now();
  for (std::size_t left = job.members.size(); left > 0; --left) may_end(true);
  for (std::size_t left = job.members.size(); left > 0; --left) {
    const Completion done = saved.next();
    EXPECT_THAT(done, Succeeded());
    EXPECT_LT(done.ready_at, freed);
  }
}

TEST(WithNoWorker, ACommit) {
  Nodes nodes(1);
  nodes.start_keeper();
  const Inbox<bool> may_end;
  nodes.pool(0).submit([may_end] { may_end.next(); });
  const View view =
      block_on<NextView>([&](auto then) { nodes[0].next_view(std::move(then)); }).view;
  EXPECT_THAT(block_on([&](auto then) { view.commit({.number = 1}, std::move(then)); }),
              Succeeded());
  view.commit({.number = 2}, {});
  EXPECT_THAT(block_on([&](auto then) { nodes[0].drain(std::move(then)); }), Succeeded());
  may_end(true);
}

}  // namespace
}  // namespace landfall::test::saving
