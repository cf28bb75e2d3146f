#include "launch/pool/slow_hosts.hpp"

#include <gmock/gmock.h>

#include <random>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// One rank on each host, unless a test names a host twice. A host that may be moved from is left
/// at once, for a new one.
class SlowHost : public testing::Test {
 protected:
  static constexpr auto period = 5s;

  SlowHost() { resize(8); }

  void resize(Rank size) {
    while (hosts.size() < size) hosts.push_back(std::to_string(hosts.size()));
  }

  static wire::Work work(double pace, double busy = 1, std::chrono::nanoseconds time = period) {
    const double spent = static_cast<double>(time.count()) * busy;
    return {static_cast<std::uint64_t>(time.count()), static_cast<std::uint64_t>(spent / pace),
            static_cast<std::uint64_t>(spent)};
  }

  [[nodiscard]] auto slow(const std::string& host) const {
    return [this, host](Rank rank) { return work(hosts[rank] == host ? 3 : 1); };
  }

  /// Returns the hosts that were left.
  std::vector<std::string> run(std::chrono::seconds time, const auto& work_of) {
    std::vector<std::string> left;
    for (const auto end = now + time; now < end; now += period, ++rounds) {
      std::vector<SlowHosts::Report> reports;
      for (Rank rank = 0; rank < hosts.size(); ++rank)
        reports.push_back({rank, hosts[rank], work_of(rank)});
      for (const SlowHosts::Finding& finding : judge.review(reports, now)) {
        if (!finding.earlier_host.empty()) acquitted.push_back(finding.earlier_host);
        if (!finding.earlier_host.empty() || !judge.may_move_from(finding.host)) continue;
        judge.note_move(finding.host, finding.ranks, now);
        left.push_back(finding.host);
        hosts[finding.ranks.at(0)] += "'";
      }
    }
    return left;
  }

  SlowHosts judge{45s};
  Calendar::time_point now = Calendar::now();
  unsigned rounds = 0;
  std::vector<std::string> hosts;
  std::vector<std::string> acquitted;
};

TEST_F(SlowHost, IsLeftAfterItsTimeAndNotBefore) {
  EXPECT_THAT(run(40s, slow("3")), IsEmpty());
  EXPECT_THAT(run(5s, slow("3")), ElementsAre("3"));
  EXPECT_THAT(run(1h, slow("3")), IsEmpty());
}

