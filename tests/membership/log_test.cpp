// The log's format, its one order, and what a replacement makes of the answers that it gets.

#include "membership/log.hpp"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "membership/abort.hpp"
#include "membership/desk.hpp"
#include "membership/keeper.hpp"
#include "membership/keeper_line.hpp"
#include "membership/kept_folder.hpp"
#include "membership/roll_call.hpp"
#include "membership/suspicion.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using wire::Verdict;
using Kind = Entry::Kind;

wire::Member process(Rank rank, std::uint32_t generation = 0) {
  return {.life = 1 + rank + 1000 * generation, .generation = generation, .rank = rank, .run = {1}};
}

Roster founders() { return {process(0), process(1), process(2), process(3)}; }

class Suspicions : public testing::Test {
 protected:
  /// Of a new view, in which the two have lost each other so long after the last.
  std::vector<Rank> retired_after(Clock::duration time, Rank one, Rank other) {
    return retired_after(time, {{one, other}, {other, one}});
  }
  std::vector<Rank> retired_after(Clock::duration time,
                                  const std::vector<Suspicion::Break>& breaks) {
    job_.begin_view(job_.view().number + 1);
    std::vector<Rank> ranks;
    for (const auto& member : suspicion_.judge(job_, breaks, now_ += time, 3s))
      ranks.push_back(member.rank);
    return ranks;
  }

  Job job_{founders()};
  Suspicion suspicion_;
  Clock::time_point now_{};
};

TEST_F(Suspicions, CostABadHostOnePartnerAtMost) {
  for (int incident = 0; incident < 2; ++incident) EXPECT_THAT(retired_after(6s, 0, 1), IsEmpty());
  EXPECT_THAT(retired_after(6s, 0, 1), ElementsAre(1));
  EXPECT_THAT(retired_after(6s, 0, 2), ElementsAre(0));
}

TEST_F(Suspicions, SpareThePartnersOfABadHostWhoseRankIsRestarted) {
  const std::vector<Suspicion::Break> with_all{{0, 1}, {2, 1}, {3, 1}};
  for (std::uint32_t generation = 1; generation < 4; ++generation) {
    for (int incident = 0; incident < 2; ++incident)
      EXPECT_THAT(retired_after(6s, with_all), IsEmpty());
    EXPECT_THAT(retired_after(6s, with_all), ElementsAre(1));
    job_.apply(Kind::replace, process(1, generation));
  }
  EXPECT_THAT(retired_after(6s, 2, 3), IsEmpty());
}

TEST_F(Suspicions, SpareAHubThatTalksToEveryRankOfABadHost) {
  Roster roster;
  for (const std::uint8_t host : {1, 1, 1, 2, 3}) {
    roster.push_back(process(roster.size()));
    roster.back().endpoint.address.back() = host;
  }
  job_ = Job(roster);
  const std::vector<Suspicion::Break> breaks{{4, 0}, {4, 1}, {4, 2}, {3, 0}};
  for (int incident = 0; incident < 2; ++incident)
    EXPECT_THAT(retired_after(6s, breaks), IsEmpty());
  EXPECT_THAT(retired_after(6s, breaks), ElementsAre(0, 1, 2));
}

TEST_F(Suspicions, FallOnNobodyWhenAllAreHitAlike) {
  const std::vector<Suspicion::Break> outage{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}};
  for (int incident = 0; incident < 5; ++incident)
    EXPECT_THAT(retired_after(6s, outage), IsEmpty());
  EXPECT_THAT(retired_after(6s, 0, 1), IsEmpty());
}

TEST_F(Suspicions, KeepAHostThatFailsTwiceOutUntilTheNextCommit) {
  for (std::uint32_t generation = 1; generation < 3; ++generation) {
    EXPECT_FALSE(suspicion_.shuns(job_, process(1)));
    job_.apply(Kind::replace, process(1, generation));
    for (int incident = 0; incident < 3; ++incident) retired_after(6s, {{0, 1}, {2, 1}});
  }
  EXPECT_TRUE(suspicion_.shuns(job_, process(1)));
  job_.begin_view(job_.view().number + 1);
  job_.commit(1, "");
  EXPECT_FALSE(suspicion_.shuns(job_, process(1)));
}

