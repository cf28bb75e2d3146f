// `block_on` needs no worker, and keeps the order that a queue promises.

#include <thread>

#include "tests/collectives/gate.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

/// A program's own queue with one worker, which says nothing about itself.
struct PlainQueue final : ReadyQueue {
  void push(Batch batch) noexcept override { pool.push(std::move(batch)); }

  ThreadPool pool{1};
};

/// Rank 0 waits for each kind of call, and for failures.
void wait_for_everything(Nodes& nodes) {
  const Node& node = nodes[0];
  const Bytes tile = pattern(mib);
  Bytes buffer(mib);
  const auto send_to = [&](Rank rank) {
    return block_on([&](auto then) { node.send(rank, 1, tile, std::move(then)); });
  };
  const auto wait_for_drain = [&] {
    return block_on([&](auto then) { node.drain(std::move(then)); });
  };

  // These callbacks are queued first, and may find no worker.
  node.receive(0, 9, {}, [](const Completion&) {});
  node.send(0, 9, {}, [](const Completion&) {});
  EXPECT_THAT(wait_for_drain(), Succeeded());

  const Transfer received = receive(nodes[1], 0, 1, mib);
  EXPECT_THAT(send_to(1), Succeeded());
  send(nodes[1], 0, 1, tile);
  EXPECT_THAT(block_on([&](auto then) { node.receive(1, 1, buffer, std::move(then)); }),
              Succeeded());
  EXPECT_EQ(buffer, tile);
  EXPECT_THAT(send_to(7), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(block_on([&](auto then) { node.readmit(7, std::move(then)); }),
              FailedWith(ErrorCode::invalid_argument));
  EXPECT_EQ(block_on<Snapshot>([&](auto then) { node.inspect(std::move(then)); }).rank, 0);

  const Store store(node.channel(1));
  const Store others(nodes[1].channel(1));
  others.publish(5, tile, {});
  const auto get_from = [&](Rank owner) {
    return block_on<std::pair<Completion, Pinned>>(
        [&](auto then) { store.get(owner, 5, std::move(then)); });
  };
  EXPECT_TRUE(std::ranges::equal(get_from(1).second, tile));
  EXPECT_THAT(get_from(7).first, FailedWith(ErrorCode::invalid_argument));
  const auto [done, blocks] = block_on<std::pair<Completion, std::vector<Pinned>>>([&](auto then) {
    store.get_all({{1, 5}}, std::move(then));
  });
  EXPECT_EQ(blocks.size(), 1);
  block_on<StoreSnapshot>([&](auto then) { store.inspect(std::move(then)); });
  EXPECT_THAT(block_on([&](auto then) {
                store.publish(6, tile, std::move(then));
                store.withdraw(6);
              }),
              Succeeded());

  std::vector<std::vector<int>> values(2, std::vector(mib, 1));
  nodes[1].collectives().allreduce(values[1], Reduce::sum, {});
  block_on_success(
      [&](auto then) { node.collectives().allreduce(values[0], Reduce::sum, std::move(then)); });
  EXPECT_EQ(values[0], std::vector(mib, 2));
  EXPECT_THAT(drain(nodes[1]), Succeeded());

  EXPECT_FALSE(nodes[1].close());
  EXPECT_THAT(send_to(1), FailedWith(ErrorCode::peer_left));
  // A failure that it returns has been heard.
  EXPECT_THAT(wait_for_drain(), Succeeded());
  EXPECT_FALSE(node.close());
  EXPECT_THAT(send_to(1), FailedWith(ErrorCode::closed));
}

void wait_for_everything_in_a_job(ReadyQueue& nodes_queue, ReadyQueue& jobs_queue) {
  Nodes nodes(2, {}, 1, {{0, &nodes_queue}});
  const Inbox<bool> ended;
  jobs_queue.push(Batch(Job::from([&nodes, ended] {
    wait_for_everything(nodes);
    ended(true);
  })));
  ended.next();
}

TEST(BlockOn, NeedsNoWorker) {
  Gate gate;
  gate.shut();
  Nodes nodes(2, {}, 1, {{0, &gate}});
  wait_for_everything(nodes);
}

TEST(BlockOn, WorksOnAPoolsOnlyWorker) {
  ThreadPool pool(1);
  wait_for_everything_in_a_job(pool, pool);
}

TEST(BlockOn, WorksInACallbackOnTheOnlyWorkerOfAPlainQueue) {
  PlainQueue queue;
  Nodes nodes(2, {}, 1, {{0, &queue}});
  const Inbox<bool> ended;
  nodes[0].receive(0, 8, {}, [&nodes, ended](const Completion&) {
    wait_for_everything(nodes);
    ended(true);
  });
  nodes[0].send(0, 8, {}, [](const Completion&) {});
  ended.next();
}

TEST(BlockOn, WaitsForNoTaskOfAPlainQueue) {
  PlainQueue queue;
  const Node node = Node::join({}, queue);
  const Inbox<bool> has_begun;
  const Inbox<bool> may_end;
  node.barrier([&](const Completion&) {
    queue.pool.submit([has_begun, may_end] {
      has_begun(true);
      may_end.next();
    });
  });
  has_begun.next();
  block_on_success([&](auto then) { node.barrier(std::move(then)); });
  may_end(true);
}

TEST(BlockOn, WorksInACallbackOfAnOrderedQueue) {
  Gate gate;
  OrderedQueue ordered(gate);
  wait_for_everything_in_a_job(ordered, ordered);
}

TEST(BlockOn, WorksOnTheOnlyWorkerBelowAnOrderedQueue) {
  ThreadPool pool(1);
  OrderedQueue ordered(pool);
  wait_for_everything_in_a_job(ordered, pool);
}

TEST(BlockOn, WaitsForNoTask) {
  ThreadPool pool(1);
  OrderedQueue ordered(pool);
  const Inbox<bool> may_end;
  pool.submit([may_end] { may_end.next(); });
  for (ReadyQueue* const queue : std::initializer_list<ReadyQueue*>{&pool, &ordered}) {
    const Node node = Node::join({}, *queue);
    block_on_success([&](auto then) { node.barrier(std::move(then)); });
  }
  may_end(true);
}

TEST(BlockOn, WaitsForEarlierCallbacksWhereTheQueueKeepsTheirOrder) {
  ThreadPool lone_worker(1);
  ThreadPool workers(3);
  OrderedQueue ordered(workers);
  PlainQueue plain;
  for (ReadyQueue* const queue : std::array<ReadyQueue*, 3>{&lone_worker, &ordered, &plain}) {
    const Node node = Node::join({}, *queue);
    int returned = 0;
    const auto count_slowly = [&](const Completion&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      ++returned;
    };
    node.receive(0, 1, {}, count_slowly);
    node.send(0, 1, {}, count_slowly);
    node.barrier(count_slowly);
    block_on_success([&](auto then) { node.drain(std::move(then)); });
    EXPECT_EQ(returned, 3);
  }
}

TEST(BlockOn, WaitsForEarlierCallbacksOnAThreadThatHasHelpedToRunSome) {
  for (const bool is_ordered : {true, false}) {
    Gate gate;
    struct Helped final : ReadyQueue {
      explicit Helped(Gate& own) : gate(own) {}
      void push(Batch batch) noexcept override { gate.push(std::move(batch)); }
      Gate& gate;
    } plain(gate);
    OrderedQueue ordered(gate);
    const Node node = Node::join({}, is_ordered ? static_cast<ReadyQueue&>(ordered) : plain);
    std::atomic<int> returned = 0;
    const auto queue_a_callback = [&] {
      node.barrier([&](const Completion&) { ++returned; });
      ASSERT_TRUE(gate.comes_to_hold(1));
    };
    gate.shut();
    queue_a_callback();
    Gate::run(gate.take());
    queue_a_callback();
    const std::jthread slow_worker([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      Gate::run(gate.take());
      Gate::run(gate.open());
    });
    block_on_success([&](auto then) { node.drain(std::move(then)); });
    EXPECT_EQ(returned, 2) << is_ordered;
  }
}

TEST(BlockOn, ReturnsOnlyOnceEarlierCompletionsAreQueued) {
  Gate gate;
  gate.shut();
  const Node node = Node::join({}, gate);
  for (int round = 0; round < 300; ++round) {
    node.receive(0, 1, {}, [](const Completion&) {});
    node.send(0, 1, {}, [](const Completion&) {});
    node.barrier([](const Completion&) {});
    block_on_success([&](auto then) { node.drain(std::move(then)); });
    const std::vector<Job*> jobs = gate.take();
    Gate::run(jobs);
    ASSERT_EQ(jobs.size(), 3);
  }
}

}  // namespace
}  // namespace landfall::test
