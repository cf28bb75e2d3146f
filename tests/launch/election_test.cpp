// The agents' real ledgers and elections in virtual time, under supervisors that only count.

#include "launch/takeover/election.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <list>
#include <numeric>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto tick = 20ms;

class Cluster {
 public:
  Cluster(Place size, unsigned seed) : random_(seed), hosts_(size) {
    Record first{.at = {1, 1}, .pages = {{"count", "0"}}};
    for (Place place = 0; place < size; ++place) {
      boot(place);
      first.voters[place] = voter_of(place);
    }
    for (const auto& host : hosts_) {
      host->ledger.apply(first);
      host->election.learn_of({.launch = 1, .term = 1}, now_);
    }
    supervisors_.emplace_back(0, hosts_[0]->life, 1).ledger.apply(first);
  }

  /// With an empty ledger.
  void boot(Place place) { hosts_[place] = std::make_unique<Host>(random_() + 1, now_); }
  void power_off(Place place) { hosts_[place]->runs_from = Clock::time_point::max(); }
  void pause(Place place, Clock::duration time) {
    hosts_[place]->runs_from = std::max(hosts_[place]->runs_from, now_ + time);
  }
  void put_on_side(Place place, int side) { hosts_[place]->side = side; }
  /// No supervisor can start there.
  void spoil(Place place) { hosts_[place]->is_spoilt = true; }
  void lose_calls(unsigned percent) { loss_ = percent; }

  /// Until so many more records are settled. Returns how long that took, or `limit`.
  Clock::duration run(Clock::duration limit, unsigned records = UINT_MAX) {
    const Clock::time_point began = now_;
    for (const unsigned before = settled_; now_ < began + limit && settled_ - before < records;) {
      now_ += tick;
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      for (Place place = 0; place < hosts_.size(); ++place) {
        if (runs(place)) attend(place);
      }
      supervisors_.remove_if(std::bind_front(&Cluster::steps_down, this));
    }
    return now_ - began;
  }

  [[nodiscard]] Place sitting() const { return sitting_; }
  [[nodiscard]] std::size_t calls() const { return calls_; }
  [[nodiscard]] std::size_t terms() const { return terms_.size(); }

 private:
  struct Host {
    Host(std::uint64_t own, Clock::time_point now) : life(own), election(ledger, own, now) {}

    std::uint64_t life;
    Ledger ledger;
    Election election;
    Clock::time_point runs_from{};
    int side = 0;
    bool is_spoilt = false;
  };

  struct Supervisor {
    Supervisor(Place at, std::uint64_t of, std::uint64_t in) : place(at), life(of), term(in) {}

    Place place;
    std::uint64_t life;
    std::uint64_t term;
    Ledger ledger;
    std::map<std::uint64_t, Position> confirmed;  ///< By life.
    Clock::time_point next_turn{};
  };

  [[nodiscard]] Voter voter_of(Place place) const {
    return {hosts_[place]->life, std::to_string(place), 0, 1};
  }
  [[nodiscard]] bool runs(Place place) const { return hosts_[place]->runs_from <= now_; }
  bool passes(Place from, Place to) {
    return runs(from) && runs(to) && hosts_[from]->side == hosts_[to]->side &&
           random_() % 100 >= loss_;
  }
  void after(Clock::duration delay, Place place, const std::function<void(Host&)>& event) {
    events_.emplace(now_ + delay, [=, this, life = hosts_[place]->life] {
      if (hosts_[place]->life == life && runs(place)) event(*hosts_[place]);
    });
  }

  void make(Place from, const std::vector<Election::Call>& calls) {
    calls_ += calls.size();
    for (const Election::Call& call : calls) {
      const Place to = std::stoul(call.to.host);
      after(random_() % 40 * 1ms, from, [=, this](Host&) {
        std::optional<Answer> answer;
        if (passes(from, to)) answer = hosts_[to]->election.answer(call.question, now_);
        if (!passes(to, from)) answer.reset();
        after((answer ? random_() % 40 : 900) * 1ms, from,
              [=, this](Host& host) { host.election.take(call.round, answer, now_); });
      });
    }
  }