TEST_F(Suspicions, CountOneFaultOnceAndEndAtACommit) {
  for (int view = 0; view < 9; ++view) EXPECT_THAT(retired_after(50ms, 0, 1), IsEmpty());
  EXPECT_THAT(retired_after(6s, 0, 1), IsEmpty());
  job_.begin_view(job_.view().number + 1);
  job_.commit(1, "");
  EXPECT_THAT(retired_after(6s, 0, 1), IsEmpty());
}

TEST(LogFormat, Version3StaysAsItIsAndEarlierOnesReadAsTheSameEntry) {
  const auto stored = [](const std::string& version, const std::string& checksum) {
    return absl::HexStringToBytes(
        "4c464c47" + version +
        "020001000000030000000700000000000000"
        "eb030000000000000100000002000000000000000000000000000000000000000000010000000000"
        "000000000000000000000000000000000000000000000000"
        "776879" +
        checksum);
  };
  const std::string third = stored("0300", "d6aab741");
  const Entry entry{Kind::replace, {process(2, 1)}, 7, "why"};
  EXPECT_EQ(absl::BytesToHexString(encode(entry)), absl::BytesToHexString(third));
  for (const std::string& earlier : {stored("0100", "788d2159"), stored("0200", "01b9fc4d")}) {
    EXPECT_EQ(encode(decode(earlier + third, "here").at(1)), third);
    EXPECT_EQ(encode(decode(third + earlier, "here").at(1)), third);
  }
}

TEST(LogFormat, OnlyAPlanIsOfVersion4) {
  const Plan::Deadline deadline(std::chrono::milliseconds(1234));
  const std::string bytes = encode(Plan::entry_for({process(2, 1)}, Plan::Step::due, deadline));
  EXPECT_EQ(absl::BytesToHexString(bytes.substr(0, 24)),
            "4c464c470400090001000000040000000100000000000000");
  EXPECT_EQ(decode(bytes, "here").at(0).text, "1234");
}

TEST(LogFormat, RefusesAnyDamageAndNamesAnotherVersion) {
  const std::string sound = encode({Kind::found, founders()});
  for (std::size_t at = 1; at < sound.size(); ++at) {
    std::string flipped = sound;
    flipped[at] ^= 0x10;
    const bool is_in_version_or_kind = at >= 4 && at < 8;
    EXPECT_THAT(
        [&] { decode(flipped, "here"); },
        ThrowsMessage<Exception>(HasSubstr(is_in_version_or_kind ? "another release" : "damaged")));
    EXPECT_THROW(decode(sound.substr(0, at), "here"), Exception);
  }
}

TEST(LogFormat, RefusesARosterOutOfOrderOrOfTwoRuns) {
  wire::Member stranger = process(1);
  stranger.run = {2};
  EXPECT_THROW(decode(encode({Kind::found, {process(0), process(7)}}), "here"), Exception);
  EXPECT_THROW(decode(encode({Kind::found, {process(0), stranger}}), "here"), Exception);
}

/// The keeper would make such an entry again and again.
TEST(Decisions, AreNoneThatTheLogWouldIgnore) {
  Job job(founders());
  job.apply(Kind::replace, process(1, 2));
  Arbiter arbiter(job);
  wire::Member misdated = process(1, 2);
  misdated.generation = 1;
  arbiter.note_crash(misdated);
  EXPECT_FALSE(arbiter.decide({}, {}));

  const auto storage = storage_for_keeper({});
  Desk desk(storage, 1);
  desk.answer(request::Offer{1, 0, encode({Kind::found, founders()})}, {});
  desk.answer(
      request::Report{process(0), 0, 0, {.commit = wire::Commit{0, 1}, .keeper = 1, .term = 1}},
      {});
  storage->offer(1, {Kind::found, founders()});
  desk.decide({});
  EXPECT_EQ(desk.log().length(), 2);
}

