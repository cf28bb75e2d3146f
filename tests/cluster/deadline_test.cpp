// The 10 s of promise 3 have no exceptions, and they hold for both ends of a session.

#include <sys/resource.h>

#include <thread>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;

/// Lets the connections that joining made close, so that they prove nothing about a path.
constexpr auto settling_time = 3s;

/// Every rank waits for any other. The two ends of the link have never exchanged a message, and
/// there is no detour.
void cut_one_quiet_link(Rank ranks) {
  const Rank near_end = 3;
  const Rank far_end = 2 + ranks / 2;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = without_relays});
  job.start([&](Node& node) {
    const auto received = receive(node, Sources::any(), never_sent, 0);
    job.mark("posted");
    if (node.rank() == near_end || node.rank() == far_end) {
      job.await("fault");
      EXPECT_TRUE(received.stays_pending(10s)) << received.wait();
      job.mark("waited");
      job.await("fault", 2);
      if (node.rank() == near_end) {
        EXPECT_TRUE(job.fails_in_time(send(node, far_end, tag, pattern(kib))));
      }
      EXPECT_TRUE(job.fails_in_time(received));
      EXPECT_EQ(received.wait().peer, near_end + far_end - node.rank());
      job.mark("noticed");
    } else {
      job.await("noticed", 2);
      EXPECT_TRUE(received.stays_pending(2s)) << received.wait();
      EXPECT_TRUE(has_lost_nobody(node));
    }
    job.meet("checked", ranks);
  });
  job.await("posted", ranks);
  std::this_thread::sleep_for(settling_time);
  job.cut_both_ways({near_end}, {far_end});
  job.await("waited", 2);
  job.inject([] {});  // The clock starts at the send.
}

TEST(QuietLink, ThatIsCutFailsNothingUntilASendAndThenOnlyItsEnds) { cut_one_quiet_link(36); }

TEST(HeavyQuietLink, ThatIsCutAmongHundredsOfRanks) {
  SKIP_UNLESS_MACHINE_HAS(8, 8);
  cut_one_quiet_link(256);
}

using Join = std::function<Node(Options, ReadyQueue&)>;

/// All ranks stop but two, which wait for every other. Nobody is left to pass news between them.
/// They go on unless the job `has_a_log`.
void stop_all_but_two(Rank stopped, const Join& join, bool posts_afterwards,
                      bool has_a_log = false) {
  const Rank ranks = stopped + 2;
  const auto survives = [&](Rank rank) { return rank == 0 || rank == ranks / 2; };
  Scenario job({.ranks = ranks, .patience = 120s});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = join(has_a_log ? options : without_a_log(job, options), queue);
    if (!survives(node.rank())) job.linger("ready");
    if (posts_afterwards) {
      job.mark("ready");
      job.await("fault", 2);
    }
    const Rank other = ranks / 2 - node.rank();
    const auto from_other = receive(node, other, tag, 10);
    std::vector<Transfer> doomed;
    for (Rank peer = 0; peer < ranks; ++peer) {
      if (!survives(peer)) doomed.push_back(receive(node, peer, never_sent, 0));
    }
    job.mark("ready");
    for (const auto& each : doomed) ASSERT_TRUE(job.fails_in_time(each));
    if (has_a_log) {
      EXPECT_TRUE(job.fails_in_time(from_other));
      return job.meet("checked", 2);
    }
    EXPECT_THAT(send(node, other, tag, pattern(10)).wait(), Succeeded());
    EXPECT_TRUE(from_other.holds(10));
  });
  job.await("ready", ranks);
  std::this_thread::sleep_for(settling_time);
  auto victims = ranks_between(0, ranks);
  std::erase_if(victims, survives);
  job.stop(victims);
  if (posts_afterwards) job.inject([] {});  // The clock starts at the posts.
}

/// The parameter says whether the receives are posted only after the stop.
using MassStop = testing::TestWithParam<bool>;
using HeavyMassStop = testing::TestWithParam<bool>;

std::string name_of_posting(const testing::TestParamInfo<bool>& info) {
  return info.param ? "posted_afterwards" : "posted_before";
}

