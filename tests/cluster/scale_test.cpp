// Nothing grows faster than the job does, and promise 3 holds in a crowd.

#include <fmt/format.h>

#include <thread>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Every rank posts receives from all others and then sends to each, under a descriptor limit.
class AllToAll {
 public:
  struct Shape {
    Rank ranks;
    std::size_t bytes;
    std::uint32_t descriptors;
    bool stop_one = false;  ///< Rank 1 is stopped when it has sent to half of the others.
  };

  static void run(const Shape& shape) {
    Scenario job(
        {.ranks = shape.ranks,
         .configure = [&](Options& options) { limit_descriptors(options, shape.descriptors); },
         .patience = 250s});
    job.start([&](Node& node) { AllToAll(job, node, shape).play(); });
    if (!shape.stop_one) return;
    job.await("midway");
    job.stop(victim);
  }

  ~AllToAll() { node_.close(); }

 private:
  static constexpr Rank victim = 1;

  AllToAll(Scenario& job, const Node& node, const Shape& shape)
      : job_(job), node_(node), shape_(shape) {}

  [[nodiscard]] Rank healthy_ranks() const { return shape_.ranks - (shape_.stop_one ? 1 : 0); }

  void note(const Completion& done) const {
    shape_.stop_one&& done.peer == victim ? with_victim_(done) : with_healthy_(done);
  }

  void post_receive(Rank peer) {
    const auto buffer = memory_.bytes().subspan(peer * shape_.bytes, shape_.bytes);
    node_.receive(peer, tag, buffer, [this, buffer](const Completion& done) {
      EXPECT_TRUE(!done.ok() || is_pattern(buffer, done.peer)) << done;
      LazyMemory::release(buffer);
      note(done);
    });
  }

  void play() {
    const auto other = [this](Rank step) { return (node_.rank() + step) % shape_.ranks; };
    for (Rank step = 1; step < shape_.ranks; ++step) post_receive(other(step));
    if (shape_.stop_one) {
      node_.receive(victim, never_sent, {}, [this](const Completion& done) { note(done); });
    }
    job_.meet("posted", shape_.ranks);
    EXPECT_LE(inspect(node_).sockets, few_sockets) << "receives alone must not build the mesh";
    job_.meet("counted", shape_.ranks);

    for (Rank step = 1; step < shape_.ranks; ++step) {
      if (shape_.stop_one && node_.rank() == victim && step == shape_.ranks / 2) {
        job_.linger("midway");
      }
      node_.send(other(step), tag, block_, [this](const Completion& done) { note(done); });
    }
    EXPECT_TRUE(with_healthy_.all_succeed());
    for (int i = 0; shape_.stop_one && i < 3; ++i) {
      const Completion done = with_victim_.next();
      if (done.ok() && done.tag != never_sent) continue;
      EXPECT_TRUE(job_.fails_in_time(done));
    }
    for (const auto& peer : inspect(node_).peers) EXPECT_EQ(peer.counters.corrupt_frames, 0U);
    job_.meet("exchanged", healthy_ranks());
    EXPECT_TRUE(has_few_sockets_soon());
    job_.meet("idle", healthy_ranks());
  }

  Scenario& job_;
  const Node& node_;
  const Shape shape_;
  const Bytes block_ = pattern(shape_.bytes, node_.rank());
  const LazyMemory memory_{shape_.ranks * shape_.bytes};
  const Tally with_healthy_{2 * std::size_t{healthy_ranks() - 1}};
  const Completions with_victim_;
};

TEST(AllToAll, OfRecords) { AllToAll::run({.ranks = 64, .bytes = 4 * kib, .descriptors = 56}); }

TEST(AllToAll, OfRecordsWithARankStoppedMidway) {
  AllToAll::run({.ranks = 64, .bytes = 4 * kib, .descriptors = 56, .stop_one = true});
}

TEST(AllToAll, OfBlocksWithARankStoppedMidway) {
  AllToAll::run({.ranks = 24, .bytes = mib, .descriptors = 56, .stop_one = true});
}

/// The parameter says whether a rank is stopped midway.
using HeavyAllToAll = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, HeavyAllToAll, testing::Bool(), [](const auto& info) {
  return info.param ? "one_stopped" : "all_healthy";
});

TEST_P(HeavyAllToAll, OfRecordsOnAThousandRanks) {
  SKIP_UNLESS_MACHINE_HAS(24, 24);
  AllToAll::run({.ranks = 1'000, .bytes = 4 * kib, .descriptors = 256, .stop_one = GetParam()});
}

TEST_P(HeavyAllToAll, OfBlocksOnThreeHundredRanks) {
  SKIP_UNLESS_MACHINE_HAS(24, 48);
  AllToAll::run({.ranks = 300, .bytes = mib, .descriptors = 256, .stop_one = GetParam()});
}

/// Each rank trades with a partner on its own side, and with one that ends up beyond the cut.
/// If the job `has_a_log`, only the larger side goes on.
void cut_off_a_quarter(Rank ranks, bool has_a_log) {
  const Rank quarter = ranks / 4;
  const std::vector<std::size_t> sizes{512 * kib, 4 * kib, 0};
  Scenario job({.ranks = ranks, .own_networks = true});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(has_a_log ? options : without_a_log(job, options), queue);
    const bool cut_off = node.rank() < quarter;
    std::vector<Transfer> doomed;
    for (Rank peer = cut_off ? quarter : 0; peer < (cut_off ? ranks : quarter); ++peer) {
      doomed.push_back(receive(node, peer, never_sent, 0));
    }
    const std::jthread beside([&] {
      const auto trade = [&] { trade_until_enough(job, node.channel(1), node.rank() ^ 1U, sizes); };
      if (has_a_log && cut_off) {
        EXPECT_ANY_THROW(trade());
        EXPECT_GT(job.since_fault(), 5s);
        // It trades until its lease ends, and the last post has 10 s of its own.
        EXPECT_LT(job.since_fault(), 7700ms + 10s);
        job.mark("stopped");
      } else {
        EXPECT_NO_THROW(trade());
      }
    });
    const Rank across = (node.rank() + quarter) % (2 * quarter);
    for (std::uint32_t round = 0; node.rank() < 2 * quarter; ++round) {
      if (round == 2) job.mark("loaded");
      const std::array pair{send(node, across, tag, pattern(mib)), receive(node, across, tag, mib)};
      if (pair[0].wait().ok() && pair[1].wait().ok()) continue;
      for (const auto& each : pair) EXPECT_TRUE(each.wait().ok() || job.fails_in_time(each));
      break;
    }
    for (const auto& each : doomed) EXPECT_TRUE(job.fails_in_time(each));
    job.mark("noticed");
  });
  job.await("loaded", 2 * quarter);
  job.cut_both_ways(ranks_between(0, quarter), ranks_between(quarter, ranks));
  job.await("noticed", ranks);
  if (has_a_log) job.await("stopped", quarter);
  await_more_rounds(job);
  job.mark("enough");
}

