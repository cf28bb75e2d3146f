// Streams of records that are deep enough for several reads and writes in one turn.

#include <set>

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

TEST(Streams, FromSeveralSendersSurviveDamageAndResets) {
  sweep(100us, 3100us, 500us, [](Duration until_fault) {
    Script script({.size = 4, .physics = {.bytes_per_second = 20'000'000'000}});
    std::vector<Transfer> transfers;
    for (unsigned round = 0; round < 3; ++round) {
      for (Tag i = 0; i < 1200; ++i)
        transfers.push_back(script.transfer(1 + i % 3, 0, 4096, i % 200));
      script.run_for(until_fault);
      if (round == 1) script.flip_a_bit(1, 0);
      if (round == 2) script.reset_connections(0);
    }
    script.run_for(3s);
    EXPECT_THAT(transfers, Each(Arrived()));
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

TEST(Streams, AllThatGatheredInAPauseIsReadInOneTurn) {
  std::set<std::uint64_t> counts_after_turns;
  Script script({.size = 5, .physics = {.socket_bytes = 1 << 20}});
  for (Rank from = 1; from < 5; ++from) script.transfer(from, 0, 4096);
  for (Tag i = 0; i < 80; ++i) script.receive(0, Rank(1 + i % 4), 4096, i);
  script.run_for(50ms);
  script.pause(0, 10ms);
  for (Tag i = 0; i < 80; ++i) script.send(1 + i % 4, 0, 4096, i);

  Process& hub = script.process(0).process();
  hub.engine().links().expect_a_group();
  hub.after_each_turn = [&, checks = std::move(hub.after_each_turn)]() mutable {
    checks();
    std::uint64_t count = 0;
    for (Rank from = 1; from < 5; ++from)
      count += hub.engine().peer(from).counters().messages_received;
    counts_after_turns.insert(count);
  };
  script.run_for(50ms);
  EXPECT_THAT(counts_after_turns, ElementsAre(84));
}

}  // namespace
}  // namespace landfall::sim
