// Idle workers may sleep on the sockets, and nothing depends on their doing so.

#include <sys/resource.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <latch>
#include <thread>

#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// A node with one worker that only ever sleeps in its idle wait. Callbacks run elsewhere.
class Lender final : public ReadyQueue {
 public:
  Lender(const Options& options, ReadyQueue& callbacks,
         WorkerClass worker_class = WorkerClass::normal)
      : callbacks_(callbacks),
        node_(Node::join(options, *this)),
        wait_(node_.make_idle_wait()),
        worker_([this, worker_class] {
          if (worker_class == WorkerClass::background) lower_this_thread();
          is_worker_ = true;
          wait_->sleep();
        }) {}
  ~Lender() override {
    node_.close();
    wait_->wake();
  }

  void push(Batch batch) noexcept override {
    if (is_worker_) {
      ++workers_pushes;
      if (const int signal = signal_in_turn.exchange(0)) raise(signal);
    }
    callbacks_.push(std::move(batch));
  }

  [[nodiscard]] const Node& node() const { return node_; }
  [[nodiscard]] IdleWait& wait() const { return *wait_; }

  /// Returns once the worker has taken a turn, which it does whenever the node has been quiet.
  void await_workers_turn() {
    const unsigned before = workers_pushes;
    EXPECT_TRUE(eventually([&] {
      inspect(node_);
      return workers_pushes > before;
    }));
  }

  std::atomic<unsigned> workers_pushes{0};
  std::atomic<int> signal_in_turn{0};

 private:
  static inline thread_local bool is_worker_ = false;

  ReadyQueue& callbacks_;
  Node node_;
  std::unique_ptr<IdleWait> wait_;
  std::jthread worker_;
};

std::atomic<bool> is_stopped{false};

/// Stops the thread that takes the signal, as a garbage collector does.
void stay_stopped(int /*signal*/) {
  is_stopped = true;
  const timespec moment{.tv_sec = 0, .tv_nsec = 10'000'000};
  while (is_stopped) nanosleep(&moment, nullptr);
}

TEST(IdleWait, AWorkerThatIsStoppedInsideATurnHoldsUpNoRecordErrorOrHeartbeat) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    Lender lender(options, queue);
    const Node& node = lender.node();
    if (node.rank() == 2) job.linger("ready");
    if (node.rank() == 0) {
      std::signal(SIGUSR1, stay_stopped);
      lender.signal_in_turn = SIGUSR1;
      lender.await_workers_turn();
      EXPECT_TRUE(eventually([] { return is_stopped.load(); }));
    }
    const unsigned pushes = lender.workers_pushes;
    const Transfer doomed = receive(node, 2, never_sent, 8);
    const Rank partner = 1 - node.rank();
    const Transfer awaited = receive(node, partner, never_sent, 8);
    job.meet("ready", 3);

    // Were each of these to wait for the control thread's check, they would take 20 s.
    const auto start = Clock::now();
    for (unsigned round = 0; round < 200; ++round) trade(node, partner, records, round);
    EXPECT_LT(Clock::now() - start, 10s);
    EXPECT_TRUE(job.fails_in_time(doomed));
    EXPECT_TRUE(awaited.stays_pending(3s));
    trade(node, partner, records_and_tiles);
    if (node.rank() == 0) {
      EXPECT_EQ(lender.workers_pushes, pushes);
    }
    is_stopped = false;
    job.meet("done", 2);
  });
  job.await("ready", 3);
  job.stop(2);
}

TEST(IdleWait, CompletionsAndErrorsArriveWhileEveryWorkerIsInALongTask) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& /*queue*/) {
    std::latch released(1);
    Inbox<bool> started;
    ThreadPool pool(2);
    const Node node = Node::join(options, pool);
    pool.cooperate([&] { return node.make_idle_wait(); });
    if (node.rank() == 2) job.linger("ready");
    trade(node, 1 - node.rank(), records);
    if (node.rank() == 1) {
      job.meet("ready", 3);
      EXPECT_THAT(send(node, 0, 1, pattern(100)).wait(), Succeeded());
      EXPECT_THAT(send(node, 0, 2, pattern(3 * mib)).wait(), Succeeded());
      return job.meet("done", 2);
    }
    for (int worker = 0; worker < 2; ++worker) {
      pool.submit([&] {
        started(true);
        released.wait();
      });
      started.next();
    }
    const std::array posted{receive(node, 1, 1, 100), receive(node, 1, 2, 3 * mib),
                            receive(node, 2, never_sent, 8)};
    job.meet("ready", 3);
    job.await("fault");
    std::this_thread::sleep_for(10s);
    const auto released_at = Clock::now();
    released.count_down();
    EXPECT_TRUE(posted[0].holds(100));
    EXPECT_TRUE(posted[1].holds(3 * mib));
    EXPECT_THAT(posted[2].wait(), FailedWith(ErrorCode::peer_lost));
    for (const Transfer& each : posted) EXPECT_LT(each.wait().ready_at, released_at);
    job.meet("done", 2);
  });
  job.await("ready", 3);
  job.stop(2);
}