INSTANTIATE_TEST_SUITE_P(, MassStop, testing::Bool(), name_of_posting);
INSTANTIATE_TEST_SUITE_P(, HeavyMassStop, testing::Bool(), name_of_posting);

Join with_descriptors(std::uint32_t count) {
  return [count](Options options, ReadyQueue& queue) {
    limit_descriptors(options, count);
    return Node::join(options, queue);
  };
}

void set_soft_descriptor_limit(rlim_t count) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = count;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

constexpr rlim_t too_few_descriptors = 24;

Node join_with_fewest_descriptors(const Options& options, ReadyQueue& queue) {
  constexpr rlim_t enough = 128;
  for (rlim_t count = too_few_descriptors;; ++count) {
    set_soft_descriptor_limit(count);
    try {
      return Node::join(options, queue);
    } catch (const Exception&) {
      if (count == enough) throw;
    }
  }
}

TEST_P(MassStop, OfMorePeersThanDescriptorsIsNoticedInTime) {
  stop_all_but_two(sanitized ? 78 : 158, with_descriptors(56), GetParam());
}

TEST_P(MassStop, IsNoticedInTimeAtTheLowestLimitThatJoinAccepts) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  stop_all_but_two(78, join_with_fewest_descriptors, GetParam());
}

TEST_P(MassStop, StopsTheRestOfAJobWithALogInTimeAtThatLimit) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  stop_all_but_two(78, join_with_fewest_descriptors, GetParam(), /*has_a_log=*/true);
}

TEST_P(HeavyMassStop, Of450PeersWith128Descriptors) {
  SKIP_UNLESS_MACHINE_HAS(8, 8);
  stop_all_but_two(450, with_descriptors(128), GetParam());
}

TEST_P(HeavyMassStop, Of950PeersWith1024Descriptors) {
  SKIP_UNLESS_MACHINE_HAS(16, 16);
  stop_all_but_two(950, with_descriptors(1'024), GetParam());
}

TEST(DescriptorLimit, ThatIsTooLowIsRefusedByJoinAndNamed) {
  Scenario job({.ranks = 12});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.join_timeout = 10s;
    set_soft_descriptor_limit(too_few_descriptors);
    std::optional<Node> node;
    EXPECT_THAT([&] { node.emplace(Node::join(options, queue)); },
                testing::ThrowsMessage<Exception>(AllOf(
                    ContainsRegex("descriptor|open files|ulimit"), ContainsRegex("\\b24\\b"))));
    job.meet("tried", options.size);
  });
}

/// Rank 0 loses the other end, which afterwards finds rank 0 running and in reach. The parameter is
/// that other end: a neighbour, or a rank that has no standing connection to rank 0.
class MutualLoss : public testing::TestWithParam<Rank> {
 protected:
  static constexpr Rank ranks = 12;

  void start(const std::function<void(const Node&)>& other_end) {
    job_.start([&](Node& node) {
      if (node.rank() == 0) {
        const auto received = receive(node, GetParam(), never_sent, 0);
        job_.mark("ready");
        job_.await("fault");
        EXPECT_TRUE(job_.fails_in_time(send(node, GetParam(), never_received, {})));
        EXPECT_TRUE(job_.fails_in_time(received));
        job_.mark("lost");
      }
      if (node.rank() == GetParam()) other_end(node);
      job_.meet("checked", ranks);
    });
    job_.await("ready", 2);
    std::this_thread::sleep_for(settling_time);
  }

  Scenario job_{{.ranks = ranks, .own_networks = true, .configure = without_relays}};
};

INSTANTIATE_TEST_SUITE_P(, MutualLoss, testing::Values(1, 5), [](const auto& info) {
  return info.param == 1 ? "neighbour" : "stranger";
});

TEST_P(MutualLoss, ReachesARankThatWasPaused) {
  start([this](const Node& node) {
    const auto received = receive(node, 0, never_sent, 0);
    job_.mark("ready");
    EXPECT_TRUE(job_.fails_in_time(received));
  });
  job_.stop(GetParam());
  job_.await("lost");
  std::this_thread::sleep_for(5s);
  job_.inject([this] { job_.resume(GetParam()); });  // Its own pause does not count.
}

