// Records for a distant rank whose workers have a backlog wait a moment for each other.

#include <limits>

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

constexpr Duration long_hop = 500us;
constexpr Duration slack = 200us;

/// Rank 0 says from now on what its control thread does after a pause of that length.
void give_a_backlog(Script& script, Duration pause = 1ms) {
  Process& hub = script.process(0).process();
  hub.after_each_turn = [&script, &hub, pause, checks = std::move(hub.after_each_turn)]() mutable {
    checks();
    hub.engine().links().note_pause(pause, script.now() + 1h);
  };
  for (int i = 0; i < 2; ++i) script.run_until_done(script.transfer(1, 0).send);
}

std::vector<Transfer> trickle(Script& script, int count) {
  std::vector<Transfer> transfers;
  for (int i = 0; i < count; ++i) {
    transfers.push_back(script.transfer(1, 0, 1000));
    script.run_for(100us);
  }
  return transfers;
}

Duration wait_of(const Transfer& transfer) {
  return transfer.receive.done.time - transfer.send.posted.time;
}

/// Of 30 records that rank 1 sends in 3 ms.
struct Arrivals {
  std::size_t groups = 0;
  Duration longest_wait{};
};

Arrivals arrivals(Duration hop, Duration pause) {
  Script script({.physics = {.latency = hop, .wake_up = 5us}});
  give_a_backlog(script, pause);
  const std::vector<Transfer> transfers = trickle(script, 30);
  script.run_for(20ms);
  EXPECT_THAT(transfers, Each(Arrived()));
  Arrivals seen;
  Time last{};
  for (const Transfer& transfer : transfers) {
    seen.groups +=
        transfer.receive.done.time - std::exchange(last, transfer.receive.done.time) > 50us;
    seen.longest_wait = std::max(seen.longest_wait, wait_of(transfer));
  }
  return seen;
}

TEST(HeldRecords, TravelTogetherAndWaitNoLongerThanAConfirmation) {
  const Arrivals seen = arrivals(long_hop, 1ms);
  EXPECT_LE(seen.groups, 5);
  EXPECT_LE(seen.longest_wait, long_hop + protocol::Patience::longest_wait + slack);
}

TEST(HeldRecords, NeedBothALongPathAndALongPause) {
  EXPECT_LE(arrivals(20us, 1ms).longest_wait, 20us + slack);
  EXPECT_LE(arrivals(long_hop, 100us).longest_wait, long_hop + slack);
}

TEST(HeldRecords, AreNeverThoseOfAChain) {
  Script script({.physics = {.latency = long_hop}});
  give_a_backlog(script);
  for (int i = 0; i < 20; ++i) {
    const Transfer question = script.transfer(1, 0);
    script.run_until_done(question.receive);
    EXPECT_LE(wait_of(question), long_hop + slack);
    script.run_until_done(script.transfer(0, 1).receive);
  }
}

TEST(HeldRecords, GoAtOnceWithOneOfTheTopPriority) {
  Script script({.physics = {.latency = long_hop}});
  give_a_backlog(script);
  const Record& receive = script.receive(0, 1, 8, 7);
  const std::vector<Transfer> held = trickle(script, 3);
  const Record& send = script.post(
      script.process(1), {.kind = Record::Kind::send, .peers = 0, .tags = {7, 7}, .bytes = 8},
      std::numeric_limits<std::int32_t>::max());
  script.run_for(long_hop + slack);
  EXPECT_THAT(receive, Succeeded());
  EXPECT_THAT(held.back().receive, Succeeded());
  script.run_until_done(send);
}

TEST(HeldRecords, SurviveDamageResetsAndAClose) {
  sweep(0us, 1500us, 100us, [](Duration until_fault) {
    Script script({.physics = {.latency = long_hop}});
    std::vector<Transfer> transfers;
    give_a_backlog(script);
    for (int round = 0; round < 3; ++round) {
      for (const Transfer& transfer : trickle(script, 5)) transfers.push_back(transfer);
      script.run_for(until_fault);
      if (round == 0) script.flip_a_bit(1, 0);
      if (round == 1) script.reset_connections(1);
      if (round == 2) script.close(1);
      script.run_for(3s);
    }
    EXPECT_THAT(transfers, Each(Arrived()));
  });
}

}  // namespace
}  // namespace landfall::sim
