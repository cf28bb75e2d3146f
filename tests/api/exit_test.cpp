// A callback may call exit(), which destroys static nodes and queues on the callback's own thread.

#include <unistd.h>

#include <cstdlib>
#include <future>
#include <latch>
#include <thread>

#include "landfall/ordered_queue.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr int status = 7;
constexpr Tag tag = 1;

class ExitDeathTest : public testing::TestWithParam<unsigned> {
 protected:
  ExitDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  const testing::ExitedWithCode exited_{status};
};

// NOLINTNEXTLINE(concurrency-mt-unsafe): it is what is tested
void call_exit(const Completion& /*done*/) { std::exit(status); }

/// Leaves a receive pending, so that closing has a completion to queue.
void exit_from(const Node& node, Callback on_closed = {}, Callback exiting = call_exit) {
  node.receive(0, tag, {}, std::move(on_closed));
  node.drain({});
  node.send(0, tag + 1, {}, {});
  node.receive(0, tag + 1, {}, std::move(exiting));
  std::this_thread::sleep_for(patience);
  std::_Exit(1);
}

void exit_with_static_pool_and_node(unsigned workers) {
  static ThreadPool pool(workers, WorkerClass::normal);
  static const Node node = Node::join({}, pool);
  exit_from(node);
}

TEST_P(ExitDeathTest, WithAStaticPoolAndNode) {
  EXPECT_EXIT(exit_with_static_pool_and_node(GetParam()), exited_, "");
}

/// A second thread in exit() would run the first of these handlers beside the other.
void fail_if_two_threads_exit() {
  static std::atomic<bool> is_in_a_handler = false;
  for (int i = 0; i < 2; ++i) {
    std::atexit([] {
      if (is_in_a_handler.exchange(true)) std::_Exit(1);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      is_in_a_handler = false;
    });
  }
}

void exit_from_every_failure(unsigned workers) {
  ThreadPool pool(workers, WorkerClass::normal);
  Node node = Node::join({}, pool);
  fail_if_two_threads_exit();
  static std::latch all_have_failed(workers);
  for (int i = 0; i < 100; ++i) {
    node.receive(0, tag, {}, [](const Completion& done) {
      all_have_failed.arrive_and_wait();
      call_exit(done);
    });
  }
  node.close();
  std::this_thread::sleep_for(patience);
  std::_Exit(2);
}

TEST_P(ExitDeathTest, FromTheCallbacksOfManyFailuresAtOnce) {
  EXPECT_EXIT(exit_from_every_failure(GetParam()), exited_, "");
}

/// The node is static, so exit() destroys it while the other handlers are held.
void exit_from_every_peer_event() {
  constexpr Rank peers = 3;
  static Clock::time_point began;
  std::atexit([] {
    if (Clock::now() - began > std::chrono::seconds(5)) std::_Exit(3);
  });
  static Nodes nodes(1 + peers, {}, peers);
  fail_if_two_threads_exit();
  static std::latch all_have_heard(peers);
  nodes[0].on_peer_event([](const PeerEvent&) {
    all_have_heard.arrive_and_wait();
    call_exit({});
  });
  nodes[0].watch(Sources::any());
  began = Clock::now();
  for (Rank peer = 1; peer <= peers; ++peer) nodes[peer].close();
  std::this_thread::sleep_for(patience);
  std::_Exit(2);
}

TEST_F(ExitDeathTest, FromTheHandlersOfManyPeerEventsAtOnce) {
  EXPECT_EXIT(exit_from_every_peer_event(), exited_, "");
}

/// For failures that are not those of a send or receive.
void exit_from_every(const std::function<void(const Node&, Tag, Callback)>& fail) {
  constexpr unsigned workers = 4;
  ThreadPool pool(workers, WorkerClass::normal);
  const Node node = Node::join({}, pool);
  fail_if_two_threads_exit();
  static std::latch all_have_failed(workers);
  const auto exit_together = [](const Completion& done) {
    all_have_failed.arrive_and_wait();
    call_exit(done);
  };
  for (Tag each = 0; each < workers; ++each) fail(node, each, exit_together);
  std::this_thread::sleep_for(patience);
  std::_Exit(2);
}

void refuse_a_post(const Node& node, Tag on, Callback callback) {
  node.subscribe(on, {}, {}, std::move(callback));
}

void refuse_a_collective(const Node& node, Tag on, Callback callback) {
  node.collectives().multicast(0, max_multicast_tag + 1 + on, {}, std::move(callback));
}

void end_a_subscription(const Node& node, Tag on, Callback callback) {
  const auto ignore = [](const Message&) {};
  node.cancel(node.subscribe(on, {}, ignore, std::move(callback)));
}

TEST_F(ExitDeathTest, FromTheCallbacksOfManyRefusalsOrEndingsAtOnce) {
  EXPECT_EXIT(exit_from_every(refuse_a_post), exited_, "");
  EXPECT_EXIT(exit_from_every(refuse_a_collective), exited_, "");
  EXPECT_EXIT(exit_from_every(end_a_subscription), exited_, "");
}

/// The other callback keeps the first caller of exit() waiting for a second.
void exit_from_a_failure_and_then_from_main(unsigned workers) {
  ThreadPool pool(workers + 1, WorkerClass::normal);
  Node node = Node::join({}, pool);
  static std::latch has_begun(1);
  static std::latch is_exiting(1);
  node.receive(0, tag, {}, [](const Completion&) {
    has_begun.count_down();
    std::this_thread::sleep_for(patience);
  });
  node.receive(0, tag, {}, [](const Completion& done) {
    has_begun.wait();
    std::atexit([] { is_exiting.count_down(); });
    call_exit(done);
  });
  node.close();
  is_exiting.wait();
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
}

