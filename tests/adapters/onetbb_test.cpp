#include "landfall/adapters/onetbb.hpp"

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task.h>

#include <csignal>
#include <future>
#include <latch>

#include "landfall/adapters/flow_graph.hpp"
#include "submit.hpp"
#include "two_ranks.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr int threads = 3;

class OneTbb : public TwoRanks {
 public:
  static inline tbb::task_arena* arena = nullptr;
};

/// Since this thread's first call.
std::ptrdiff_t stack_in_use() {
  auto* const here = static_cast<const char*>(__builtin_frame_address(0));
  static thread_local const char* const first = here;
  return first - here;
}

// First, since oneTBB starts its workers from the thread that first needs them.
TEST_F(OneTbb, WorkersHaveNoSignalBlocked) {
  sigset_t blocked;
  block_on([&](Callback then) {
    node->drain([&, then = std::move(then)](Completion done) mutable {
      pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
      then(std::move(done));
    });
  });
  EXPECT_EQ(sigismember(&blocked, SIGTERM), 0);
}

TEST_F(OneTbb, ManyPendingReceivesCompleteAsTasksOfTheArena) {
  std::latch pending(2 * many);
  for (Tag tag = 0; tag < many; ++tag) {
    channel.receive(peer, tag, inbox[tag], [&, tag](const Completion& done) {
      const bool in_arena = tbb::this_task_arena::current_thread_index() >= 0 &&
                            tbb::this_task_arena::max_concurrency() == threads;
      if (done.ok() && in_arena && inbox[tag] == block_for(tag)) ++intact;
      pending.count_down();
    });
  }
  expect_many_pending();
  for (Tag tag = many; tag-- > 0;) {
    outbox[tag] = block_for(tag);
    channel.send(peer, tag, outbox[tag], [&](const Completion& done) {
      if (done.ok()) ++intact;
      pending.count_down();
    });
  }
  pending.wait();
  EXPECT_EQ(intact, 2 * many);
}

TEST_F(OneTbb, ReportsItsThreadsOnlyIfAWorkerIsSureToBeLeft) {
  const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, threads);
  for (const auto& [slots, reported] : {std::pair{2, 0}, {threads, threads}, {64, threads}}) {
    tbb::task_arena other(slots);
    EXPECT_EQ(onetbb::ArenaQueue(other).shared_state()->worker_count(), reported) << slots;
  }
}

TEST_F(OneTbb, HasABacklogWhileNoThreadRunsOutOfItsOwnTasks) {
  tbb::task_arena alone(1, 0);
  onetbb::ArenaQueue queue(alone);
  EXPECT_EQ(queue.backlog(), 0U);
  std::atomic<bool> stop = false;
  tbb::task_group chain;
  const std::function<void()> step = [&] {
    if (!stop) chain.run(step);
  };
  run_and_wait(queue, [&] { chain.run(step); });
  EXPECT_TRUE(comes_true([&] {
    run_and_wait(queue, [] {});
    return queue.shared_state()->backlog() > 10;
  }));
  stop = true;
  alone.execute([&] { chain.wait(); });
  EXPECT_TRUE(comes_true([&] { return queue.backlog() == 0; }));
}

TEST_F(OneTbb, FlowGraphWaitsForManyPendingReceives) {
  arena->execute([&] {
    tbb::flow::graph graph;
    onetbb::ReceiveNode receive(graph, channel);
    onetbb::SendNode send(graph, channel);
    tbb::flow::function_node<Completion> check(
        graph, tbb::flow::unlimited, [&](const Completion& done) {
          if (done.ok() && inbox[done.tag] == block_for(done.tag)) ++intact;
        });
    make_edge(receive, check);

    for (Tag tag = 0; tag < many; ++tag) receive.try_put({peer, tag, inbox[tag]});
    expect_many_pending();
    for (Tag tag = many; tag-- > 0;) send.try_put({peer, tag, outbox[tag] = block_for(tag)});
    graph.wait_for_all();
  });
  EXPECT_EQ(intact, many);
}

TEST_F(OneTbb, FlowGraphKeepsTheOrderOfOneTag) {
  constexpr Tag count = 2000;
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  onetbb::SendNode send(graph, channel);
  for (Tag i = 0; i < count; ++i) {
    send.try_put({peer, 0, outbox[i] = block_for(i)});
    receive.try_put({peer, 0, inbox[i]});
  }
  graph.wait_for_all();
  EXPECT_TRUE(inbox == outbox);
}

