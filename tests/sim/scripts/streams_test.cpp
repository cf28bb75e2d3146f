// Streams of records that are deep enough for several reads and writes in one turn.

#include "tests/sim/scripts/script.hpp"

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

}  // namespace
}  // namespace landfall::sim