  void attend(Place place) {
    Host& host = *hosts_[place];
    make(place, host.election.take_turn(now_));
    if (!host.election.take_win()) return;
    const std::uint64_t term = host.election.term();
    EXPECT_TRUE(terms_.insert(term).second) << "two have won the term " << term;
    if (host.is_spoilt) return host.election.note_own_end(now_);
    Ledger& own = supervisors_.emplace_back(place, host.life, term).ledger;
    own.apply(host.ledger.records_after({}).at(0));
    own.apply(own.opening_of(term));
    make(place, host.election.proclaim({.launch = 1, .term = term}, now_));
  }

  bool steps_down(Supervisor& own) {
    if (hosts_[own.place]->life != own.life || hosts_[own.place]->election.term() > own.term)
      return true;
    if (!runs(own.place) || now_ < own.next_turn) return false;
    own.next_turn = now_ + 200ms;
    Voters heard;
    for (Place place = 0; place < hosts_.size(); ++place) {
      Host& host = *hosts_[place];
      heard[place] = {};
      if (!passes(own.place, place)) continue;
      if (host.election.term() > own.term) return true;
      host.election.learn_of({.launch = 1, .term = own.term}, now_);
      for (const Record& record : own.ledger.records_after(host.ledger.position()))
        host.ledger.apply(record);
      if (!passes(place, own.place)) continue;
      own.confirmed[host.life] = host.ledger.position();
      heard[place] = voter_of(place);
    }
    const auto is_in = [&](const auto& test) { return own.ledger.has_half(test); };
    if (is_in([&](Place place, const Voter& voter) { return heard[place].life == voter.life; })) {
      for (const auto& [place, voter] : heard) {
        if (voter.life != 0) hosts_[place]->election.note_led(now_);
      }
    }
    if (is_in([&](Place, const Voter& voter) {
          return own.confirmed[voter.life] == own.ledger.position();
        }))
      settle(own, heard);
    return false;
  }

  /// Each record names the one before it, so the settled ones must form one line.
  void settle(Supervisor& own, const Voters& heard) {
    const std::string last = own.ledger.pages().at("count");
    if (descends(last, newest_)) {
      newest_ = last;
      sitting_ = own.place;
      ++settled_;
    } else {
      EXPECT_TRUE(descends(newest_, last)) << last << " is settled beside " << newest_;
    }
    const std::string name = std::to_string(parents_.size() + 1);
    parents_[name] = last;
    // It keeps the silent for a while, and drops none while that would leave under three.
    const auto count = std::ranges::count_if(heard, [](const auto& v) { return v.second.life; });
    const bool changes = own.ledger.earlier().empty() && count >= 3 && random_() % 8 == 0;
    own.ledger.apply(own.ledger.next({{"count", name}}, changes ? heard : Voters{}));
  }

  [[nodiscard]] bool descends(std::string name, const std::string& ancestor) const {
    while (name != ancestor && name != "0") name = parents_.at(name);
    return name == ancestor;
  }

  std::mt19937 random_;
  Clock::time_point now_{24h};
  std::vector<std::unique_ptr<Host>> hosts_;
  std::list<Supervisor> supervisors_;
  std::multimap<Clock::time_point, std::function<void()>> events_;
  unsigned loss_ = 0;
  std::set<std::uint64_t> terms_;
  std::map<std::string, std::string> parents_;
  std::string newest_ = "0";
  Place sitting_ = 0;
  unsigned settled_ = 0;
  std::size_t calls_ = 0;
};

std::vector<Place> in_order(Place size) {
  std::vector<Place> places(size);
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, comes_before);
  return places;
}

TEST(Elections, FindTheFirstHostAfterATenthWithAFewCallsForEach) {
  constexpr Place size = 512;
  Cluster cluster(size, 1);
  cluster.run(1s);
  const std::vector<Place> order = in_order(size);
  for (Place i = 0; i <= size / 10; ++i) cluster.power_off(order[i]);
  EXPECT_LT(cluster.run(20s, 1), 4500ms);
  EXPECT_EQ(cluster.sitting(), order[size / 10 + 1]);
  EXPECT_EQ(cluster.terms(), 1);
  EXPECT_LT(cluster.calls(), 25 * size);
}