TEST_P(MutualLoss, ReachesARankWhoseLinkHealsBeforeItWouldHaveGivenUp) {
  start([this](const Node& node) {
    job_.mark("ready");
    job_.await("fault");
    std::this_thread::sleep_for(5s);
    const Clock::time_point posted = Clock::now();
    const auto received = receive(node, 0, never_sent, 0);
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::peer_lost));
    EXPECT_LE(received.wait().ready_at - posted, 10s);
  });
  job_.cut_both_ways({0}, {GetParam()});
  job_.await("lost");
  job_.processes().heal();
}

TEST_P(MutualLoss, ReachesARankThatPostsOnlyAfterTheLinkHasHealed) {
  start([this](const Node& node) {
    job_.mark("ready");
    job_.await("fault", 2);
    EXPECT_TRUE(job_.fails_in_time(receive(node, 0, never_sent, 0)));
  });
  job_.cut_both_ways({0}, {GetParam()});
  job_.await("lost");
  job_.inject([this] { job_.processes().heal(); });
}

/// A batch system suspends a job, and its ranks do not all wake at the same moment.
TEST(Suspension, OfAWholeJobFailsNothingAndKeepsItsEarlyArrivals) {
  constexpr Rank ranks = 12;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    const Rank opposite = (node.rank() + ranks / 2) % ranks;
    const auto from_anyone = receive(node, Sources::any(), never_sent, 0);
    const auto early = send(node, opposite, tag + 1, pattern(kib, node.rank()));
    catch_up(node, opposite);
    job.mark("ready");
    job.await("woken");
    const Clock::time_point woken = Clock::now();
    EXPECT_TRUE(receive(node, opposite, tag + 1, kib).holds(kib, opposite));
    EXPECT_THAT(early.wait(), Succeeded());
    EXPECT_LE(Clock::now() - woken, 10s);
    trade(node, node.rank() ^ 1U, records_and_tiles);
    EXPECT_TRUE(from_anyone.stays_pending(10s)) << from_anyone.wait();
    EXPECT_TRUE(has_lost_nobody(node));
    job.meet("checked", ranks);
  });
  job.await("ready", ranks);
  job.stop(ranks_between(0, ranks));
  std::this_thread::sleep_for(15s);
  job.mark("woken");
  for (Rank rank = 0; rank < ranks; ++rank) {
    job.resume(rank);
    std::this_thread::sleep_for(100ms);
  }
}

TEST(Deadline, HoldsBehindAFloodOfInspectCalls) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const auto received = receive(node, 1, never_sent, 0);
    for (Tag each = 0; each < 100; ++each) node.receive(1, each, {}, {}, {.label = "a halo"});
    job.mark("ready");
    job.await("fault");
    std::this_thread::sleep_for(7s);
    std::array<std::jthread, 4> callers;
    for (std::jthread& caller : callers) {
      caller = std::jthread([&node] {
        for (int call = 0; call < 250'000; ++call) node.inspect([](Snapshot) {});
      });
    }
    if (job.fails_in_time(received)) job.mark("in time");
    job.linger("checked");  // Closing would wait for the flood.
  });
  job.await("ready", 2);
  job.stop(1);
  job.await("checked");
  EXPECT_EQ(job.count("in time"), 1U);
  job.kill(0);
}

TEST(HeavyDeadline, HoldsForAPostBehindAFloodOfInspectCallsAndPosts) {
  SKIP_UNLESS_MACHINE_HAS(2, 4);
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    for (Tag each = 0; each < 100; ++each) node.receive(1, each, {}, {}, {.label = "a halo"});
    job.mark("ready");
    job.await("fault");
    for (int call = 0; call < 1'000'000; ++call) {
      node.inspect([](Snapshot) {});
      call % 2 == 0 ? node.send(0, tag, {}, {}) : node.receive(0, tag, {}, {});
    }
    job.inject([] {});  // The clock starts at the post.
    if (job.fails_in_time(send(node, 1, tag, Bytes(8)))) job.mark("in time");
    job.linger("checked");
  });
  job.await("ready", 2);
  job.stop(1);
  job.await("checked");
  EXPECT_EQ(job.count("in time"), 1U);
  job.kill(0);
}

}  // namespace
}  // namespace landfall::test