TEST(Partition, OfAQuarterUnderLoadFailsOnlyWhatCrossesIt) {
  cut_off_a_quarter(16, /*has_a_log=*/false);
}

TEST(Partition, OfAQuarterUnderLoadStopsOnlyThatQuarterOfAJobWithALog) {
  cut_off_a_quarter(16, /*has_a_log=*/true);
}

TEST(HeavyPartition, OfAQuarterOfManyRanks) {
  SKIP_UNLESS_MACHINE_HAS(16, 8);
  cut_off_a_quarter(128, /*has_a_log=*/false);
}

TEST(HeavyPartition, OfAQuarterOfManyRanksWithALog) {
  SKIP_UNLESS_MACHINE_HAS(16, 8);
  cut_off_a_quarter(128, /*has_a_log=*/true);
}

/// Those that wait for the rank have never spoken to it, and nobody who has is left to tell them.
void lose_a_rank_and_its_neighbours(void (Scenario::*fault)(const std::vector<Rank>&)) {
  constexpr Rank ranks = 40;
  constexpr Rank centre = 17;
  const auto doomed = [](Rank rank) { return fmt::format("doomed {}", rank); };
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    const auto received = receive(node, centre, never_sent, 0);
    job.meet("joined", ranks);
    if (node.rank() == centre) {
      std::this_thread::sleep_for(2s);
      for (const auto& peer : inspect(node).peers) {
        if (peer.connected || peer.rank == centre) job.mark(doomed(peer.rank));
      }
      job.mark("listed");
    }
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(received));
    job.mark("noticed");
    job.await("end");
  });
  job.await("listed");
  auto victims = ranks_between(0, ranks);
  std::erase_if(victims, [&](Rank rank) { return job.count(doomed(rank)) == 0; });
  EXPECT_THAT(victims.size(), testing::AllOf(testing::Gt(1U), testing::Lt(ranks / 2)));
  (job.*fault)(victims);
  job.await("noticed", ranks - victims.size());
  job.mark("end");
}

TEST(Neighbourhood, StoppedAtOnceIsNoticed) { lose_a_rank_and_its_neighbours(&Scenario::stop); }

TEST(Neighbourhood, KilledAtOnceIsNoticed) { lose_a_rank_and_its_neighbours(&Scenario::kill); }

/// Each process is a rank of a job a quarter the size, and then of the whole one.
void measure_idle_memory(Rank ranks) {
  const Rank quarter = ranks / 4;
  Scenario job({.ranks = ranks, .patience = 120s});
  job.start_unjoined([&](const Options& whole, ReadyQueue& queue) {
    Options small = in_subfolder(whole, whole.rank / quarter);
    small.rank %= quarter;
    small.size = quarter;
    for (const Options& options : {small, in_subfolder(whole, 4)}) {
      const Node node = Node::join(options, queue);
      job.meet(fmt::format("joined {}", options.size), ranks);
      std::this_thread::sleep_for(2s);
      job.mark(fmt::format("heap KiB {}", options.size), heap_bytes() / kib);
      EXPECT_LT(resident_bytes(), 16'000'000U);
      job.meet(fmt::format("measured {}", options.size), ranks);
    }
  });
  job.await(fmt::format("measured {}", ranks), ranks);
  const auto mean_heap_bytes = [&](Rank size) {
    return 1024.0 * job.count(fmt::format("heap KiB {}", size)) / ranks;
  };
  const double bytes_per_peer =
      (mean_heap_bytes(ranks) - mean_heap_bytes(quarter)) / (ranks - quarter);
  testing::Test::RecordProperty("bytes_per_idle_peer", static_cast<int>(bytes_per_peer));
  EXPECT_LT(bytes_per_peer, 1'000);
}

TEST(IdleMemory, IsUnderAKilobyteAPeer) {
  if (sanitized) GTEST_SKIP() << "needs a build without sanitizers, which replace the heap";
  measure_idle_memory(80);
}

TEST(HeavyIdleMemory, OnAThousandRanks) {
  if (sanitized) GTEST_SKIP() << "needs a build without sanitizers, which replace the heap";
  SKIP_UNLESS_MACHINE_HAS(16, 16);
  measure_idle_memory(1'000);
}

}  // namespace
}  // namespace landfall::test