TEST(LogInAFolder, KeepsNoFileForOldCommitsAndLetsNobodyWriteThere) {
  const test::TemporaryFolder folder;
  const bootstrap::PrivateFolder files(folder.path());
  files.write("token", "first");
  const auto kept = std::make_shared<KeptFolder>(folder.path(), storage_in_folder(folder.path()),
                                                 Clock::duration{});
  Log log(kept);
  Log slow(storage_in_folder(folder.path()));
  const wire::Member founder = founders().front();
  kept->offer(0, {Kind::found, founders()});
  for (std::uint64_t index = 1; log.refresh() && index < 5 * volume_size; ++index) {
    kept->offer(index, {index == 1500 ? Kind::view : Kind::commit, {founder}, index, "note"});
    if (index == 2500) slow.refresh();
  }
  const auto expect_all = [&] {
    for (int look = 0; look < 1000; ++look) kept->mend(true);
    EXPECT_EQ(files.names().size(), 2 * volume_size + 4);
    Log fresh(storage_in_folder(folder.path()));
    fresh.refresh();
    ASSERT_EQ(fresh.length(), 5 * volume_size);
    const Job& job = fresh.jobs().at(0);
    EXPECT_EQ(job.view().checkpoint.value().number, 1499U);
    EXPECT_EQ(job.checkpoint().value().number, 5 * volume_size - 1);
    EXPECT_EQ(job.transcript().digest(fresh.length()),
              log.jobs().at(0).transcript().digest(log.length()));
  };
  expect_all();
  remove(folder.path() / "volume-2");
  expect_all();

  slow.storage().offer(slow.length(), {Kind::retire, {founder}});
  slow.refresh();
  EXPECT_EQ(slow.length(), log.length());
  EXPECT_TRUE(slow.jobs().at(0).holds(founder));
}

TEST(LogInAFolder, GetsBackWhatItLosesUnlessAnotherJobHasIt) {
  const test::TemporaryFolder folder;
  const bootstrap::PrivateFolder files(folder.path());
  files.write("token", "first");
  KeptFolder kept(folder.path(), storage_in_folder(folder.path()));
  for (std::uint64_t index = 0; index < 3; ++index) kept.offer(index, {Kind::view, {}, index});
  ASSERT_EQ(kept.read(0).size(), 3U);
  const auto mended_length = [&] {
    for (int look = 0; look < 5; ++look) kept.mend(true);
    return storage_in_folder(folder.path())->read(0).size();
  };
  remove(folder.path() / "log-0");
  EXPECT_EQ(mended_length(), 3U);
  remove(folder.path() / "log-2");
  kept.offer(3, {Kind::view});
  EXPECT_EQ(mended_length(), 4U);
  remove(folder.path() / "log-0");
  files.write("token", "second");
  EXPECT_EQ(mended_length(), 0U);
}

TEST(LogInAFolder, OfALauncherGivesNoLostIndexOutAgain) {
  const test::TemporaryFolder folder;
  const Options job{.size = 3, .job_dir = folder.path(), .interface = "lo"};
  bootstrap::open_directory(job, bootstrap::Role::member);
  const auto shared = storage_for_keeper(job);
  shared->offer(0, {Kind::found, founders()});
  shared->offer(1, {Kind::view, {process(0)}, 1});
  Keeper keeper(job, shared, {.is_launchers = true});
  Log command(storage_of(job, secret_of(job)));
  // Without its token, the keeper mends nothing.
  remove(folder.path() / "token");
  remove(folder.path() / "log-1");
  const std::jthread server([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) keeper.take_turn();
  });
  Log launcher(shared);
  launcher.refresh();
  EXPECT_EQ(launcher.length(), 2U);
  command.end_ranks(Kind::finish, std::array{Rank{1}});
  EXPECT_EQ(command.length(), 3U);
}

