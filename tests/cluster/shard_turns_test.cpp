// Whichever thread takes a shard's turns, its messages go on: its own, a worker, or the node's.

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <absl/cleanup/cleanup.h>

#include <cstring>
#include <latch>
#include <thread>

#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/traffic.hpp"
#include "tests/support/forced_shards.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr Rank hub = 0;
constexpr Rank spokes = 3;

std::atomic<bool> are_shards_held = false;
std::atomic<unsigned> held_shards = 0;
/// The control thread then sets no timer, and dawdles after it has woken another.
std::atomic<bool> is_node_drowsy = false;

/// It always claims a backlog, so shards pause between their turns.
class BusyPool final : public ReadyQueue {
 public:
  static constexpr unsigned workers = 3;

  void push(Batch batch) noexcept override { pool.push(std::move(batch)); }
  [[nodiscard]] std::size_t backlog() const noexcept override { return 100; }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers; }

  ThreadPool pool{workers};
};

/// Sends the numbers from 0 up to the hub, a few at a time, until it is destroyed or one fails.
std::jthread count_to_hub(const Channel& spoke) {
  return std::jthread([spoke](const std::stop_token& stop) {
    constexpr std::uint32_t at_a_time = 32;
    const Completions sent;
    for (std::uint32_t number = 0; !stop.stop_requested(); ++number) {
      if (number >= at_a_time && !sent.next().ok()) return;
      spoke.send(hub, tag, {}, sent, {.header = number});
    }
  });
}

/// Only a shard that has long turns offers them.
void strain_the_shard(const Message& message) {
  if (message.header() % 128 == 0) std::this_thread::sleep_for(600us);
}

/// Each spoke keeps counting, and the hub checks their order inside its turns.
class ShardTurns : public testing::Test {
 protected:
  ShardTurns() {
    const auto check = [this](const Message& message) {
      EXPECT_EQ(message.header(), next_[message.source()]++);
      on_workers_ += is_on_thread("lf-worker");
      on_shards_ += is_on_thread("lf-shard");
      on_the_node_ += is_on_thread("lf-control");
      strain_the_shard(message);
      // Visits ride among the jobs of the ready queue.
      if (message.header() % 8 == 0) nodes_[message.source()].send(hub, tag + 1, {}, [](auto) {});
    };
    nodes_[hub].subscribe(tag, {}, check, [](auto) {}, {.at_once = true});
    nodes_[hub].subscribe(
        tag + 1, {}, [](const Message&) {}, [](auto) {});
    for (Rank spoke = 1; spoke <= spokes; ++spoke) counters_.push_back(count_to_hub(nodes_[spoke]));
  }
  ~ShardTurns() override {
    nodes_.destroy(hub);
    counters_.clear();
  }

  static bool grows(const std::atomic<std::uint32_t>& count, std::uint32_t by = 100) {
    return eventually([&, goal = count + by] { return count >= goal; });
  }
  bool do_all_go_on() {
    return std::all_of(next_.begin() + 1, next_.end(), [](auto& count) { return grows(count); });
  }

  std::array<std::atomic<std::uint32_t>, 1 + spokes> next_{};
  std::atomic<std::uint32_t> on_workers_ = 0;
  std::atomic<std::uint32_t> on_shards_ = 0;
  std::atomic<std::uint32_t> on_the_node_ = 0;
  ForcedShards forced_{"3"};
  BusyPool queue_;
  Nodes nodes_{1 + spokes,
               [](Options& options) { options.early_budget_bytes = 4 * mib; },
               1,
               {{hub, &queue_}}};
  std::vector<std::jthread> counters_;
};

// The node is then destroyed among their turns.
TEST_F(ShardTurns, AreTakenByWorkersAndGoOnWithoutThem) {
  ASSERT_TRUE(grows(on_workers_));
  const auto released = std::make_shared<std::latch>(1);
  const Inbox<bool> started;
  for (unsigned worker = 0; worker < BusyPool::workers; ++worker) {
    queue_.pool.submit([=] {
      started(true);
      released->wait();
    });
    started.next();
  }
  EXPECT_TRUE(do_all_go_on());
  released->count_down();
  EXPECT_TRUE(grows(on_workers_));
}

