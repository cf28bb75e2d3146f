// A record's buffer that is slow to page in holds up only that record, and the rest of its tag.

#include <cstring>
#include <deque>
#include <latch>
#include <thread>

#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t record_bytes = 20 * kib;
constexpr Tag special = 100;
constexpr Rank culprit = 0;
constexpr Rank partner = 1;
constexpr Rank victim = 2;

std::atomic<bool> threads_start_slowly{false};

enum class Side { sender, receiver };

Side opposite(Side side) { return side == Side::sender ? Side::receiver : Side::sender; }

/// One end of a record, posted with ordinary memory.
Transfer post(const Node& node, Side side, Rank peer, Tag on, std::uint64_t seed) {
  return side == Side::sender ? send(node, peer, on, pattern(record_bytes, seed))
                              : receive(node, peer, on, record_bytes);
}

/// One end of a record, posted with a slow page. Its seed is its tag.
class SlowRecord {
 public:
  SlowRecord(const Node& node, Side side, Rank peer, Tag on)
      : seed_(on),
        bytes_(map(side == Side::sender ? pattern(record_bytes, on) : Bytes(record_bytes))),
        page_(bytes_.data()),
        transfer_({}, [&](Bytes&, Callback callback) {
          if (side == Side::receiver) return node.receive(peer, on, bytes_, std::move(callback));
          // A post may copy its own buffer, and would then be the one to wait.
          const OperationId id =
              node.send(peer, on, {}, std::move(callback), {.buffer_follows = true});
          node.supply_buffer(id, std::array{ConstBuffer(bytes_)});
          return id;
        }) {}
  SlowRecord(const SlowRecord&) = delete;
  SlowRecord& operator=(const SlowRecord&) = delete;
  ~SlowRecord() { munmap(bytes_.data(), page_bytes); }

  [[nodiscard]] const SlowPage& page() const { return page_; }
  [[nodiscard]] const Transfer& transfer() const { return transfer_; }

  void expect_success() const {
    EXPECT_THAT(transfer_.wait(), Succeeded());
    EXPECT_TRUE(std::ranges::equal(bytes_, pattern(record_bytes, seed_)));
  }

 private:
  static std::span<std::byte> map(const Bytes& contents) {
    void* const page =
        mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::memcpy(page, contents.data(), contents.size());
    return {static_cast<std::byte*>(page), contents.size()};
  }

  std::uint64_t seed_;
  std::span<std::byte> bytes_;
  SlowPage page_;
  Transfer transfer_;
};

/// Trades records with `peer` for a while, and expects that no round is held up for long.
void expect_records_to_flow(const Node& node, Rank peer, unsigned rounds) {
  for (unsigned round = 0; round < rounds; ++round) {
    const auto start = Clock::now();
    trade(node, peer, {0, 100, record_bytes, 4 * kib}, round);
    EXPECT_LT((Clock::now() - start) / 1ms, 1500) << "in round " << round;
    std::this_thread::sleep_for(100ms);
  }
}

void expect_success_in_order(const Transfer& before, const Transfer& slow, const Transfer& after) {
  EXPECT_TRUE(before.holds(record_bytes, 1));
  EXPECT_TRUE(after.holds(record_bytes, 2));
  EXPECT_LE(before.wait().ready_at, slow.wait().ready_at);
  EXPECT_LE(slow.wait().ready_at, after.wait().ready_at);
}

class SlowRecords : public testing::TestWithParam<Side> {
 protected:
  void SetUp() override {
    if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  }
};

void play_culprit(Scenario& job, const Node& node, Side side) {
  const std::array doomed{send(node, victim, never_received, Bytes(8)),
                          receive(node, victim, never_sent, 8)};
  const Transfer before = post(node, side, partner, special, 1);
  const SlowRecord slow(node, side, partner, special);
  const Transfer after = post(node, side, partner, special, 2);
  job.meet("posted", 3);
  slow.page().await_touch();
  const std::jthread pager([&] {
    std::this_thread::sleep_for(15s);
    job.mark("paged in");
    slow.page().page_in();
  });
  job.mark("touched");
  expect_records_to_flow(node, partner, 50);
  for (const Transfer& each : doomed) EXPECT_TRUE(job.fails_in_time(each));
  EXPECT_EQ(job.count("paged in"), 0U);

  slow.expect_success();
  EXPECT_EQ(job.count("paged in"), 1U);
  expect_success_in_order(before, slow.transfer(), after);
}

