// Promise 5: a receiver that is out of room slows its senders. It neither grows nor drops data.

#include <cstring>
#include <thread>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Messages that ranks 1 and up send to rank 0 before it posts anything, each on its own tag.
struct Flood {
  std::size_t messages;
  std::size_t bytes;
  bool reversed;
  Rank senders = 4;
  std::uint64_t budget_bytes = Options{}.early_budget_bytes;

  /// Larger messages soon come as announcements, which take little room.
  [[nodiscard]] bool overruns_budget() const {
    return bytes <= 8 * kib && messages * bytes > budget_bytes;
  }
  [[nodiscard]] Rank sender_of(Tag each) const { return 1 + each % senders; }
  /// Messages are overlapping windows on one block, so that each has its own contents.
  [[nodiscard]] std::span<const std::byte> message(const Bytes& block, Tag each) const {
    return std::span(block).subspan(each, bytes);
  }
};

void pour(Scenario& job, const Node& node, const Flood& flood, const Bytes& block) {
  const Tally sent(flood.messages / flood.senders);
  for (Tag each = node.rank() - 1; each < flood.messages; each += flood.senders) {
    node.send(0, each, flood.message(block, each), sent);
  }
  catch_up(node, 0);
  job.await("receiving");
  EXPECT_TRUE(sent.all_succeed());
  node.close();
}

void take_all(const Node& node, const Flood& flood, const Bytes& block,
              std::vector<Bytes>& buffers) {
  const Inbox<std::size_t> free_buffers;
  for (std::size_t i = 0; i < buffers.size(); ++i) free_buffers(i);
  const Tally received(flood.messages);
  for (std::size_t n = 0; n < flood.messages && !testing::Test::HasFailure(); ++n) {
    const Tag each = flood.reversed ? flood.messages - 1 - n : n;
    const std::size_t i = free_buffers.next();
    node.receive(flood.sender_of(each), each, buffers[i],
                 [&, i, free_buffers, received](const Completion& done) {
                   const auto expected = flood.message(block, done.tag);
                   EXPECT_EQ(std::memcmp(buffers[i].data(), expected.data(), flood.bytes), 0)
                       << done;
                   free_buffers(i);
                   received(done);
                 });
  }
  EXPECT_TRUE(received.all_succeed());
}

void run(const Flood& flood) {
  const auto configure = [&](Options& options) {
    options.early_budget_bytes = flood.budget_bytes;
    // With four movers, a fast sender changes to bundles, which would not fill the budget.
    if (flood.overruns_budget()) options.progress_threads = 4;
  };
  Scenario job({.ranks = flood.senders + 1, .configure = configure, .patience = 250s});
  job.start([&](Node& node) {
    const Bytes block = pattern(flood.bytes + flood.messages);
    if (node.rank() != 0) {
      job.await("measured");
      return pour(job, node, flood, block);
    }
    std::vector buffers(flood.bytes < 64 * kib ? 256 : 16, Bytes(flood.bytes));
    const std::size_t before = resident_bytes();
    job.mark("measured");
    for (Rank sender = 1; sender <= flood.senders; ++sender) catch_up(node, sender);
    std::this_thread::sleep_for(500ms);
    if (!sanitized) {
      EXPECT_LE(peak_resident_bytes(), before + flood.budget_bytes);
    }
    job.mark("receiving");
    take_all(node, flood, block, buffers);
    const Snapshot snapshot = inspect(node);
    EXPECT_LE(snapshot.early_bytes_peak, flood.budget_bytes);
    EXPECT_TRUE(!flood.overruns_budget() || snapshot.early_bytes_peak > flood.budget_bytes / 2);
    EXPECT_EQ(snapshot.early_bytes, 0U);
    if (!sanitized) {
      // By now it has also needed connections for tiles, and operations for its own receives.
      EXPECT_LE(peak_resident_bytes(), before + flood.budget_bytes + 4 * mib);
    }
    node.close();
  });
}