// Early messages of over a sixteenth of the budget merge the engine, until they are received.
TEST_F(ShardTurns, KeepEachPeersOrderThroughSplitsAndMerges) {
  constexpr std::uint64_t early = 80;
  for (Rank round = 0; round < 6; ++round) {
    const Rank spoke = 1 + round % spokes;
    ASSERT_TRUE(eventually(
        [&, goal = on_shards_ + on_workers_ + 100] { return on_shards_ + on_workers_ >= goal; }));
    std::vector<Transfer> sends;
    for (std::uint64_t i = 0; i < early; ++i)
      sends.push_back(send(nodes_[spoke], hub, tag + 2, pattern(4 * kib, i)));
    ASSERT_TRUE(eventually([&] {
      const std::uint32_t elsewhere = on_shards_ + on_workers_;
      return grows(on_the_node_, 300) && on_shards_ + on_workers_ == elsewhere;
    }));
    for (std::uint64_t i = 0; i < early; ++i)
      EXPECT_TRUE(receive(nodes_[hub], spoke, tag + 2, 4 * kib).holds(4 * kib, i));
    for (const Transfer& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
  }
}

TEST_F(ShardTurns, GoOnBesideASlowPage) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  const std::span memory(static_cast<std::byte*>(mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE,
                                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                         4 * kib);
  const SlowPage page(memory.data());
  const Completions slow;
  nodes_[hub].receive(1, tag + 2, memory, slow);
  ASSERT_TRUE(grows(on_workers_));
  const Transfer sent = send(nodes_[1], hub, tag + 2, pattern(memory.size()));
  page.await_touch();
  EXPECT_TRUE(do_all_go_on());
  EXPECT_EQ(slow.size(), 0);
  page.page_in();
  EXPECT_THAT(slow.next(), Succeeded());
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_TRUE(std::ranges::equal(memory, pattern(memory.size())));
  munmap(memory.data(), page_bytes);
}

TEST(ShardTurnOnAWorker, ClosesTheNodeIfACallbackExits) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    if (options.rank != hub) {
      const Node node = Node::join(options, pool);
      const std::jthread counter = count_to_hub(node);
      const Transfer left = receive(node, hub, tag, 0);
      while (left.stays_pending(1ms)) node.send(hub, tag + 1, {}, [](auto) {});
      EXPECT_THAT(left.wait(), FailedWith(ErrorCode::peer_left));
      job.meet("told", 2);
      return;
    }
    const ForcedShards forced("2");
    BusyPool queue;
    const Node node = Node::join(options, queue);
    const auto exit_on_a_worker = [](const Message& message) {
      strain_the_shard(message);
      static std::atomic<bool> is_exiting = false;  // Other shards end their turns meanwhile.
      if (is_on_thread("lf-worker") && !is_exiting.exchange(true))
        std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
    };
    node.subscribe(tag, {}, exit_on_a_worker, [](auto) {}, {.at_once = true});
    node.subscribe(
        tag + 1, {}, [](const Message&) {}, [](auto) {});
    job.linger("joined");
  });
}

class QuietShards : public testing::Test {
 protected:
  void pass(Rank from, Rank to) {
    const Transfer received = receive(nodes_[to], from, tag, 100);
    EXPECT_THAT(send(nodes_[from], to, tag, pattern(100)).wait(), Succeeded());
    EXPECT_TRUE(received.holds(100));
  }

  ForcedShards forced_{"2"};
  Nodes nodes_{2};
};

TEST_F(QuietShards, ThatGetNoCoreLeaveTheirSocketsToTheNode) {
  pass(1, hub);
  are_shards_held = true;
  const absl::Cleanup release = [] { are_shards_held = false; };
  while (held_shards < 2) pass(1, hub);
  pass(1, hub);
  pass(hub, 1);
}

// The answer comes while the node has lent its shards, and has not fallen asleep yet.
TEST_F(QuietShards, WakeANodeThatIsOnItsWayToSleep) {
  pass(1, hub);
  is_node_drowsy = true;
  const absl::Cleanup release = [&] {
    is_node_drowsy = false;
    for (const Rank rank : {0, 1}) inspect(nodes_[rank]);
  };
  for (int round = 0; round < 20; ++round) {
    nodes_[1].receive(hub, tag, {}, [this](auto) { nodes_[1].send(hub, tag, {}, {}); });
    const Transfer answer = receive(nodes_[hub], Sources::any(), tag, 0);
    nodes_[hub].send(1, tag, {}, {});
    ASSERT_THAT(answer.wait(), Succeeded());
  }
}

}  // namespace

decltype(epoll_pwait) true_epoll_pwait asm("__real_epoll_pwait");
decltype(epoll_pwait) held_epoll_pwait asm("__wrap_epoll_pwait");
decltype(eventfd_write) true_eventfd_write asm("__real_eventfd_write");
decltype(eventfd_write) slow_eventfd_write asm("__wrap_eventfd_write");
decltype(timerfd_settime) true_timerfd_settime asm("__real_timerfd_settime");
decltype(timerfd_settime) lost_timerfd_settime asm("__wrap_timerfd_settime");

int held_epoll_pwait(int poller, epoll_event* events, int most, int limit, const sigset_t* mask) {
  const int count = true_epoll_pwait(poller, events, most, limit, mask);
  if (are_shards_held && is_on_thread("lf-shard")) {
    ++held_shards;
    while (are_shards_held) std::this_thread::sleep_for(1ms);
    --held_shards;
  }
  return count;
}

int slow_eventfd_write(int fd, eventfd_t value) {
  const int result = true_eventfd_write(fd, value);
  if (is_node_drowsy && is_on_thread("lf-control")) std::this_thread::sleep_for(10ms);
  return result;
}

int lost_timerfd_settime(int fd, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  if (is_node_drowsy && is_on_thread("lf-control")) return 0;
  return true_timerfd_settime(fd, flags, setting, old);
}

}  // namespace landfall::test
