#include "landfall/c_handles.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

void keep(void* inbox, const landfall_completion* done) {
  (*static_cast<Inbox<landfall_code>*>(inbox))(done->code);
}

TEST(CHandles, LendANodeAndAQueueToC) {
  Inbox<landfall_code> codes;
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join({}, pool);
  EXPECT_EQ(landfall_node_channel(c_node(node)), c_channel(node));

  landfall_options alone{};
  alone.struct_size = sizeof alone;
  alone.ignore_environment = true;
  landfall_node* joined = nullptr;
  ASSERT_EQ(landfall_join(&alone, c_queue(pool), &joined), landfall_ok);
  EXPECT_EQ(landfall_drain(joined, keep, &codes), landfall_ok);
  EXPECT_EQ(codes.next(), landfall_ok);
  landfall_node_free(joined);
}

TEST(CHandles, AQueueOfTheHostReportsItsBacklog) {
  std::size_t waiting = 5;
  landfall_queue* queue = nullptr;
  ASSERT_EQ(landfall_queue_create_with_backlog(
                [](void*, landfall_job*, std::size_t) {},
                [](void* count) { return *static_cast<std::size_t*>(count); }, 3, &waiting, &queue),
            landfall_ok);
  const auto as_a_node_sees_it = reinterpret_cast<ReadyQueue*>(queue)->shared_state();
  EXPECT_EQ(as_a_node_sees_it->backlog(), 5U);
  EXPECT_EQ(as_a_node_sees_it->worker_count(), 3U);
  landfall_queue_free(queue);
}

TEST(CHandles, TheWorkersCoresLackTheReservedOne) {
  const std::vector<unsigned> all = Options().worker_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  landfall_options options{};
  options.struct_size = sizeof options;
  options.reserved_cores = 1;
  unsigned first = 0;
  std::size_t count = 0;
  ASSERT_EQ(landfall_worker_cores(&options, &first, 1, &count), landfall_ok);
  EXPECT_EQ(first, all.front());
  EXPECT_EQ(count, all.size() - 1);
  options.reserved_cores = all.size();
  EXPECT_EQ(landfall_worker_cores(&options, nullptr, 0, &count), landfall_invalid_argument);
}

TEST(CHandles, HoldADrainUntilTheyAreReleased) {
  Inbox<landfall_code> codes;
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  landfall_drain_hold* hold = nullptr;
  EXPECT_EQ(landfall_hold_drains(nullptr, &hold), landfall_invalid_argument);
  ASSERT_EQ(landfall_hold_drains(c_channel(node), &hold), landfall_ok);
  EXPECT_EQ(landfall_drain(c_node(node), keep, &codes), landfall_ok);
  EXPECT_TRUE(codes.stays_empty());
  landfall_drain_hold_release(hold);
  EXPECT_EQ(codes.next(), landfall_ok);
}

TEST(CHandles, MakeAChannelUrgent) {
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  EXPECT_EQ(landfall_make_urgent(nullptr), landfall_invalid_argument);
  ASSERT_EQ(landfall_make_urgent(c_channel(node)), landfall_ok);
  const std::vector<char> record(LANDFALL_MAX_URGENT_BYTES + 1);
  EXPECT_EQ(landfall_send_copy(c_channel(node), 0, 0, record.data(), record.size(), nullptr,
                               nullptr, nullptr),
            landfall_too_large);
}

TEST(CHandles, LetIdleWorkersSleepOnTheSockets) {
  ThreadPool pool;
  OrderedQueue not_a_pool(pool);
  const Node node = Node::join({}, pool);
  EXPECT_EQ(landfall_pool_cooperate(c_queue(not_a_pool), c_node(node)), landfall_invalid_argument);
  EXPECT_EQ(landfall_pool_cooperate(c_queue(pool), nullptr), landfall_invalid_argument);
  EXPECT_EQ(landfall_pool_cooperate(c_queue(pool), c_node(node)), landfall_ok);

  landfall_idle_wait* wait = nullptr;
  ASSERT_EQ(landfall_idle_wait_create(c_node(node), &wait), landfall_ok);
  std::atomic<bool> has_drained = false;
  const Inbox<bool> woken;
  node.drain([&, woken](const Completion& done) {
    has_drained = done.ok();
    woken(landfall_idle_wake(wait));
  });
  landfall_idle_sleep(wait);
  EXPECT_TRUE(has_drained);
  woken.next();
  landfall_idle_wait_free(wait);
}

}  // namespace
}  // namespace landfall::test