TEST_F(OneTbb, DrainWaitsForEveryRequestThatAFlowGraphHasAccepted) {
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  // Two threads at once, so that a node which posted one request at a time would queue some.
  const auto put_every_other = [&](Tag first) {
    for (Tag tag = first; tag < many; tag += 2) receive.try_put({peer, tag, inbox[tag]});
  };
  std::jthread other(put_every_other, 0);
  put_every_other(1);
  other.join();
  // A drain covers just what is posted, which is what a snapshot counts.
  EXPECT_GE(pending_operations(), many);
  barrier();
  for (Tag tag = 0; tag < many; ++tag) channel.send(peer, tag, outbox[tag] = block_for(tag), {});
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_TRUE(inbox == outbox);
  graph.wait_for_all();
}

TEST_F(OneTbb, FlowGraphPassesOnFailures) {
  ErrorCode seen = ErrorCode::ok;
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  tbb::flow::function_node<Completion> check(
      graph, tbb::flow::serial, [&](const Completion& done) { seen = done.error.code; });
  make_edge(receive, check);
  receive.try_put({peer, 0, inbox[0]});
  channel.revoke("no block will come");
  graph.wait_for_all();
  EXPECT_EQ(seen, ErrorCode::revoked);
}

TEST_F(OneTbb, ADrainReportsAFailedSendThatNoNodeOfTheGraphTakes) {
  tbb::flow::graph graph;
  onetbb::SendNode send(graph, channel);
  channel.receive(peer, 0, {}, [](const Completion&) {});
  send.try_put({peer, 0, outbox[0]});
  graph.wait_for_all();
  EXPECT_EQ(block_on([](Callback done) { node->drain(std::move(done)); }).error.code,
            ErrorCode::too_large);
}

/// A graph with one send that fails. The parameter says whether it uses a plain `put_into`.
class OneTbbFailedSend : public OneTbb, public testing::WithParamInterface<bool> {
 protected:
  using Sender = tbb::flow::async_node<onetbb::Send, Completion>;

  void post_with(std::initializer_list<tbb::flow::receiver<Completion>*> successors) {
    Sender& sender = GetParam() ? plain_ : node_;
    for (auto* const successor : successors) make_edge(sender, *successor);
    check.try_put({});
    graph.wait_for_all();  // A graph forgets a cancel from before its first task.
    sender.try_put({channel.rank(), 0, outbox[0]});
    if (GetParam()) is_posted_.wait();
  }

  /// Returns what a drain then reports.
  ErrorCode fail_the_send() {
    channel.receive(channel.rank(), 0, {}, [](const Completion&) {});
    graph.wait_for_all();
    return block_on([](Callback done) { node->drain(std::move(done)); }).error.code;
  }

  tbb::flow::graph graph;
  std::function<void(const Completion&)> on_check = [](const Completion&) {};
  tbb::flow::function_node<Completion> check{graph, tbb::flow::unlimited,
                                             [this](const Completion& done) { on_check(done); }};

 private:
  std::latch is_posted_{1};
  onetbb::SendNode node_{graph, channel};
  Sender plain_{graph, tbb::flow::unlimited,
                [this](const onetbb::Send& send, Sender::gateway_type& gateway) {
                  send.post(channel, onetbb::put_into(gateway));
                  is_posted_.count_down();
                }};
};

