// A scheduler may run a collective's jobs late, in any order, or one inside another.

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "collectives/registry.hpp"
#include "tests/collectives/gate.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Tag tag = 5;
const Sources everyone = Sources::any();

/// The pause lets each job's messages travel before the next job runs.
void run_newest_first(std::vector<Job*> jobs) {
  std::ranges::reverse(jobs);
  for (Job* const job : jobs) {
    job->run();
    std::this_thread::sleep_for(30ms);
  }
}

TEST(ARelayWithABadPage, PassesOnNoChunkThatFailedToArrive) {
  constexpr std::size_t size = 2 * mib;
  Bytes original = pattern(size);
  original[320 * kib] = std::byte{1};
  // Whether the other receiver is done before the revocation is up to chance.
  for (int round = 0; round < 20; ++round) {
    Nodes nodes(3);
    auto* const tile = static_cast<std::byte*>(
        mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    tile[320 * kib] = std::byte{2};
    ASSERT_EQ(mprotect(tile + 320 * kib, 4 * kib, PROT_READ), 0);
    const Completions relay;
    nodes[1].collectives().receive_multicast(0, everyone, tag, {tile, size}, relay);
    const Transfer fed = receive_multicast(nodes[2].collectives(), 0, everyone, tag, size);
    const Transfer sent = multicast(nodes[0].collectives(), everyone, tag, original);
    EXPECT_TRUE(!fed.wait().ok() || fed.buffer() == original);
    EXPECT_NE(fed.buffer()[320 * kib], std::byte{2}) << "the hole was relayed";
    EXPECT_FALSE(relay.next().ok());
    EXPECT_FALSE(sent.wait().ok());
    munmap(tile, size);
  }
}

/// Keeps the node's multicasts on one tag from beginning, and so their other steps from running.
class HeldTag {
 public:
  HeldTag(const Node& node, Tag held)
      : registry_(collectives::Registry::of(node)),
        turn_(std::numeric_limits<ChannelId>::max(), held) {
    Job& unused = *Job::from({});
    EXPECT_TRUE(registry_->enter(turn_, unused));
    unused.run();
  }

  /// Begins the next one on this thread, as a post does.
  void release() { registry_->leave(turn_)->run(); }

 private:
  std::shared_ptr<collectives::Registry> registry_;
  collectives::Registry::Turn turn_;
};

TEST(LateSteps, AreNotTakenByAPosterWhoMayHoldTheQueuesLock) {
  struct Watched final : ReadyQueue {
    void push(Batch batch) noexcept override {
      EXPECT_NE(std::this_thread::get_id(), poster);
      pool.push(std::move(batch));
    }
    std::thread::id poster = std::this_thread::get_id();
    ThreadPool pool;
  } queue;
  Nodes nodes(2, {}, 1, {{0, &queue}});
  HeldTag held(nodes[0], tag);
  const Transfer sent = multicast(nodes[0].collectives(), 1, tag, pattern(100));
  nodes[0].channel(std::numeric_limits<ChannelId>::max()).revoke("enough");
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).pending_operations == 0; }));
  held.release();
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::revoked));
}

TEST(LateSteps, GiveAReplacementNothingThatItsPredecessorAskedFor) {
  Nodes nodes(2);
  HeldTag held(nodes[0], 1);
  const Transfer sent = multicast(nodes[0].collectives(), 1, 1, pattern(100));
  receive_multicast(nodes[1].collectives(), 0, 1, 1, 100);
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).early_bytes > 0; }));
  nodes.destroy(1);
  nodes.replace(1);
  const Completions readmitted;
  nodes[0].readmit(1, readmitted);
  EXPECT_THAT(readmitted.next(), Succeeded());

  const Transfer another = receive_multicast(nodes[1].collectives(), 0, 1, 2, 100);
  held.release();
  EXPECT_THAT(another.wait(), FailedWith(ErrorCode::revoked));
  EXPECT_FALSE(sent.wait().ok());
}

TEST(JobsOutOfOrder, KeepApartTheReductionsOfCollectivesThatAreMadeAgain) {
  Gate gate;
  Nodes nodes(2, {}, 1, {{1, &gate}});
  gate.shut();
  std::vector<Transfer> sums;
  for (const int value : {1, 10}) {
    for (const Rank rank : {0, 1}) {
      Collectives group(nodes[rank].channel(1));
      sums.push_back(allreduce(group, std::vector{value}, Reduce::sum));
    }
  }
  ASSERT_TRUE(gate.comes_to_hold(1));
  std::this_thread::sleep_for(a_while);
  run_newest_first(gate.open());
  for (const std::size_t rank : {0, 1}) {
    EXPECT_THAT(result_of<int>(sums[rank]), ElementsAre(2));
    EXPECT_THAT(result_of<int>(sums[2 + rank]), ElementsAre(20));
  }
}

