// A backlog of records keeps its path busy, and goes to the movers only when one flow is too few.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

const Record& send_to_rank_0(Script& script, Tag tag, std::uint64_t bytes, std::int32_t priority) {
  return script.post(script.process(1),
                     {.kind = Record::Kind::send, .peers = 0, .tags = {tag, tag}, .bytes = bytes},
                     priority);
}

/// From rank 1 to rank 0, each with a tag and a priority of its own.
std::vector<Transfer> burst(Script& script, Tag count, std::uint64_t bytes) {
  std::vector<const Record*> receives;
  for (Tag tag = 0; tag < count; ++tag) receives.push_back(&script.receive(0, 1, bytes, tag));
  script.run_for(10ms);
  std::vector<Transfer> transfers;
  for (Tag tag = 0; tag < count; ++tag) {
    const auto priority = static_cast<std::int32_t>(tag * 7919 % count);
    transfers.push_back({send_to_rank_0(script, tag, bytes, priority), *receives[tag]});
  }
  return transfers;
}

bool has_bundled(Script& script, Rank rank = 1) {
  return script.process(rank).process().engine().outbox().bundler().has_bundled();
}

/// The narrowest window would need 47 of its moments.
TEST(Bursts, AreNotSlowedByASenderThatLooksOnlyNowAndThen) {
  Script script({.physics = {.latency = 300us, .bytes_per_second = 20'000'000'000}});
  const auto transfers = burst(script, 3000, 128);
  for (int moment = 0; moment < 15; ++moment) {
    script.run_for(500us);
    script.pause(1, 3ms);
    script.run_for(3ms);
  }
  EXPECT_THAT(transfers, Each(Arrived()));
}

TEST(Bursts, OfTheLongestRecordsNeedNoMovers) {
  Script script({.physics = {.bytes_per_second = 20'000'000'000}});
  script.transfer(1, 0);
  script.run_for(10ms);
  const std::uint64_t dials = script.dials();
  const auto transfers = burst(script, 200, 32 << 10);
  script.run_for(100ms);
  EXPECT_THAT(transfers, Each(Arrived()));
  EXPECT_EQ(script.dials(), dials);
}

TEST(Bursts, ThatAFlowCarriesSoonStayOnIt) {
  Script script({.physics = {.bytes_per_second = 100'000'000}});
  const auto transfers = burst(script, 400, 4096);
  script.run_for(100ms);
  EXPECT_THAT(transfers, Each(Arrived()));
  EXPECT_FALSE(has_bundled(script));
}

TEST(Bursts, ThatKeepAFlowFullOverflowIntoBundlesWhichAnUrgentRecordPasses) {
  Script script({.physics = {.bytes_per_second = 20'000'000}});
  const auto transfers = burst(script, 500, 16 << 10);
  const Record& urgent = script.receive(0, 1, 4096, 5000);
  script.run_until([&] { return has_bundled(script); });
  send_to_rank_0(script, 5000, 4096, 5000);
  script.run_until_done(urgent);
  EXPECT_LT(std::ranges::count_if(transfers,
                                  [](const Transfer& each) { return each.receive.succeeded(); }),
            250);
  script.run_for(1s);
  EXPECT_THAT(transfers, Each(Arrived()));
}

/// Returns the last one's receive.
const Record& send_urgent_tiles(Script& script, Rank from, Rank to) {
  constexpr std::uint64_t bytes = 3 << 20;
  constexpr Tag tag = 9000;
  const Record* last = nullptr;
  for (int tile = 0; tile < 12; ++tile) {
    last = &script.receive(to, from, bytes, tag);
    script.post(script.process(from),
                {.kind = Record::Kind::send, .peers = to, .tags = {tag, tag}, .bytes = bytes},
                9000);
  }
  return *last;
}

TEST(Bursts, NeverWaitForATileOfEitherEnd) {
  for (const auto& [from, to] : {std::pair<Rank, Rank>{1, 0}, {2, 0}, {1, 2}}) {
    Script script({.size = 3, .physics = {.bytes_per_second = 20'000'000}});
    const Record& tile = send_urgent_tiles(script, from, to);
    const auto transfers = burst(script, 300, 16 << 10);
    script.run_for(280ms);
    ASSERT_THAT(tile, IsPending());
    EXPECT_THAT(transfers, Each(Arrived()));
    EXPECT_FALSE(has_bundled(script)) << from << " to " << to;
  }
}

TEST(Bursts, ThatOverflowLeaveLaterRecordsToPassALaterTile) {
  for (const Rank from : {1, 2}) {
    Script script({.size = 3, .physics = {.bytes_per_second = 20'000'000}});
    burst(script, 500, 16 << 10);
    const Record& record = script.receive(0, 1, 4096, 5000);
    const auto& out = script.process(1).process().engine().peers().find(0)->out;
    script.run_until([&] { return has_bundled(script) && out.ready.empty(); });
    ASSERT_TRUE(out.overflows);
    send_urgent_tiles(script, from, 0);
    script.run_for(50ms);
    EXPECT_FALSE(out.overflows) << from;
    send_to_rank_0(script, 5000, 4096, -1);
    script.run_for(30ms);
    EXPECT_THAT(record, Succeeded()) << from;
  }
}

TEST(Bursts, OfAFewBlocksNeedNoMoversOnALongPath) {
  Script script({.physics = {.latency = 500us}});
  script.transfer(1, 0);
  script.run_for(10ms);
  const std::uint64_t dials = script.dials();
  // Messages that have no receive yet use up the share.
  std::vector<const Record*> sends;
  for (Tag tag = 0; tag < 3; ++tag) sends.push_back(&script.send(1, 0, 256 << 10, tag));
  script.run_for(10ms);
  for (Tag tag = 0; tag < 3; ++tag) script.receive(0, 1, 256 << 10, tag);
  script.run_for(10ms);
  EXPECT_THAT(sends, Each(Pointee(Succeeded())));
  EXPECT_EQ(script.dials(), dials);
}

TEST(Bursts, OfManyBlocksLetARecordPassOnALongPath) {
  Script script({.physics = {.latency = 500us}});
  constexpr Tag count = 200;
  for (Tag tag = 0; tag <= count; ++tag) script.receive(0, 1, 128 << 10, tag);
  script.transfer(1, 0, 8, count + 1);
  script.run_for(10ms);
  for (Tag tag = 0; tag < count; ++tag) script.send(1, 0, 128 << 10, tag);
  const Record& record = script.send(1, 0, 4096, count);
  script.run_for(10ms);
  EXPECT_THAT(record, Succeeded());
}

/// Whether any of 12 ranks, or their hub, makes a bundle while all keep their flows full.
bool overflows_around_a_hub(bool is_inwards) {
  constexpr Rank size = 13;
  Script script({.size = size, .physics = {.bytes_per_second = 20'000'000}});
  const auto for_each_message = [&](const auto& post) {
    for (Tag tag = 0; tag < 200; ++tag) {
      for (Rank rank = 1; rank < size; ++rank) is_inwards ? post(rank, 0, tag) : post(0, rank, tag);
    }
  };
  std::vector<const Record*> receives;
  for_each_message([&](Rank from, Rank to, Tag tag) {
    receives.push_back(&script.receive(to, from, 16 << 10, tag));
  });
  script.run_for(10ms);
  for_each_message([&](Rank from, Rank to, Tag tag) { script.send(from, to, 16 << 10, tag); });
  script.run_until([&] { return std::ranges::all_of(receives, &Record::succeeded); });
  return std::ranges::any_of(ranks(0, size), [&](Rank rank) { return has_bundled(script, rank); });
}

TEST(Bursts, OfManySendersDoNotOverflow) { EXPECT_FALSE(overflows_around_a_hub(true)); }
TEST(Bursts, ToManyReceiversDoNotOverflow) { EXPECT_FALSE(overflows_around_a_hub(false)); }

TEST(Bursts, OfLongRecordsThatComeEarlyStayWithTheirSender) {
  Script script({});
  constexpr Tag count = 400;
  constexpr std::uint64_t bytes = 32 << 10;
  std::vector<const Record*> sends;
  for (Tag tag = 0; tag < count; ++tag) sends.push_back(&script.send(1, 0, bytes, tag));
  script.run_for(200ms);
  EXPECT_LT(script.process(0).process().engine().inbox().budget().peak_bytes(), 3U << 20);
  std::vector<Transfer> transfers;
  for (Tag tag = 0; tag < count; ++tag)
    transfers.push_back({*sends[tag], script.receive(0, 1, bytes, tag)});
  script.run_for(200ms);
  EXPECT_THAT(transfers, Each(Arrived()));
}

TEST(Bursts, ThatOverflowSurviveDamageAndResets) {
  sweep(0ms, 60ms, 30ms, [](Duration until_fault) {
    Script script({.physics = {.bytes_per_second = 20'000'000}});
    const auto transfers = burst(script, 500, 16 << 10);
    script.run_until([&] { return has_bundled(script); });
    script.run_for(until_fault);
    script.flip_a_bit(1, 0);
    script.run_for(20ms);
    script.reset_connections(0);
    script.run_for(3s);
    EXPECT_THAT(transfers, Each(Arrived()));
  });
}

}  // namespace
}  // namespace landfall::sim