void play_partner(Scenario& job, const Node& node, Side side) {
  job.meet("posted", 3);
  const Transfer before = post(node, side, culprit, special, 1);
  const Transfer slow = post(node, side, culprit, special, special);
  const Transfer after = post(node, side, culprit, special, 2);
  job.await("touched");
  expect_records_to_flow(node, culprit, 50);

  EXPECT_TRUE(slow.holds(record_bytes, special));
  EXPECT_EQ(job.count("paged in"), 1U);
  expect_success_in_order(before, slow, after);
}

TEST_P(SlowRecords, HoldUpNoErrorAndNoOtherTag) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == victim) job.linger("posted");
    if (node.rank() == culprit) play_culprit(job, node, GetParam());
    if (node.rank() == partner) play_partner(job, node, opposite(GetParam()));
    trade(node, 1 - node.rank(), records_and_tiles);
  });
  job.await("touched");
  job.kill(victim);
}

/// At a receiver the record has come before its receive, so the copy is part of the post.
TEST_P(SlowRecords, PostedLast) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == partner) {
      const Transfer slow = post(node, opposite(GetParam()), culprit, special, special);
      catch_up(node, culprit);
      expect_records_to_flow(node, culprit, 10);
      EXPECT_TRUE(slow.holds(record_bytes, special));
    } else {
      catch_up(node, partner);
      const SlowRecord slow(node, GetParam(), partner, special);
      slow.page().await_touch();
      expect_records_to_flow(node, partner, 10);
      slow.page().page_in();
      slow.expect_success();
    }
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

/// The second fault comes when the node has gone back to its usual way of copying.
TEST_P(SlowRecords, ToTheSameRankTwice) {
  Scenario job({.ranks = 1});
  job.start([&](Node& node) {
    for (int fault = 0; fault < 2; ++fault) {
      const Side other = opposite(GetParam());
      const std::array befores{post(node, other, 0, special, 1),
                               post(node, GetParam(), 0, special, 1)};
      const Transfer plain = post(node, other, 0, special, special);
      const SlowRecord slow(node, GetParam(), 0, special);
      const std::array afters{post(node, other, 0, special, 2),
                              post(node, GetParam(), 0, special, 2)};
      slow.page().await_touch();
      expect_records_to_flow(node, 0, 5);
      slow.page().page_in();
      slow.expect_success();
      EXPECT_TRUE(plain.holds(record_bytes, special));
      expect_success_in_order(befores[0], plain, afters[0]);
      expect_success_in_order(befores[1], slow.transfer(), afters[1]);
      if (fault == 0) expect_records_to_flow(node, 0, 40);
    }
  });
}