TEST(Elections, GoOnAgainAndAgainWhileHostsComeBackEmpty) {
  Cluster cluster(5, 2);
  for (int loss = 0; loss < 300; ++loss) {
    const Place lost = cluster.sitting();
    cluster.power_off(lost);
    ASSERT_LT(cluster.run(20s, 1), 6s) << "at loss " << loss;
    cluster.boot(lost);
    cluster.run(20s);
  }
}

TEST(Elections, PassOverHostsOnWhichNoSupervisorStarts) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    Cluster cluster(8, seed);
    cluster.run(1s);
    const std::vector<Place> order = in_order(8);
    // The first host's new agent answers, but has no ledger to stand with.
    seed % 2 == 0 ? cluster.power_off(order[0]) : cluster.boot(order[0]);
    for (const Place i : {1, 2}) cluster.spoil(order[i]);
    EXPECT_LT(cluster.run(60s, 1), 12s) << "seed " << seed;
    EXPECT_EQ(cluster.terms(), 3) << "seed " << seed;
  }
}

TEST(Elections, DoWithoutANewerLedgerThatNeverComes) {
  for (const bool is_orphan : {false, true}) {
    Record first{.at = {1, 1}};
    for (Place place = 0; place < 4; ++place) first.voters[place] = {place + 1, "host", 0, 1};
    Ledger ledger;
    ledger.apply(first);
    Clock::time_point now{24h};
    Election election(ledger, /*life=*/1, now);
    const Clock::time_point end = now + 10s;
    for (; !election.take_win(); now += tick) {
      ASSERT_LT(now, end) << "with an orphan: " << is_orphan;
      for (const Election::Call& call : election.take_turn(now)) {
        const bool is_bad = call.to.life == 2;
        const Answer answer{.life = call.to.life,
                            .position = {1, is_bad ? 2U : 1U},
                            .is_orphan = is_orphan || !is_bad,
                            .has_voted = call.question.claim > 0 && !is_bad};
        election.take(call.round,
                      call.question.wants_records ? std::nullopt : std::optional(answer), now);
      }
    }
  }
}

TEST(Elections, LeaveATieToTheSittingSupervisor) {
  Cluster cluster(4, 3);
  for (const Place place : {2, 3}) cluster.put_on_side(place, 1);
  EXPECT_LT(cluster.run(20s, 10), 3s);
  cluster.run(20s);
  EXPECT_EQ(cluster.terms(), 0);
}

TEST(Elections, AreNotForcedByAHostThatWasCutOff) {
  Cluster cluster(3, 4);
  cluster.put_on_side(1, 1);
  cluster.run(20s);
  cluster.put_on_side(1, 0);
  cluster.run(20s);
  EXPECT_EQ(cluster.terms(), 0);
}

TEST(Elections, KeepOneHistoryThroughCutsPausesLossesAndReboots) {
  std::size_t terms = 0;
  for (unsigned seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Place size = 3 + random() % 6;
    const bool reboots = seed % 2 == 1;
    Cluster cluster(size, seed);
    for (int fault = 0; fault < 25; ++fault) {
      const Place place = random() % 2 == 0 ? cluster.sitting() : random() % size;
      const unsigned kind = random() % 5;
      if (kind == 0) cluster.pause(place, random() % 8000 * 1ms);
      if (kind == 1) cluster.lose_calls(random() % 2 * (random() % 60));
      if (kind == 2 && reboots && random() % 4 == 0) cluster.boot(place);
      for (Place each = 0; kind > 2 && each < size; ++each)
        cluster.put_on_side(each, static_cast<int>(random() % (kind - 1)));
      cluster.run(random() % 6000 * 1ms);
    }
    terms += cluster.terms();
    cluster.lose_calls(0);
    for (Place place = 0; place < size; ++place) cluster.put_on_side(place, 0);
    cluster.run(8s);
    // Reboots may have taken a majority.
    EXPECT_TRUE(cluster.run(10s, 3) < 10s || reboots);
  }
  EXPECT_GT(terms, 600);
}

}  // namespace
}  // namespace landfall::launch
