#include "landfall/coroutine.hpp"

#include <thread>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 5;

/// Both sides send first, which works because the receive is already posted.
Detached swap_counts(Channel channel, int rounds, Inbox<int> finished) {
  const Rank other = 1 - channel.rank();
  int agreed = 0;
  for (int round = 0; round < rounds; ++round) {
    int theirs = -1;
    const Pending incoming = async_receive(channel, other, tag, {&theirs, sizeof(theirs)});
    const Completion sent = co_await async_send(channel, other, tag, {&round, sizeof(round)});
    const Completion received = co_await incoming;
    if (sent.ok() && received.ok() && theirs == round) ++agreed;
  }
  finished(agreed);
}

struct Resumed {
  Completion done;
  std::thread::id thread;
};

Detached await(Pending pending, Inbox<Resumed> resumed) {
  Completion done = co_await pending;
  resumed({std::move(done), std::this_thread::get_id()});
}

TEST(Coroutine, ExchangesOnSeveralWorkers) {
  Nodes nodes(2, {}, 3);
  const Inbox<int> finished;
  for (const Rank rank : {0, 1}) swap_counts(nodes[rank], 2'000, finished);
  EXPECT_EQ(finished.next(), 2'000);
  EXPECT_EQ(finished.next(), 2'000);
}

TEST(Coroutine, ResumesOnAWorker) {
  Nodes nodes(2);
  const Inbox<std::thread::id> worker;
  nodes.pool(0).submit([worker] { worker(std::this_thread::get_id()); });
  Bytes buffer(mib);
  const Inbox<Resumed> resumed;
  await(async_receive(nodes[0], Sources::any(), tag, buffer), resumed);
  EXPECT_TRUE(resumed.stays_empty());

  send(nodes[1], 0, tag, pattern(mib));
  const auto [done, thread] = resumed.next();
  EXPECT_THAT(done, Succeeded());
  EXPECT_EQ(done.peer, 1);
  EXPECT_EQ(thread, worker.next());
  EXPECT_TRUE(is_pattern(buffer));
}

TEST(Coroutine, CarriesStraightOnIfTheOperationIsOver) {
  Nodes nodes(2);
  Pending pending = async_receive(nodes[0], 1, tag, {});
  nodes[0].cancel(pending.id());
  drain(nodes[0]);
  const Inbox<Resumed> resumed;
  await(std::move(pending), resumed);
  const auto [done, thread] = resumed.next();
  EXPECT_THAT(done, FailedWith(ErrorCode::cancelled));
  EXPECT_EQ(thread, std::this_thread::get_id());
}

TEST(Coroutine, DroppingAPendingOperationLetsItFinish) {
  Nodes nodes(2);
  const Bytes block = pattern(100);
  static_cast<void>(async_send(nodes[0], 1, tag, block));
  EXPECT_TRUE(receive(nodes[1], 0, tag, 100).holds(100));
  drain(nodes[0]);
}

TEST(Coroutine, AwaitsAnyCallThatTakesACallback) {
  Nodes nodes(2);
  const Inbox<Resumed> resumed;
  await(Pending([&](Callback done) { nodes[0].barrier(std::move(done)); }), resumed);
  nodes[0].close();
  EXPECT_THAT(resumed.next().done, FailedWith(ErrorCode::closed));
}

TEST(Coroutine, GetsTheRefusalOfASendCopy) {
  Nodes nodes(1, [](Options& options) { options.copy_budget_bytes = kib; });
  const Bytes record(kib);
  const Inbox<Resumed> resumed;
  await(Pending([&](Callback done) { return nodes[0].send_copy(0, tag, record, std::move(done)); }),
        resumed);
  EXPECT_THAT(resumed.next().done, UndeliveredWith(ErrorCode::too_large));
}

TEST(Coroutine, ResumesIfItsCallbackIsDestroyedWithoutRunning) {
  Callback kept;
  const Inbox<Resumed> resumed;
  await(Pending([&](Callback done) { kept = std::move(done); }), resumed);
  EXPECT_EQ(resumed.size(), 0U);
  kept = {};
  EXPECT_THAT(resumed.next().done, UndeliveredWith(ErrorCode::cancelled));
}

}  // namespace
}  // namespace landfall::test