TEST(LogInAFolder, GivesAnEntryThatACrashLeftBlankToOneOfManyWriters) {
  for (const std::string& blank : {std::string(), std::string(92, '\0')}) {
    const test::TemporaryFolder folder;
    storage_in_folder(folder.path())->offer(0, {Kind::found, founders()});
    bootstrap::PrivateFolder(folder.path()).write("log-1", blank);
    const Options job{.size = 4, .job_dir = folder.path()};
    EXPECT_THAT(storage_of(job)->read(1), IsEmpty());
    std::array<std::uint64_t, 16> seen{};
    {
      std::vector<std::jthread> writers;
      for (std::uint64_t number = 0; number < seen.size(); ++number) {
        writers.emplace_back([&, number] {
          const auto storage = storage_in_folder(folder.path());
          storage->offer(1, {Kind::view, {process(0)}, number});
          seen[number] = storage->read(1).at(0).number;
        });
      }
    }
    EXPECT_THAT(seen, testing::Each(storage_in_folder(folder.path())->read(1).at(0).number));
  }
}

TEST(LogInAFolder, KeepsAbortsPastADamagedOne) {
  const test::TemporaryFolder folder;
  const bootstrap::PrivateFolder files(folder.path());
  files.write("abort-0", "");
  files.write("abort-1", "damaged");
  request_abort(files, {Kind::abort, {process(1)}, 7});
  std::uint64_t next = 0;
  EXPECT_EQ(requested_aborts(files, next).at(0).number, 7U);
  EXPECT_EQ(next, 3U);
}

TEST(LogInAFolder, GivesEachOfManyWritersAGenerationOfItsOwn) {
  const test::TemporaryFolder folder;
  storage_in_folder(folder.path())->offer(0, {Kind::found, founders()});
  std::vector<wire::Member> rivals(16, process(1));
  {
    std::vector<std::jthread> writers;
    writers.reserve(rivals.size());
    for (wire::Member& rival : rivals) {
      rival.life = 100 + writers.size();
      writers.emplace_back([&folder, &rival] {
        Log log(storage_in_folder(folder.path()));
        log.append([&]() -> std::optional<Entry> {
          const Job& job = log.jobs().front();
          if (job.has_named(rival.life)) return std::nullopt;
          rival.generation = job.roster()[1].generation + 1;
          return Entry{Kind::replace, {rival}};
        });
      });
    }
  }
  std::set<std::uint32_t> generations;
  for (const wire::Member& rival : rivals) generations.insert(rival.generation);
  EXPECT_EQ(generations.size(), rivals.size());
  EXPECT_EQ(*generations.rbegin(), rivals.size());
}

/// Rank 0 has crashed, and been replaced.
class RollCallTest : public testing::Test {
 protected:
  static Job replaced() {
    Job job(founders());
    job.follow({Kind::replace, {process(0, 1)}, Entry::witnessed});
    return job;
  }

  void answer(const wire::Member& sender, Verdict verdict, std::vector<wire::Standing> more = {}) {
    more.insert(more.begin(), {wire::vacancy_after(process(0))});
    bootstrap::Outcome outcome{.result = bootstrap::Result::answered,
                               .message = {{.sender = sender, .verdict = verdict}}};
    outcome.message.enclose(more);
    roll.take(job.roster()[sender.rank], outcome, {});
  }

  void enter(Kind kind, const wire::Member& member) {
    job.apply(kind, member);
    roll.follow_log();
  }

  Job job = replaced();
  RollCall roll{job, process(0, 1)};
};

TEST_F(RollCallTest, TakesNoRefusalSilenceOrStrangerForADeath) {
  for (Clock::time_point now; now < Clock::time_point(1h); now += 1min) {
    EXPECT_EQ(roll.next_calls(now).size(), 3U);
    roll.take(process(1), bootstrap::failed_dial({}, ECONNREFUSED), now);
    roll.take(process(2), {bootstrap::Result::silent}, now);
    answer(process(3, 1), Verdict::accepted);
  }
  EXPECT_THAT(roll.missing(), ElementsAre(1, 2, 3));
}