TEST_P(ExitDeathTest, FromAFailureIsNotOvertakenByALaterSuccess) {
  EXPECT_EXIT(exit_from_a_failure_and_then_from_main(GetParam()), exited_, "");
}

void exit_while_holding_a_lock(unsigned workers) {
  static std::mutex mutex;
  static ThreadPool pool(workers, WorkerClass::normal);
  static const Node node = Node::join({}, pool);
  exit_from(
      node, [](const Completion&) { const std::lock_guard lock(mutex); },
      [](const Completion& done) {
        const std::lock_guard lock(mutex);
        call_exit(done);
      });
}

TEST_P(ExitDeathTest, WhileHoldingALockThatOtherCallbacksWant) {
  EXPECT_EXIT(exit_while_holding_a_lock(GetParam()), exited_, "");
}

/// The node is on a stack, so exit() leaves it running. It completes more after the queue is gone.
void exit_with_static_queues_only(unsigned workers, bool ordered) {
  static const Node* running = nullptr;
  std::atexit([] {
    running->send(0, tag, {}, [](const Completion&) {});
    std::this_thread::sleep_for(a_while);
  });
  static ThreadPool pool(workers, WorkerClass::normal);
  static OrderedQueue in_order(pool);
  const Node node = ordered ? Node::join({}, in_order) : Node::join({}, pool);
  running = &node;
  exit_from(node);
}

TEST_P(ExitDeathTest, WithANodeThatOutlivesItsStaticQueue) {
  EXPECT_EXIT(exit_with_static_queues_only(GetParam(), false), exited_, "");
  EXPECT_EXIT(exit_with_static_queues_only(GetParam(), true), exited_, "");
}

/// Each message leads to the next, so the pool is never empty. One task was queued before the exit,
/// and needs a callback that comes after it.
void exit_under_traffic(unsigned workers) {
  static std::atomic<bool> has_finished = false;
  std::atexit([] { std::_Exit(has_finished ? status : 1); });
  static ThreadPool pool(workers + 1, WorkerClass::normal);
  static OrderedQueue in_order(pool);
  const Node node = Node::join({}, in_order);
  node.subscribe(tag, {}, [&](const Message&) {
    node.send(0, tag, {}, {});
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  });
  for (int message = 0; message < 64; ++message) node.send(0, tag, {}, {});
  pool.submit([&] {
    std::this_thread::sleep_for(a_while);
    node.send(0, tag + 1, {}, {});
    has_finished = receive(node, 0, tag + 1, 0).wait().ok();
  });
  alarm(30);
  call_exit({});
}

TEST_P(ExitDeathTest, FromMainEndsAlthoughMessagesKeepComing) {
  EXPECT_EXIT(exit_under_traffic(GetParam()), exited_, "");
}

INSTANTIATE_TEST_SUITE_P(Workers, ExitDeathTest, testing::Values(1, 4));

void exit_on_the_control_thread() {
  static struct : ReadyQueue {
    void push(Batch batch) noexcept override { batch.run_all(); }
  } run_at_once;
  static const Node node = Node::join({}, run_at_once);
  exit_from(node);
}

TEST_F(ExitDeathTest, FromAQueueThatRunsCallbacksInsidePush) {
  EXPECT_EXIT(exit_on_the_control_thread(), exited_, "");
}

TEST(PoolDestroyedByItsOwnJob, StillRunsWhatIsQueued) {
  for (const unsigned workers : {1, 4}) {
    auto pool = std::make_unique<ThreadPool>(workers, WorkerClass::normal);
    std::promise<void> all_submitted;
    const Inbox<int> ran;
    pool->submit([&pool, ran, go = all_submitted.get_future()] {
      go.wait();
      pool.reset();
      ran(1);
    });
    pool->submit([ran] { ran(2); });
    all_submitted.set_value();
    EXPECT_EQ(ran.next() + ran.next(), 3);
  }
}

/// Records to an idle peer, which the posting thread writes itself.
void send_lone_records(Nodes& nodes) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const Transfer received = receive(nodes[1], 0, tag, 4 * kib);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    EXPECT_THAT(send(nodes[0], 1, tag, pattern(4 * kib, seed)).wait(), Succeeded());
    EXPECT_TRUE(received.holds(4 * kib, seed));
  }
}

/// The allocator hands out again what the ending thread has freed, so a stale pointer would show.
void send_beside_fresh_memory(Nodes& nodes) {
  const std::vector<Bytes> blocks(8, pattern(100'000));
  send_lone_records(nodes);
  for (const Bytes& block : blocks) EXPECT_TRUE(is_pattern(block, 0));
}

TEST(PostWhileEnding, FromTheDestructorOfAThreadLocal) {
  Nodes nodes(2);
  std::jthread([&nodes] {
    thread_local const std::shared_ptr<Nodes> last_words(
        &nodes, [](Nodes* ending) { send_beside_fresh_memory(*ending); });
    send_lone_records(nodes);
  }).join();
}

void exit_and_post_from_a_handler() {
  static std::optional<Nodes> nodes(2);
  std::atexit([] {
    send_beside_fresh_memory(*nodes);
    nodes.reset();
    std::_Exit(testing::Test::HasFailure() ? 1 : status);
  });
  send_lone_records(*nodes);
  call_exit({});
}

TEST_F(ExitDeathTest, WithAHandlerThatPosts) {
  EXPECT_EXIT(exit_and_post_from_a_handler(), exited_, "");
}

}  // namespace
}  // namespace landfall::test