TEST(Flood, OfMegabyteMessages) { run({.messages = 1'000, .bytes = mib, .reversed = true}); }

TEST(Flood, OfMidSizedMessages) { run({.messages = 10'000, .bytes = 32 * kib, .reversed = true}); }

TEST(Flood, OfEagerMessagesInOrder) {
  run({.messages = 20'000, .bytes = 8 * kib, .reversed = false});
}

TEST(Flood, OfEagerMessagesInReverse) {
  run({.messages = 20'000, .bytes = 8 * kib, .reversed = true});
}

TEST(Flood, OfTinyMessagesInReverse) {
  run({.messages = 120'000, .bytes = 8, .reversed = true, .budget_bytes = 8 * mib});
}

TEST(HeavyFlood, OfFiftyThousandMegabyteMessagesInOrder) {
  run({.messages = 50'000, .bytes = mib, .reversed = false, .senders = 8});
}

TEST(HeavyFlood, OfFiftyThousandMegabyteMessagesInReverse) {
  run({.messages = 50'000, .bytes = mib, .reversed = true, .senders = 8});
}

TEST(HeavyFlood, OfMillionsOfTinyMessages) {
  SKIP_UNLESS_MACHINE_HAS(2, 2);
  run({.messages = 3'000'000, .bytes = 8, .reversed = true, .senders = 16});
}

TEST(FullBudgets, InBothDirectionsBlockNeitherTheLastMessageNorHeartbeats) {
  constexpr Tag messages = 2'000;
  const auto size_of = [](Tag each) { return each % 100 == 99 ? 300 * kib : 4 * kib; };
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { options.early_budget_bytes = mib; }});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    std::vector<Transfer> sends;
    for (Tag i = 0; i < messages; ++i) sends.push_back(send(node, peer, i, pattern(size_of(i), i)));
    ASSERT_TRUE(eventually([&] { return inspect(node).peers.at(peer).counters.refusals > 0; }));
    job.meet("full", 2);
    for (Tag i = messages; i-- > 0;) {
      ASSERT_TRUE(receive(node, peer, i, size_of(i)).holds(size_of(i), i));
      ASSERT_THAT(sends[i].wait(), Succeeded());
      // Longer than the timeout, with nothing but heartbeats.
      ASSERT_TRUE(i != messages - 2 || sends.front().stays_pending(9s));
    }
  });
}

TEST(FullBudgets, StayBoundedWhileWorkersAreStuck) {
  constexpr std::size_t messages = 20'000;
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { options.early_budget_bytes = mib; }});
  job.start([&](Node& node) {
    const Tally done(messages);
    if (node.rank() == 1) {
      const Bytes record = pattern(4 * kib);
      job.await("measured");
      for (std::size_t i = 0; i < messages; ++i) node.send(0, tag, record, done);
      job.mark("posted");
      EXPECT_TRUE(done.all_succeed());
      node.close();
      return;
    }
    node.subscribe(tag, {.bytes = mib}, [&job, done](const Message& message) {
      job.await("checked");
      EXPECT_TRUE(is_pattern(message.bytes()));
      done({});
    });
    const std::size_t before = resident_bytes();
    job.mark("measured");
    job.await("posted");
    std::this_thread::sleep_for(1s);
    EXPECT_TRUE(sanitized || peak_resident_bytes() < before + 4 * mib);
    job.mark("checked");
    EXPECT_TRUE(done.all_succeed());
  });
}

TEST(SerialLimit, OnPendingOperationsLetsAllOfThemFailInTime) {
  if (sanitized) GTEST_SKIP() << "a sanitizer makes each failure many times as slow";
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    constexpr Tag surplus = 1000;
    Tag lost = 0;
    const Completions refused;
    const Completions last;
    for (Tag each = 0; each < max_pending_operations + surplus; ++each) {
      node.receive(1, each, {}, [&](Completion done) {
        if (done.error.code == ErrorCode::no_room) return refused(std::move(done));
        if (++lost == max_pending_operations) last(std::move(done));
      });
    }
    inspect(node);
    job.mark("ready");
    EXPECT_TRUE(job.fails_in_time(last.next()));
    EXPECT_EQ(refused.size(), surplus);
  });
  job.await("ready", 2);
  job.stop(1);
}

TEST(Limit, OnPendingOperationsIsRefusedByName) {
  if (sanitized) GTEST_SKIP() << "a sanitizer would need several GiB";
  Scenario job({.ranks = 1, .patience = 250s});
  job.start([](Node& node) {
    const OperationId first = node.receive(0, tag, {}, {});
    for (std::uint32_t i = 1; i < max_pending_operations; ++i) node.receive(0, tag, {}, {});
    const Completion refused = receive(node, 0, tag, 0).wait();
    EXPECT_THAT(refused, FailedWith(ErrorCode::no_room));
    EXPECT_THAT(refused.error.message, testing::HasSubstr(std::to_string(max_pending_operations)));
    node.cancel(first);
    EXPECT_TRUE(eventually([&] { return drain(node).error.code != ErrorCode::no_room; }));
    trade(node, 0, records);
  });
}

TEST(Flood, OfOffersBehindABusyWorker) {
  constexpr std::uint64_t budget_bytes = 32 * mib;
  Scenario job({.ranks = 2,
                .configure = [](Options& options) { options.early_budget_bytes = budget_bytes; }});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    if (node.rank() == 1) {
      job.await("measured");
      for (Tag each = 0; each < 60'000; ++each) node.send(0, each, {}, {});
      // It is asked for only after all the others have been offered or refused.
      EXPECT_THAT(send(node.channel(1), 0, tag, {}).wait(), Succeeded());
      job.mark("full");
      return job.await("judged");
    }
    const Transfer last = receive(node.channel(1), 1, tag, 0);
    const std::size_t before = heap_bytes();
    std::size_t grown = 0;
    node.on_offer({}, [&](const Offer&) {
      if (job.count("judged") > 0) return;
      job.await("full");
      grown = heap_bytes() - before;
      job.mark("judged");
    });
    job.mark("measured");
    EXPECT_TRUE(last.holds(0));
    const Snapshot snapshot = inspect(node);
    EXPECT_GT(snapshot.early_bytes_peak, budget_bytes / 2);
    EXPECT_TRUE(sanitized || grown <= snapshot.early_bytes_peak)
        << grown << " " << snapshot.early_bytes_peak;
    node.close();
    drain(node);
  });
}

TEST(Flood, OfRevocationsBehindABusyControlThread) {
  if (sanitized) GTEST_SKIP() << "it measures memory";
  constexpr ChannelId last = 100'000;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& workers) {
    struct AtOnce final : ReadyQueue {
      void push(Batch batch) noexcept override { batch.run_all(); }
    } at_once;
    const Node node = Node::join(options, options.rank == 0 ? at_once : workers);
    if (node.rank() == 1) {
      job.await("held");
      const std::string reason(200, 'x');
      for (ChannelId id = 1; id <= last; ++id) node.channel(id).revoke(reason);
      node.close();  // It waits until its neighbours have the news.
      return job.mark("told");
    }
    const Inbox<std::size_t> grown;
    node.inspect([&, grown](const Snapshot&) {
      const std::size_t before = heap_bytes();
      job.mark("held");
      job.await("told");
      grown(std::max(heap_bytes(), before) - before);
    });
    EXPECT_LT(grown.next(), 32 * last + 16 * mib);
    EXPECT_THAT(receive(node.channel(last), 0, tag, 0).wait(), FailedWith(ErrorCode::revoked));
  });
}

}  // namespace
}  // namespace landfall::test