TEST(ACombiningFunction, IsNotEnteredAgainWhileItWaitsAndRunsOtherJobs) {
  Gate gate;
  Nodes nodes(2, {}, 1, {{0, &gate}});
  std::atomic<int> inside = 0;
  bool is_first = true;
  const auto inspect_root = [&](auto then) { nodes[0].inspect(std::move(then)); };
  const auto add_and_help = [&](int lower, int higher) {
    EXPECT_EQ(++inside, 1) << "the function was entered twice at once";
    if (std::exchange(is_first, false)) {
      // Meanwhile the other lanes' slices arrive.
      EXPECT_TRUE(eventually([&] {
        return block_on<Snapshot>(inspect_root).peers[1].counters.messages_received > 4;
      }));
      Gate::run(gate.open());
    }
    --inside;
    return lower + higher;
  };
  const std::vector<int> ones(mib / 2, 1);
  gate.shut();
  const Transfer root = allreduce(nodes[0].collectives(), ones, add_and_help);
  const Transfer child = allreduce(nodes[1].collectives(), ones, std::plus<int>());
  ASSERT_TRUE(gate.comes_to_hold(1));
  Gate::run(gate.take());
  EXPECT_THAT(result_of<int>(root), Each(2));
  EXPECT_THAT(result_of<int>(child), Each(2));
}

TEST(BusyWorkers, DelayNeitherTheRevocationNorTheQueueingOfTheError) {
  // A warning would be a job too, and the gate must hold nothing but the error.
  Scenario job(
      {.ranks = 3, .configure = [](Options& options) { options.log_level = LogLevel::error; }});
  job.start_unjoined([&](const Options& options, ReadyQueue&) {
    Gate gate;
    const Node node = Node::join(options, gate);
    if (node.rank() == 2) job.linger("ready");
    if (node.rank() == 1) {
      const Transfer bystander = receive(node.channel(1), 1, tag, 0);
      job.mark("ready");
      EXPECT_TRUE(job.fails_in_time(bystander.wait(), ErrorCode::revoked));
      EXPECT_THAT(bystander.wait().error.message, HasSubstr("rank 2"));
      job.mark("revoked");
      return;
    }
    gate.shut();
    Collectives group(node.channel(1));
    const Completions entered;
    group.barrier(entered);
    job.mark("ready");
    job.await("revoked");
    ASSERT_TRUE(gate.comes_to_hold(1));
    const Clock::time_point freed = Clock::now();
    Gate::run(gate.take());
    ASSERT_EQ(entered.size(), 1);
    const Completion done = entered.next();
    EXPECT_THAT(done, FailedWith(ErrorCode::peer_lost));
    EXPECT_LT(done.ready_at, freed);
    Gate::run(gate.open());
  });
  job.await("ready", 3);
  job.kill(2);
}

TEST(BusyWorkers, FindAllThatACollectiveNeedsQueuedOnceCloseHasReturned) {
  for (const std::size_t count : {std::size_t{1}, mib}) {
    Gate gate;
    Nodes nodes(3, {}, 1, {{1, &gate}});
    gate.shut();
    std::vector values(count, 1);
    const Transfer other = allreduce(nodes[0].collectives(), values, Reduce::sum);
    const Completions own;
    nodes[1].collectives().allreduce(values, Reduce::sum, own);
    ASSERT_TRUE(
        eventually([&] { return inspect(nodes[0]).peers[1].counters.messages_received > 0; }));
    nodes[1].close();
    Gate::run(gate.take());
    ASSERT_EQ(own.size(), 1);
    EXPECT_THAT(own.next(), FailedWith(ErrorCode::closed));
    EXPECT_THAT(gate.take(), testing::IsEmpty());
  }
}

/// Rank 1 closes with or without the tile, while the root has no worker.
Completion multicast_to_one_that_leaves(bool leaves_with_the_tile) {
  Gate gate;
  Nodes nodes(2, {}, 1, {{0, &gate}});
  gate.shut();
  const Transfer sent = multicast(nodes[0].collectives(), 1, tag, pattern(mib));
  if (leaves_with_the_tile) {
    EXPECT_TRUE(receive_multicast(nodes[1].collectives(), 0, 1, tag, mib).holds(mib));
  }
  nodes[1].close();
  EXPECT_TRUE(gate.comes_to_hold(1));
  Gate::run(gate.open());
  return sent.wait();
}

TEST(BusyWorkers, EndAMulticastWhoseReceiversHaveAllLeft) {
  EXPECT_THAT(multicast_to_one_that_leaves(true), Succeeded());
  EXPECT_THAT(multicast_to_one_that_leaves(false), FailedWith(ErrorCode::peer_left));
}

TEST(BusyWorkers, HoldUpNoOtherMemberOfASmallAllreduce) {
  constexpr Rank size = 6;
  Gate gate;
  Nodes nodes(size, {}, 1, {{0, &gate}});
  gate.shut();
  const auto sums = on_each(size, [&](Rank rank) {
    return allreduce(nodes[rank].collectives(), std::vector{1}, Reduce::sum);
  });
  for (Rank rank = 1; rank < size; ++rank)
    EXPECT_THAT(result_of<Rank>(sums[rank]), ElementsAre(size));
  ASSERT_TRUE(gate.comes_to_hold(1));
  nodes[0].close();
  Gate::run(gate.open());
  EXPECT_THAT(result_of<Rank>(sums[0]), ElementsAre(size));
}

}  // namespace
}  // namespace landfall::test