/// `page_in` gets the culprit's slow records, each on a tag of its own, on a thread of its own.
void move_many(
    Side side, const std::function<void(const std::deque<SlowRecord>&)>& page_in,
    const std::function<void(const Node&)>& meanwhile = [](const Node& node) {
      expect_records_to_flow(node, 1 - node.rank(), 20);
    }) {
  constexpr Tag count = 200;
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    std::deque<SlowRecord> slow;
    std::vector<Transfer> plain;
    if (node.rank() == partner) job.await("posted");
    for (Tag on = 0; on < count; ++on) {
      if (node.rank() == culprit) slow.emplace_back(node, side, partner, on);
      if (node.rank() == partner) plain.push_back(post(node, opposite(side), culprit, on, on));
    }
    job.meet("posted", 2);
    const std::jthread pager([&] { page_in(slow); });
    meanwhile(node);
    for (const SlowRecord& each : slow) each.expect_success();
    for (Tag on = 0; on < plain.size(); ++on) EXPECT_TRUE(plain[on].holds(record_bytes, on));
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

TEST_P(SlowRecords, ManyAtOnce) {
  move_many(GetParam(), [](const std::deque<SlowRecord>& slow) {
    std::this_thread::sleep_for(4s);
    for (const SlowRecord& each : slow) each.page().page_in();
  });
}

TEST_P(SlowRecords, ManyShortFaultsInARow) {
  move_many(GetParam(), [](const std::deque<SlowRecord>& slow) {
    for (const SlowRecord& each : slow) {
      std::this_thread::sleep_for(50ms);
      each.page().page_in();
    }
  });
}

/// A start for each slow record would take 10 s.
TEST_P(SlowRecords, MakeNoOtherWaitForAThreadForEach) {
  std::latch traded(1);
  const auto page_in = [&](const std::deque<SlowRecord>& slow) {
    traded.wait();
    for (const SlowRecord& each : slow) each.page().page_in();
  };
  move_many(GetParam(), page_in, [&](const Node& node) {
    threads_start_slowly = true;
    const auto start = Clock::now();
    EXPECT_NO_THROW(trade(node, 1 - node.rank(), {record_bytes}));
    EXPECT_LT((Clock::now() - start) / 1ms, 5000);
    threads_start_slowly = false;
    traded.count_down();
  });
}

/// The first record holds the control thread, and the second a copier.
TEST_P(SlowRecords, FailOnlyOnceTheirBuffersAreFree) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    if (node.rank() == partner) {
      const std::array plain{post(node, opposite(GetParam()), culprit, special, 0),
                             post(node, opposite(GetParam()), culprit, special + 1, 0)};
      job.linger("posted");
    }
    const Transfer doomed = receive(node, partner, never_sent, 8);
    const std::array slow{SlowRecord(node, GetParam(), partner, special),
                          SlowRecord(node, GetParam(), partner, special + 1)};
    for (const SlowRecord& each : slow) each.page().await_touch();
    job.mark("touched");
    EXPECT_TRUE(job.fails_in_time(doomed));
    for (const SlowRecord& each : slow) {
      EXPECT_TRUE(each.transfer().stays_pending());
      each.page().page_in();
      EXPECT_THAT(each.transfer().wait(), FailedWith(ErrorCode::peer_lost));
    }
  });
  job.await("touched");
  job.kill(partner);
}

struct InlineQueue final : ReadyQueue {
  void push(Batch batch) noexcept override { batch.run_all(); }
};

/// The callback runs on the stand-in, which must not wait for the thread that it stands in for.
TEST_P(SlowRecords, LetACallbackInsidePushCloseTheNode) {
  InlineQueue queue;
  Node node = Node::join({}, queue);
  const Transfer plain = post(node, opposite(GetParam()), 0, special, special);
  const SlowRecord slow(node, GetParam(), 0, special);
  slow.page().await_touch();
  const Completions closed;
  node.receive(0, tag, {}, [&](Completion done) {
    node.close();
    closed(std::move(done));
  });
  node.send(0, tag, {}, {});
  EXPECT_FALSE(closed.stays_empty(5s));
  slow.page().page_in();
  EXPECT_FALSE(slow.transfer().wait().ok());
  node.close();
}

INSTANTIATE_TEST_SUITE_P(At, SlowRecords, testing::Values(Side::sender, Side::receiver),
                         [](const auto& info) {
                           return info.param == Side::sender ? "Sender" : "Receiver";
                         });

TEST(SlowSend, ThatIsCancelledHoldsUpNoOtherCancel) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  Nodes nodes(2);
  const SlowRecord slow(nodes[culprit], Side::sender, partner, special);
  slow.page().await_touch();
  nodes[culprit].cancel(slow.transfer().id());
  const Transfer other = post(nodes[culprit], Side::sender, partner, special + 1, 0);
  nodes[culprit].cancel(other.id());
  EXPECT_FALSE(other.stays_pending(20s));
  slow.page().page_in();
  EXPECT_THAT(other.wait(), UndeliveredWith(ErrorCode::cancelled));
  EXPECT_THAT(slow.transfer().wait(), UndeliveredWith(ErrorCode::cancelled));
}

}  // namespace

// The linker puts this in the place of pthread_create.
decltype(pthread_create) start_thread_at_once asm("__real_pthread_create");
decltype(pthread_create) start_thread asm("__wrap_pthread_create");
int start_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                 void* argument) noexcept {
  if (threads_start_slowly) std::this_thread::sleep_for(50ms);
  return start_thread_at_once(thread, attributes, body, argument);
}

}  // namespace landfall::test