TEST(IdleWait, ASlowPageHoldsOnlyTheWorkerThatTouchedIt) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  constexpr std::size_t record_bytes = 4 * kib;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    Lender lender(options, queue);
    const Node& node = lender.node();
    const Rank partner = 1 - node.rank();
    trade(node, partner, records);
    if (node.rank() == 1) {
      job.meet("posted", 2);
      const Transfer sent = send(node, 0, 1, pattern(record_bytes));
      for (unsigned round = 0; round < 20; ++round) trade(node, partner, records, round);
      EXPECT_THAT(sent.wait(), Succeeded());
      return job.meet("done", 2);
    }
    const std::span memory(static_cast<std::byte*>(mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE,
                                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                           record_bytes);
    const SlowPage page(memory.data());
    const Completions slow;
    node.receive(1, 1, memory, slow);
    lender.await_workers_turn();
    job.meet("posted", 2);
    page.await_touch();
    for (unsigned round = 0; round < 20; ++round) trade(node, partner, records, round);
    EXPECT_TRUE(slow.stays_empty());
    EXPECT_FALSE(lender.wait().wake()) << "a scheduler must hear that this worker cannot come";
    page.page_in();
    EXPECT_THAT(slow.next(), Succeeded());
    EXPECT_TRUE(std::ranges::equal(memory, pattern(record_bytes)));
    job.meet("done", 2);
  });
}

TEST(IdleWait, ALoweredWorkerOnlySleeps) {
  ThreadPool callbacks;
  const Lender lender({}, callbacks, WorkerClass::background);
  for (int round = 0; round < 50; ++round) {
    EXPECT_THAT(drain(lender.node()), Succeeded());
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_EQ(lender.workers_pushes, 0U);
}

TEST(IdleWait, KeepsAnEarlyWakeAndOutlivesItsNode) {
  ThreadPool pool;
  const std::unique_ptr<IdleWait> wait = Node::join({}, pool).make_idle_wait();
  EXPECT_TRUE(wait->wake());
  wait->sleep();

  const Inbox<bool> returned;
  const std::jthread worker([&] {
    wait->sleep();
    returned(true);
  });
  EXPECT_TRUE(returned.stays_empty());
  EXPECT_TRUE(wait->wake());
  returned.next();
}

TEST(IdleWait, MoreThanTheKernelCanNestStillLeaveRoomForConnections) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_cur < 2'000) GTEST_SKIP() << "too few descriptors";
  setrlimit(RLIMIT_NOFILE, &limit);
  Nodes nodes(2);
  std::vector<std::unique_ptr<IdleWait>> waits(600);
  for (auto& wait : waits) wait = nodes[0].make_idle_wait();
  const Transfer received = receive(nodes[0], 1, tag, 100);
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(100)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(100));
}

/// A lost event would cost each round the 0.1 s until the control thread's check.
TEST(IdleWait, PoolsLoseNoWakeUpAsTheLeadPasses) {
  for (const unsigned workers : {1U, 4U}) {
    Nodes nodes(2, {}, workers);
    for (const Rank rank : {0, 1}) {
      nodes.pool(rank).cooperate([&] { return nodes[rank].make_idle_wait(); });
    }
    const auto start = Clock::now();
    const auto play = [&](Rank rank) {
      for (unsigned round = 0; round < 1'000; ++round) {
        trade(nodes[rank], 1 - rank, round % 100 == 0 ? records_and_tiles : records, round);
      }
    };
    const std::jthread other(play, 1);
    play(0);
    EXPECT_LT(Clock::now() - start, 30s);
  }
}

TEST(IdleWait, AWorkerThatIsStoppedInItsSleepHoldsUpNoCallback) {
  Nodes nodes(1, {}, 2);
  nodes.pool(0).cooperate([&] { return nodes[0].make_idle_wait(); });
  const Inbox<std::pair<pthread_t, pid_t>> workers;
  std::latch both_here(2);
  for (int i = 0; i < 2; ++i) {
    nodes.pool(0).submit([&] {
      both_here.arrive_and_wait();
      workers({pthread_self(), gettid()});
    });
  }
  std::signal(SIGUSR1, stay_stopped);
  const auto is_asleep = [](const auto& worker) {
    long call = -1;
    std::ifstream("/proc/self/task/" + std::to_string(worker.second) + "/syscall") >> call;
    return call == SYS_epoll_pwait;
  };
  const std::array both{workers.next(), workers.next()};
  for (const auto& worker : both) {
    // Were it stopped on its way there, it might hold the pool's lock.
    ASSERT_TRUE(eventually([&] { return std::ranges::all_of(both, is_asleep); }));
    pthread_kill(worker.first, SIGUSR1);
    ASSERT_TRUE(eventually([] { return is_stopped.load(); }));
    const Inbox<bool> ran;
    nodes.pool(0).submit([ran] { ran(true); });
    EXPECT_FALSE(ran.stays_empty(20s));
    is_stopped = false;
  }
}

}  // namespace
}  // namespace landfall::test