TEST_F(SlowHost, IsFoundAmongTwoAndAmongThousands) {
  hosts.resize(2);
  EXPECT_THAT(run(50s, slow("1")), ElementsAre("1"));
  resize(16'384);
  EXPECT_THAT(run(50s, slow("9000")), ElementsAre("9000"));
}

TEST_F(SlowHost, IsFoundWhateverTheEstimatesUnit) {
  EXPECT_THAT(run(1min, [](Rank rank) { return work(rank == 2 ? 0.003 : 0.001); }),
              ElementsAre("2"));
}

class SlowHostOfManyRanks : public SlowHost {
 protected:
  SlowHostOfManyRanks() { hosts.insert(hosts.end(), 15, "3"); }

  /// Of those on the host 3, only rank 3 is busy.
  auto with(wire::Work busy, wire::Work rest, unsigned rounds_a_task = 1) {
    return [=, this](Rank rank) {
      if (hosts[rank] != "3") return work(1);
      return rank != 3 ? rest : (rounds + 1) % rounds_a_task == 0 ? busy : wire::Work{};
    };
  }
};

TEST_F(SlowHostOfManyRanks, IsLeftInTimeIfTheRestHaveNoTasks) {
  EXPECT_THAT(run(40s, with(work(3), {})), IsEmpty());
  EXPECT_THAT(run(5s, with(work(3), {})), ElementsAre("3"));
}

TEST_F(SlowHostOfManyRanks, IsLeftInTimeIfTheRestAreNearlyIdle) {
  EXPECT_THAT(run(45s, with(work(3), work(3, 0.01))), ElementsAre("3"));
}

TEST_F(SlowHostOfManyRanks, IsLeftInTimeIfTheRestReportDuringALongTask) {
  EXPECT_THAT(run(90s, with(work(3, 1, 30s), work(3, 0.01), 6)), ElementsAre("3"));
}

TEST_F(SlowHostOfManyRanks, IsNotOneOnWhichAllAreNearlyIdle) {
  EXPECT_THAT(run(1h, with(work(9, 0.05), work(9, 0.05))), IsEmpty());
  EXPECT_THAT(run(1h, with(work(9), work(9, 0.05), /*rounds_a_task=*/24)), IsEmpty());
}

TEST_F(SlowHost, IsNotOneWithMoreWorkOrHardlyAny) {
  EXPECT_THAT(
      run(1h, [](Rank rank) { return rank == 1 ? work(9, 0.05) : work(1, rank == 0 ? 32 : 0.2); }),
      IsEmpty());
}

TEST_F(SlowHost, IsNotAHubThatWaitsForItsOwnThreads) {
  const auto hub = [](std::uint64_t waited_ns) {
    return [=](Rank rank) {
      return rank > 0 ? work(1) : work(3) + wire::Work{0, 0, 0, waited_ns, 3'300'000'000};
    };
  };
  EXPECT_THAT(run(1h, hub(3'300'000'000)), IsEmpty());
  EXPECT_THAT(run(1min, hub(0)), ElementsAre("0"));  // Its threads have cores of their own.
}

TEST_F(SlowHost, IsNotOneWhoseWorkersTakeTurnsOnItsCores) {
  const auto four_workers_on = [](std::size_t cores) {
    return [=](Rank rank) {
      wire::Work crowded = work(4, 4) + wire::Work{.waited_ns = 15'000'000'000};
      crowded.share_cores(cores, 5'000'000'000, 1'250'000'000);
      return rank > 0 ? work(1) : crowded;
    };
  };
  EXPECT_THAT(run(1h, four_workers_on(1)), IsEmpty());
  EXPECT_THAT(run(1min, four_workers_on(4)), ElementsAre("0"));
}

TEST_F(SlowHost, IsNotOneThatSlowsDownWithTheRestAndSaysSoFirst) {
  run(5s, [](Rank) { return work(1); });
  const auto all = [&](Rank rank) {
    return rank == 0 ? work(3) : rounds % 30 == 0 ? work(3, 1, 150s) : wire::Work{};
  };
  EXPECT_THAT(run(1h, all), IsEmpty());
}

TEST_F(SlowHost, IsNotOneThatPauses) {
  const auto pausing = [&](Rank rank) {
    if (rank != 2 || rounds % 24 < 12) return work(1);
    return rounds % 24 == 23 ? work(100, 1, 60s) : wire::Work{};
  };
  EXPECT_THAT(run(1h, pausing), IsEmpty());
}

TEST_F(SlowHost, IsNotOneWhoseEstimatesScatter) {
  std::mt19937 random(7);  // NOLINT(cert-msc32-c,cert-msc51-cpp): it must repeat
  std::lognormal_distribution<double> error(0, 0.3);
  resize(64);
  EXPECT_THAT(run(6h, [&](Rank) { return work(error(random)); }), IsEmpty());
}

TEST_F(SlowHost, IsAcquittedIfTheCauseFollowsTheRank) {
  const auto own = [](Rank rank) { return work(rank == 4 ? 3 : 1); };
  EXPECT_THAT(run(55min, own), ElementsAre("4"));
  EXPECT_THAT(acquitted, ElementsAre("4"));
  EXPECT_LE(run(7 * 24h, own).size(), 7);
}

TEST_F(SlowHost, IsFoundEvenUnderSuchARank) {
  run(10min, [](Rank rank) { return work(rank == 4 ? 3 : 1); });
  EXPECT_THAT(
      run(1min,
          [&](Rank rank) { return work((rank == 4 ? 3 : 1) * (hosts[rank] == "4'" ? 3 : 1)); }),
      ElementsAre("4'"));
}

TEST_F(SlowHost, IsFoundAfterManyRanksHaveCausedTwoMovesInAll) {
  resize(32);
  const auto pace = [](Rank rank) { return rank < 10 ? 3 : 1; };
  EXPECT_EQ(run(30min, [&](Rank rank) { return work(pace(rank)); }).size(), 2);
  EXPECT_THAT(run(1min, [&](Rank rank) { return work(hosts[rank] == "20" ? 3 : pace(rank)); }),
              ElementsAre("20"));
}

TEST_F(SlowHost, MayBeTheSpareOfAnEarlierOne) {
  EXPECT_THAT(run(3min, slow("3")), ElementsAre("3"));
  EXPECT_THAT(run(1min, slow("3'")), ElementsAre("3'"));
}

TEST_F(SlowHost, IsAcquittedByTheNextSupervisorToo) {
  const auto own = [](Rank rank) { return work(rank == 4 ? 3 : 1); };
  EXPECT_THAT(run(50s, own), ElementsAre("4"));
  Notebook notebook;
  notebook.put("page", judge);
  judge = SlowHosts(45s);
  ASSERT_TRUE(notebook.get("page", judge));
  EXPECT_THAT(run(30min, own), IsEmpty());
  EXPECT_THAT(acquitted, ElementsAre("4"));
}

}  // namespace
}  // namespace landfall::launch