TEST_P(OneTbbFailedSend, GoesToADrainAfterACancel) {
  post_with({&check});
  graph.cancel();
  EXPECT_EQ(fail_the_send(), ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, GoesToADrainIfACancelDropsTheTaskThatHasTakenIt) {
  // A sequencer's body runs inside the put, before the other successor's task can start. It keeps
  // no copy, since it has had a message of that number.
  tbb::flow::sequencer_node<Completion> cancel(graph, [&](const Completion& done) {
    if (done.error) graph.cancel();
    return std::size_t{0};
  });
  Completion first;
  ASSERT_TRUE(cancel.try_put({}) && cancel.try_get(first));
  post_with({&check, &cancel});
  on_check = [](const Completion&) { ADD_FAILURE() << "the task was not dropped"; };
  EXPECT_EQ(fail_the_send(), ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, GoesToADrainIfItStaysInABufferOfACancelledGraph) {
  auto buffer = std::make_unique<tbb::flow::queue_node<Completion>>(graph);
  post_with({buffer.get()});
  graph.cancel();
  ErrorCode reported = fail_the_send();
  if (GetParam()) {
    buffer.reset();
    reported = block_on([](Callback done) { node->drain(std::move(done)); }).error.code;
  }
  EXPECT_EQ(reported, ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, IsHeardByANodeThatChecksItAndThenCancels) {
  post_with({&check});
  on_check = [&](const Completion& done) {
    if (!done.ok()) graph.cancel();
  };
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_TRUE(graph.is_cancelled());
}

TEST_P(OneTbbFailedSend, IsHeardByAnyNodeOfAGraphThatGoesOn) {
  post_with({&check});
  ErrorCode seen = ErrorCode::ok;
  on_check = [&](const Completion& done) { seen = done.error.code; };
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_EQ(seen, ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, IsHeardBehindAnIndexer) {
  using Indexer = tbb::flow::indexer_node<Completion>;
  ErrorCode seen = ErrorCode::ok;
  Indexer indexer(graph);
  tbb::flow::function_node<Indexer::output_type> read(
      graph, tbb::flow::serial,
      [&](const Indexer::output_type& done) { seen = done.cast_to<Completion>().error.code; });
  make_edge(indexer, read);
  post_with({&tbb::flow::input_port<0>(indexer)});
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_EQ(seen, ErrorCode::too_large);
}

TEST_F(OneTbb, AFailedSendThatOutlivesItsGraphGoesToADrainOnlyAfterACancel) {
  for (const bool cancels : {false, true}) {
    Completion stored;
    {
      tbb::flow::graph graph;
      onetbb::SendNode send(graph, channel);
      tbb::flow::queue_node<Completion> buffer(graph);
      make_edge(send, buffer);
      send.try_put({channel.rank(), 0, outbox[0]});
      channel.receive(channel.rank(), 0, {}, [](const Completion&) {});
      graph.wait_for_all();
      ASSERT_TRUE(buffer.try_get(stored));
      if (cancels) graph.cancel();
      graph.reset();
    }
    EXPECT_EQ(std::exchange(stored, {}).error.code, ErrorCode::too_large);
    EXPECT_EQ(block_on([](Callback done) { node->drain(std::move(done)); }).ok(), !cancels);
  }
}

INSTANTIATE_TEST_SUITE_P(PlainPutInto, OneTbbFailedSend, testing::Bool());

TEST_F(OneTbb, EveryThreadMayBeInBlockOnInsideACallbackAndNoOtherStartsMeanwhile) {
  for (const int slots : {1, 2}) {
    tbb::task_arena small(slots, 0);
    std::atomic<int> inside = 0;
    std::latch finished(slots + 2);
    onetbb::ArenaQueue queue(small);
    const Node alone = Node::join({}, queue);
    for (int job = 0; job < slots + 2; ++job) {
      submit(queue, [&, job] {
        EXPECT_LE(++inside, slots);
        if (job == 0) block_on_success([&](Callback then) { alone.barrier(std::move(then)); });
        // Too many to wait for a tick of the watchdog in each.
        for (int round = 0; round < 1000; ++round) {
          alone.send(0, job, {}, {});
          block_on_success([&](Callback then) { alone.receive(0, job, {}, std::move(then)); });
        }
        --inside;
        finished.count_down();
      });
    }
    finished.wait();
    block_on_success([&](Callback then) { alone.drain(std::move(then)); });
  }
}

TEST_F(OneTbb, FlowGraphDoesNotWaitForACallbackThatWasRefused) {
  using Sender = tbb::flow::async_node<int, Completion>;
  const std::vector<std::byte> record(Options().copy_budget_bytes + 1);
  ErrorCode refusal = ErrorCode::ok;
  tbb::flow::graph graph;
  Sender send(graph, tbb::flow::serial, [&](int, Sender::gateway_type& gateway) {
    refusal = channel.send_copy(peer, 0, record, onetbb::put_into(gateway));
  });
  send.try_put(0);
  graph.wait_for_all();
  EXPECT_EQ(refusal, ErrorCode::too_large);
}

TEST_F(OneTbb, CallbacksRunWhileEveryThreadWaitsInsideATask) {
  std::latch all_inside(threads);
  const auto wait_for_own_block = [&](Tag tag) {
    all_inside.arrive_and_wait();
    tbb::task_group group;
    tbb::task_handle use = group.defer([&] { intact += inbox[tag] == block_for(tag) ? 1 : 0; });
    channel.receive(peer, tag, inbox[tag], [&](const Completion&) { group.run(std::move(use)); });
    EXPECT_EQ(channel.send_copy(peer, tag, outbox[tag] = block_for(tag)), ErrorCode::ok);
    group.wait();
  };
  arena->execute([&] {
    tbb::parallel_for(Tag{0}, Tag{threads}, wait_for_own_block, tbb::simple_partitioner());
  });
  EXPECT_EQ(intact, threads);
}

// oneTBB lends an arena without workers a thread only for as long as it has enqueued tasks.
TEST_F(OneTbb, ACallbackRunsAfterTheOnlyThreadHasLeftTheArena) {
  const tbb::global_control no_workers(tbb::global_control::max_allowed_parallelism, 1);
  tbb::task_arena alone(1);
  for (int round = 0; round < 5; ++round) {
    std::promise<void> second_ran;
    onetbb::ArenaQueue queue(alone);
    alone.execute([&] {
      tbb::task_group group;
      tbb::task_handle held = group.defer([] {});
      Batch batch(Job::from([&] { held = {}; }));
      // While this thread collects so many, the one that was lent comes, finds nothing and goes.
      for (int job = 0; job < 200'000; ++job) batch.push(Job::from({}));
      batch.push(Job::from([&] { second_ran.set_value(); }));
      queue.push(std::move(batch));
      group.wait();
    });
    ASSERT_EQ(second_ran.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
}

TEST_F(OneTbb, ABlockedCallbackHoldsUpNoOtherOfItsBatch) {
  std::promise<void> second_ran;
  std::future_status status{};
  {
    onetbb::ArenaQueue queue(*arena);
    Batch batch(
        Job::from([&] { status = second_ran.get_future().wait_for(std::chrono::minutes(1)); }));
    batch.push(Job::from([&] { second_ran.set_value(); }));
    queue.push(std::move(batch));
  }
  EXPECT_EQ(status, std::future_status::ready);
}

TEST_F(OneTbb, DestructorRunsWhatCallbacksQueueMeanwhile) {
  for (int round = 0; round < 100; ++round) {
    int left = 50;
    std::function<void()> step;
    {
      onetbb::ArenaQueue queue(*arena);
      step = [&] {
        if (--left > 0) submit(queue, step);
      };
      submit(queue, step);
    }
    ASSERT_EQ(left, 0);
  }
}

TEST_F(OneTbb, CancellingTheUsersTasksDropsNoCallback) {
  bool ran = false;
  arena->execute([&] {
    tbb::task_group users;
    users.run_and_wait([&] {
      users.cancel();
      onetbb::ArenaQueue queue(*arena);
      submit(queue, [&] { ran = true; });
    });
  });
  EXPECT_TRUE(ran);
}

TEST_F(OneTbb, ACallbackThatCancelsItsOwnGroupAffectsNoOther) {
  std::atomic<int> iterations = 0;
  {
    onetbb::ArenaQueue queue(*arena);
    for (int round = 0; round < 20; ++round) {
      submit(queue, [] {
        tbb::task_group().run_and_wait(
            [] { tbb::task::current_context()->cancel_group_execution(); });
      });
      submit(queue, [&] { tbb::parallel_for(0, 100, [&](int) { ++iterations; }); });
    }
  }
  EXPECT_EQ(iterations, 20 * 100);
}

// Each callback brings the next, as when a peer keeps a window of messages in flight.
TEST_F(OneTbb, CallbacksDoNotPileUpOnAStackUnderALastingBacklog) {
  constexpr int window = 100;
  constexpr int count = 20'000;
  for (const int chunks : {0, 16}) {
    std::atomic<int> too_deep = 0;
    std::atomic<int> started = 0;
    std::latch finished(count + window);
    std::function<void()> step;
    onetbb::ArenaQueue queue(*arena);
    step = [&] {
      if (stack_in_use() > 1 << 20) ++too_deep;
      if (started++ < count && too_deep == 0) submit(queue, step);
      tbb::parallel_for(0, chunks, [](int) { std::this_thread::yield(); });
      finished.count_down();
    };
    for (int job = 0; job < window; ++job) submit(queue, step);
    while (!finished.try_wait() && too_deep == 0) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(too_deep, 0) << chunks;
  }
}

// No stack has room for all of them.
TEST_F(OneTbb, TasksThatCallbacksSpawnLeaveHalfOfTheStack) {
  constexpr int count = 2000;
  tbb::task_arena alone(1, 0);
  tbb::task_group group;
  std::latch finished(count);
  onetbb::ArenaQueue queue(alone);
  const auto task = [&] {
    std::array<volatile char, 32 << 10> scratch{};
    const auto& stack = landfall::detail::StackExtent::of_this_thread();
    EXPECT_GT(stack.height_of(__builtin_frame_address(0)), stack.bytes / 2 - 4 * sizeof scratch);
    tbb::parallel_for(0, 4, [](int) { std::this_thread::sleep_for(20us); });
    finished.count_down(1 + scratch.back());
  };
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] { group.run(task); });
    std::this_thread::sleep_for(20us);
  }
  finished.wait();
  alone.execute([&] { group.wait(); });
}

// Another thread ends their waits now and then. No stack has room for all of them.
TEST_F(OneTbb, CallbacksThatWaitLeaveHalfOfTheStack) {
  constexpr int count = 200;
  tbb::task_arena alone(1, 0);
  std::vector<tbb::task_handle> held;
  std::mutex mutex;
  std::latch finished(count);
  onetbb::ArenaQueue queue(alone);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      std::array<volatile char, 64 << 10> scratch{};
      const auto& stack = landfall::detail::StackExtent::of_this_thread();
      EXPECT_GT(stack.height_of(__builtin_frame_address(0)), stack.bytes / 2 - 2 * sizeof scratch);
      tbb::task_group group;
      {
        const std::lock_guard lock(mutex);
        held.push_back(group.defer([] {}));
      }
      group.wait();
      finished.count_down(1 + scratch.back());
    });
  }
  while (!finished.try_wait()) {
    std::this_thread::sleep_for(20ms);
    const std::lock_guard lock(mutex);
    held.clear();
  }
}

TEST_F(OneTbb, OtherTasksGoOnUnderALastingBacklog) {
  tbb::task_arena alone(1, 0);
  std::atomic<bool> finished = false;
  std::function<void()> step;
  onetbb::ArenaQueue queue(alone);
  step = [&] {
    if (!finished) submit(queue, step);
  };
  alone.execute([&] {
    tbb::task_group group;
    for (int task = 0; task < 20; ++task) group.run([] { std::this_thread::sleep_for(1ms); });
    for (int job = 0; job < 10; ++job) submit(queue, step);
    group.wait();
  });
  finished = true;
}

TEST_F(OneTbb, CallbacksRunWhileAllThreadsButOneWaitInsideACallback) {
  tbb::task_arena small(2, 0);
  onetbb::ArenaQueue queue(small);
  run_and_wait(queue, [&] {
    for (int round = 0; round < 1000; ++round) {
      tbb::task_group group;
      tbb::task_handle held = group.defer([] {});
      submit(queue, [&] { tbb::task_handle(std::move(held)); });
      group.wait();
    }
  });
}

TEST_F(OneTbb, ACallbacksTaskMayRunUntilAnotherTellsItToStop) {
  tbb::task_arena alone(1, 0);
  onetbb::ArenaQueue queue(alone);
  tbb::task_group group;
  std::atomic<bool> stop = false;
  run_and_wait(queue, [&] {
    group.run([&] {
      submit(queue, [&] { stop = true; });
      while (!stop) tbb::parallel_for(0, 8, [](int) {});
    });
  });
  alone.execute([&] { group.wait(); });
}

TEST_F(OneTbb, NoCallbackRunsInsideTheIsolationOfTheThreadThatPushedIt) {
  const tbb::global_control only_the_caller(tbb::global_control::max_allowed_parallelism, 1);
  tbb::task_arena alone(1);
  bool is_isolated = true;
  onetbb::ArenaQueue queue(alone);
  alone.execute([&] {
    const std::thread::id caller = std::this_thread::get_id();
    tbb::this_task_arena::isolate([&] {
      submit(queue,
             [&, caller] { EXPECT_FALSE(caller == std::this_thread::get_id() && is_isolated); });
      tbb::parallel_for(0, 8, [](int) { std::this_thread::sleep_for(1ms); });
    });
    is_isolated = false;
  });
}

TEST_F(OneTbb, DestructorRunsWhatIsQueuedAfterCallbacksWereSuspended) {
  constexpr int suspended = 2000;
  std::atomic<int> late = 0;
  {
    onetbb::ArenaQueue queue(*arena);
    arena->execute([&] {
      tbb::flow::graph graph;
      for (int job = 0; job < suspended; ++job) {
        graph.reserve_wait();
        submit(queue, [&] {
          tbb::task::suspend([&](tbb::task::suspend_point point) {
            submit(queue, [point] { tbb::task::resume(point); });
          });
          graph.release_wait();
        });
      }
      graph.wait_for_all();
    });
    for (int job = 0; job < 8; ++job) {
      submit(queue, [&] {
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
        ++late;
      });
    }
  }
  EXPECT_EQ(late, 8);
}

TEST_F(OneTbb, ACallbackRunsWhileEveryThreadHasTasksOfItsOwn) {
  std::atomic<bool> ran = false;
  std::atomic<int> steps = 0;
  tbb::task_group chains;
  const std::function<void()> step = [&] {
    if (++steps == 10'000) submit(node->ready_queue(), [&] { ran = true; });
    if (!ran) chains.run(step);
  };
  arena->execute([&] {
    for (int chain = 0; chain < 16; ++chain) chains.run(step);
    chains.wait();
  });
  EXPECT_TRUE(ran);
}

TEST_F(OneTbb, AQueueDestroyedByItsOwnCallbackStillRunsTheOthers) {
  auto queue = std::make_unique<onetbb::ArenaQueue>(*arena);
  std::latch pushed(1);
  std::latch ran(2);
  Batch batch(Job::from([&] {
    pushed.wait();
    queue.reset();
    ran.count_down();
  }));
  batch.push(Job::from([&] { ran.count_down(); }));
  queue->push(std::move(batch));
  pushed.count_down();
  ran.wait();
  EXPECT_EQ(queue, nullptr);
}

// These two come last, since they cannot be undone.
TEST_F(OneTbb, ThreadsInTheArenaKeepOffAReservedCore) {
  const std::vector<unsigned> all = this_threads_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  const Options options{.reserved_cores = 1};
  tbb::task_arena other(threads);
  onetbb::ArenaQueue queue(other);
  const Node alone = Node::join(options, queue);
  const std::vector<unsigned> left = options.worker_cores();
  run_and_wait(queue, [&] { EXPECT_EQ(this_threads_cores(), left); });
  EXPECT_EQ(other.execute(this_threads_cores), left);
  EXPECT_EQ(this_threads_cores(), all);
}

TEST_F(OneTbb, WorkersAreLoweredOnlyWhenAsked) {
  const auto callback_is_in_background = [](ReadyQueue& queue) {
    bool is_lowered = false;
    run_and_wait(queue, [&] { is_lowered = in_background(); });
    return is_lowered;
  };
  EXPECT_FALSE(callback_is_in_background(node->ready_queue()));
  // A new arena, since a worker that is already inside one may have taken its next task.
  tbb::task_arena other(threads);
  const onetbb::LowerWorkers lower(other);
  onetbb::ArenaQueue queue(other);
  EXPECT_TRUE(callback_is_in_background(queue));
  EXPECT_FALSE(other.execute(in_background));
}

}  // namespace
}  // namespace landfall::test

// Workers keep an observer's record in memory from oneTBB's allocator, where no leak checker looks.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() { return "leak:tbb::detail::r1::observe"; }

int main(int argc, char** argv) {
  using namespace landfall::test;
  const tbb::global_control on_any_machine(tbb::global_control::max_allowed_parallelism, threads);
  tbb::task_arena arena(threads);
  OneTbb::arena = &arena;
  landfall::onetbb::ArenaQueue queue(arena);
  return TwoRanks::run_all(argc, argv, queue);
}
