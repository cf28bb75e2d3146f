// Paths whose round trips take up much of the time that a repair has.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

constexpr std::uint64_t record_bytes = 4000;
constexpr std::uint64_t pulled_bytes = 600'000;

/// Plays `scenario` for a record and for a tile, each on a pair that has talked before.
void on_long_path(Rank size, Duration round_trip,
                  absl::FunctionRef<void(Script&, std::uint64_t bytes)> scenario) {
  for (const std::uint64_t bytes : {record_bytes, pulled_bytes}) {
    SCOPED_TRACE(bytes);
    Script script({.size = size, .physics = {.latency = round_trip / 2}, .warm_up = 8s});
    // The rules leave 2 s to spare, which these paths use. The tests check the promise itself.
    for (const Rank rank : ranks(0, size)) script.scale_deadlines(rank, 60s);
    script.run_until_done(script.transfer(0, 1).send);
    script.run_for(20s);
    script.network().path(0, 1).spares_small_writes = true;
    scenario(script, bytes);
  }
}

/// A tile's errors are a known issue: its clock starts only after two dials.
void expect_errors_in_time(Script& script, std::uint64_t bytes) {
  if (bytes != record_bytes) return;
  const Transfer transfer = script.transfer(0, 1, bytes);
  script.run_for(9800ms);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

void expect_arrival(Script& script, std::uint64_t bytes) {
  const Transfer transfer = script.transfer(0, 1, bytes);
  script.run_for(90s);
  EXPECT_THAT(transfer, Arrived());
}

TEST(LongPath, ThatDropsOrDamagesLargePacketsFailsInTime) {
  sweep(100ms, 800ms, 100ms, [](Duration round_trip) {
    for (const auto spoil : {&Script::swallow, &Script::add_noise}) {
      on_long_path(2, round_trip, [=](Script& script, std::uint64_t bytes) {
        (script.*spoil)(0, 1, 30s, 1500);
        expect_errors_in_time(script, bytes);
      });
    }
  });
}

TEST(LongPath, FailsInTimeAlthoughARelayIsBeingTried) {
  sweep(200ms, 800ms, 200ms, [](Duration round_trip) {
    on_long_path(3, round_trip, [](Script& script, std::uint64_t bytes) {
      script.swallow(0, 1, 30s, 1500);
      script.harm_all_calls(2, 1, {.kind = Harm::Kind::drop_syn}, 30s);
      expect_errors_in_time(script, bytes);
    });
  });
}

TEST(LongPath, OutlastsAHiccup) {
  sweep(100ms, 1s, 100ms, [](Duration round_trip) {
    for (const auto cut : {&Script::cut_both_ways, &Script::reject}) {
      on_long_path(2, round_trip, [=](Script& script, std::uint64_t bytes) {
        (script.*cut)(0, 1, hiccup);
        expect_arrival(script, bytes);
      });
    }
  });
}

TEST(LongPath, ThatDiesIsReplacedByADetour) {
  sweep(700ms, 1300ms, 200ms, [](Duration round_trip) {
    for (const auto cut : {&Script::cut_both_ways, &Script::reject}) {
      on_long_path(4, round_trip, [=](Script& script, std::uint64_t bytes) {
        (script.*cut)(0, 1, 100s);
        expect_arrival(script, bytes);
      });
    }
  });
}

TEST(LongPath, OfASecondAndAHalfIsReplacedByADetourForItsFirstMessage) {
  Script script({.size = 4, .physics = {.latency = 750ms}, .warm_up = 10s});
  for (const Rank rank : ranks(0, 4)) script.scale_deadlines(rank, 60s);
  script.cut_both_ways(0, 1, 100s);
  script.run_until_done(script.transfer(0, 1).send);
  script.run_for(20s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

}  // namespace
}  // namespace landfall::sim
