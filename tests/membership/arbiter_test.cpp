// Whom the keeper blames for a cut, and when, if pauses have spread the ranks' reports of it.

#include "membership/arbiter.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Ranks = std::vector<Rank>;

/// Times are in ticks of 0.1 s, and the cut comes at 0.
using Tick = int;
constexpr Tick first_tick = -150;
constexpr Tick last_tick = 600;
/// Of a rank's own running, from its last proof of a peer to its verdict.
constexpr Tick verdict = 70;

/// The keeper is the rank after the last.
struct Pause {
  Rank who;
  Tick begins;
  Tick ends;
};

/// The lowest `cut_off` ranks lose the rest. All reach the keeper.
struct Cut {
  Rank size = 0;
  Rank cut_off = 0;
  std::vector<Pause> pauses{};
  Tick heals = last_tick;
  /// These ranks lose and regain the next one every few ticks.
  Ranks flapping{};
};

struct Retirement {
  Ranks ranks{};
  Tick time = last_tick;
};

Roster founders_of(Rank size) {
  Roster founders;
  for (Rank rank = 0; rank < size; ++rank)
    founders.push_back({.life = 1 + rank, .rank = rank, .run = {1}});
  return founders;
}

Ranks ranks_below(Rank end) {
  Ranks ranks(end);
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

/// The real `Arbiter`, and ranks that report as real ones do.
class Model {
 public:
  explicit Model(Cut cut) : cut_(std::move(cut)), ranks_(cut_.size) {
    for (Rank rank = 0; rank < cut_.size; ++rank) {
      ranks_[rank].proofs.resize(cut_.size);
      ranks_[rank].next_report = first_tick + static_cast<Tick>(rank) % idle_period();
    }
  }

  Retirement first_retirement() {
    for (; tick_ < last_tick; ++tick_) {
      for (Rank rank = 0; rank <= cut_.size; ++rank) runs_[rank] = true;
      for (const Pause& pause : cut_.pauses) {
        if (tick_ >= pause.begins && tick_ < pause.ends) runs_[pause.who] = false;
      }
      // A keeper that wakes may decide before it has read anything.
      if (const auto entry = runs_.back() ? arbiter_.decide(now(), {}) : std::nullopt) {
        Retirement retirement{.time = tick_};
        for (const wire::Member& member : entry->members) retirement.ranks.push_back(member.rank);
        std::ranges::sort(retirement.ranks);
        return retirement;
      }
      for (Rank rank = 0; rank < cut_.size; ++rank) take_turn(rank);
      for (const wire::Member& doubted : runs_.back() ? arbiter_.doubts(now()) : Roster{}) {
        if (runs_[doubted.rank]) arbiter_.note_answer(doubted, now());
      }
    }
    return {};
  }

 private:
  struct Process {
    Tick clock = 0;            ///< It leaves out the process's pauses.
    std::vector<Tick> proofs;  ///< When each peer was last known to run, on that clock.
    std::uint64_t round = 0;
    Tick heard_of_round = 0;
    Tick next_report = 0;
    wire::ViewReport report;
    bool is_report_unread = false;
  };

  [[nodiscard]] Clock::time_point now() const { return Clock::time_point(1h) + tick_ * 100ms; }
  static Tick idle_period() { return static_cast<Tick>(report_period / 100ms); }

  wire::ViewReport take_stock(Rank from) {
    Process& process = ranks_[from];
    ++process.clock;
    wire::ViewReport report{.peer_timeout_ms = 6000, .answered_round = process.round};
    const bool flaps =
        std::ranges::count(cut_.flapping, from) > 0 && tick_ > 0 && tick_ / 3 % 2 == 0;
    for (Rank to = 0; to < cut_.size; ++to) {
      // Pairs find each other again over a second.
      const Tick regained = cut_.heals + static_cast<Tick>(from + to) * 3 % 10;
      const bool is_cut =
          (from < cut_.cut_off) != (to < cut_.cut_off) && tick_ >= 0 && tick_ < regained;
      if (runs_[to] && !is_cut) process.proofs[to] = process.clock;
      if (process.clock - process.proofs[to] >= verdict || (flaps && to == from + 1)) {
        report.unreachable.insert(to);
      } else if (process.proofs[to] <= process.heard_of_round) {
        report.answered_round = 0;
      }
    }
    return report;
  }

  void take_turn(Rank rank) {
    Process& process = ranks_[rank];
    if (runs_[rank]) {
      const wire::ViewReport report = take_stock(rank);
      const bool has_notice = runs_.back() && arbiter_.round() != process.round;
      if (std::exchange(process.report, report) != report || has_notice ||
          tick_ >= process.next_report) {
        process.next_report = tick_ + (process.round != 0 ? 3 : idle_period());
        process.is_report_unread = true;
      }
    }
    if (!runs_.back() || !std::exchange(process.is_report_unread, false)) return;
    arbiter_.take(job_.roster()[rank], process.report, now());
    if (runs_[rank] && std::exchange(process.round, arbiter_.round()) != arbiter_.round())
      process.heard_of_round = process.clock;
  }

  Cut cut_;
  Job job_{founders_of(cut_.size)};
  Arbiter arbiter_{job_};
  std::vector<Process> ranks_;
  std::vector<bool> runs_ = std::vector<bool>(cut_.size + 1);
  Tick tick_ = first_tick;
};

Retirement first_retirement(Cut cut) { return Model(std::move(cut)).first_retirement(); }

/// Each lasts under 5 s. Those of one process are apart, or they would be one long pause.
std::vector<Pause> random_pauses(std::mt19937& random, Rank size, std::size_t count) {
  const auto pick = [&](Tick low, Tick high) {
    return low + static_cast<Tick>(random() % (high - low + 1));
  };
  std::vector<Pause> pauses;
  while (pauses.size() < count) {
    Pause pause{static_cast<Rank>(random() % (size + 1)), pick(-60, 180), 0};
    pause.ends = pause.begins + pick(5, 49);
    const auto is_near = [&](const Pause& other) {
      return other.who == pause.who && pause.begins < other.ends + 10 &&
             other.begins < pause.ends + 10;
    };
    if (std::ranges::none_of(pauses, is_near)) pauses.push_back(pause);
  }
  return pauses;
}

TEST(Blame, FallsWithinTwoSecondsOfTheVerdictsIfNoPauseIsRecent) {
  for (const Cut& cut : {Cut{5, 2}, Cut{5, 2, {{2, -140, -100}, {3, -140, -100}}}}) {
    const Retirement retirement = first_retirement(cut);
    EXPECT_THAT(retirement.ranks, ElementsAre(0, 1));
    EXPECT_GE(retirement.time, verdict + 15);
    EXPECT_LE(retirement.time, verdict + 20);
  }
}

TEST(Blame, FallsOnTheSmallerSideWheneverTheLargerPauses) {
  for (const Tick length : {10, 16, 35, 49}) {
    for (Tick begins = -60; begins < 100; begins += 3) {
      SCOPED_TRACE(testing::Message() << length << " ticks from " << begins);
      EXPECT_THAT(first_retirement({3, 1, {{1, begins, begins + length}}}).ranks, ElementsAre(0));
      const Retirement retirement =
          first_retirement({5, 2, {{2, begins, begins + length}, {3, begins, begins + length}}});
      EXPECT_THAT(retirement.ranks, ElementsAre(0, 1));
      EXPECT_LE(retirement.time, verdict + length + 32);
    }
  }
}

TEST(Blame, FallsOnTheSmallerSideWhoeverPausesAndHoweverOften) {
  for (unsigned seed = 1; seed <= 4000; ++seed) {
    std::mt19937 random(seed);
    const Rank size = seed % 2 == 0 ? 3 : 5;
    const Retirement retirement =
        first_retirement({size, size / 2, random_pauses(random, size, 1 + seed % 13)});
    ASSERT_EQ(retirement.ranks, ranks_below(size / 2)) << "seed " << seed;
    ASSERT_LE(retirement.time, 300) << "seed " << seed;
  }
}

/// The pause makes no report late, so the keeper cannot see it.
TEST(Blame, SparesARankOfALargeJobThatPausedBetweenTwoReports) {
  for (const Tick begins : {-27, -24, -21})
    EXPECT_THAT(first_retirement({500, 1, {{1, begins, 3}}}).ranks, ElementsAre(0)) << begins;
}

TEST(Blame, SparesRanksThatPauseWhileTheCutHeals) {
  for (Tick heals = verdict; heals < verdict + 12; ++heals) {
    const Cut cut{5, 2, {{2, heals - 1, heals + 45}, {3, heals - 1, heals + 45}}, heals};
    EXPECT_THAT(first_retirement(cut).ranks, IsEmpty()) << heals;
  }
}

TEST(Blame, IsNotHeldOffByALinkThatComesAndGoes) {
  const Retirement retirement = first_retirement({.size = 7, .cut_off = 2, .flapping = {4}});
  EXPECT_THAT(retirement.ranks, ElementsAre(0, 1));
  EXPECT_LE(retirement.time, verdict + 30);
}

/// The rule in its plainest form: one rank at a time, with everything counted afresh.
Ranks retire_one_by_one(const std::vector<Gaps>& gaps, Clock::time_point confirmed_since) {
  Ranks staying = ranks_below(static_cast<Rank>(gaps.size()));
  for (Ranks retired;; std::erase(staying, retired.back())) {
    std::pair<int, Rank> worst{0, 0};
    for (const Rank one : staying) {
      int count = 0;
      bool is_confirmed = false;
      for (const Rank other : staying) {
        for (const auto& [from, to] : {std::pair(one, other), std::pair(other, one)}) {
          count += gaps[from].all().contains(to) ? 1 : 0;
          is_confirmed |= gaps[from].since(confirmed_since).contains(to);
        }
      }
      if (is_confirmed) worst = std::max(worst, std::pair(count, one));
    }
    if (worst.first == 0) return retired;
    retired.push_back(worst.second);
  }
}

TEST(Blame, FallsOnManyAtOnceAsItWouldOnEachInTurn) {
  for (unsigned seed = 1; seed <= 40; ++seed) {
    std::mt19937 random(seed);
    const auto size = static_cast<Rank>(2 + random() % 100);
    const auto sides = 1 + random() % 3;
    std::vector<Gaps> gaps(size);
    for (Rank from = 0; from < size; ++from) {
      RankSet lost;
      for (const auto time : {1s, 3s}) {
        for (Rank to = 0; to < size; ++to) {
          const bool is_cut = from * from % 7 % sides != to * to % 7 % sides;
          if (from != to && (is_cut || random() % (seed * 5) == 0)) lost.insert(to);
        }
        gaps[from].note(lost, Clock::time_point(time));
      }
    }
    const Clock::time_point confirmed_since(2s);
    ASSERT_EQ(fewest_to_retire(gaps, RankSet(ranks_below(size)), confirmed_since,
                               [](Rank) { return true; }),
              retire_one_by_one(gaps, confirmed_since))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace landfall::membership