TEST_F(RollCallTest, ExcusesThoseThatHaveClosedOrThatTheLogHasEnded) {
  answer(process(1), Verdict::left, {{process(2), 1}});
  EXPECT_THAT(roll.missing(), ElementsAre(3));
  enter(Kind::retire, process(3));
  EXPECT_THAT(roll.missing(), IsEmpty());
  EXPECT_FALSE(roll.has_found_job());
}

TEST_F(RollCallTest, FindsNoJobOnceEveryRankThatAnsweredAsRunningHasEnded) {
  answer(process(1), Verdict::accepted);
  answer(process(2), Verdict::accepted);
  enter(Kind::replace, process(1, 1));
  answer(process(1, 1), Verdict::joining);
  EXPECT_TRUE(roll.has_found_job());
  answer(process(2), Verdict::left);
  EXPECT_FALSE(roll.has_found_job());
}

TEST_F(RollCallTest, AsksAllAgainWhenAnotherProcessHasEndedButNotWhenItsPlaceIsFilled) {
  answer(process(1), Verdict::accepted);
  enter(Kind::retire, process(3));
  EXPECT_THAT(roll.missing(), ElementsAre(1, 2));
  answer(process(1), Verdict::accepted);
  answer(process(2), Verdict::accepted, {{wire::vacancy_after(process(3))}});
  EXPECT_THAT(roll.missing(), ElementsAre(1)) << "only one knew of the retirement";
  enter(Kind::replace, process(3, 1));
  EXPECT_THAT(roll.missing(), ElementsAre(1, 3));
}

/// Ranks 0 and 3 of four were ousted together, and two of the rest answer.
TEST(RollCall, ForOneOfASilentPairNeedsAMajorityAtItsEnd) {
  Job job(founders());
  job.follow({Kind::retire, {process(0), process(3)}});
  job.follow({Kind::replace, {process(0, 1)}});
  RollCall roll(job, process(0, 1));
  const auto answer = [&](Rank rank, Verdict verdict, std::uint64_t lease_ms) {
    bootstrap::Outcome outcome{
        .result = bootstrap::Result::answered,
        .message = {{.sender = process(rank), .target_life = lease_ms, .verdict = verdict}}};
    outcome.message.enclose(std::vector<wire::Standing>{{wire::vacancy_after(process(0))},
                                                        {wire::vacancy_after(process(3))}});
    roll.take(process(rank), outcome, {});
  };
  ASSERT_EQ(roll.next_calls({}).size(), 2U);
  answer(1, Verdict::accepted, 0);
  answer(2, Verdict::accepted, 5);
  EXPECT_THAT(roll.missing(), ElementsAre(2));
  answer(2, Verdict::left, 0);
  EXPECT_THAT(roll.missing(), IsEmpty());
  EXPECT_FALSE(roll.is_complete());
  job.follow({Kind::retire, {process(3)}, Entry::declared});
  roll.follow_log();
  EXPECT_TRUE(roll.is_complete());
}

TEST_F(RollCallTest, NeverEndsForAGenerationThatAnOldLogHasGivenOutAgain) {
  wire::Member earlier = process(0, 1);
  ++earlier.life;
  answer(process(1), Verdict::accepted, {{earlier}});
  EXPECT_TRUE(roll.is_outdated());
  EXPECT_THAT(roll.missing(), ElementsAre(1, 2, 3));
}

TEST(RollCall, CallsEachRankOfTheLargestJobOnce) {
  Roster roster;
  for (Rank rank = 0; rank < max_ranks; ++rank) roster.push_back(process(rank));
  Job job(roster);
  job.apply(Kind::replace, process(0, 1));
  RollCall roll(job, process(0, 1));
  bootstrap::Outcome outcome{bootstrap::Result::answered};
  outcome.message.enclose(std::vector<wire::Standing>{{wire::vacancy_after(process(0))}});
  for (const wire::Member& called : roll.next_calls({})) {
    outcome.message.greeting.sender = called;
    roll.take(called, outcome, {});
    ASSERT_THAT(roll.next_calls({}), IsEmpty());
  }
  EXPECT_THAT(roll.missing(), IsEmpty());
}

}  // namespace
}  // namespace landfall::membership
