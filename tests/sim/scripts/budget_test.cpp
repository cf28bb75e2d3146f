// A full budget slows senders, and holds up nothing that is wanted.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

TEST(Budget, MessagesThatDoNotFitStarveNoneThatIsWanted) {
  for (const std::uint64_t budget_bytes : {0, 700, 2000}) {
    Script script({.size = 3,
                   .config = {.early_budget_bytes = budget_bytes},
                   .physics = {.latency = 5us, .socket_bytes = 300}});
    for (const Rank sender : {1, 2}) {
      for (Tag tag = 0; tag < 12; ++tag) script.send(sender, 0, tag % 2 == 0 ? 4000 : 100, tag);
    }
    // Long enough for an endless exchange of refusals to break the rule `no_spin`.
    script.run_for(10s);
    for (const Tag tag : {11, 0, 6, 1}) {
      const std::array wanted{&script.receive(0, 1, 4000, tag), &script.receive(0, 2, 4000, tag)};
      script.run_for(100ms);
      EXPECT_THAT(wanted, Each(Pointee(Succeeded())));
    }
  }
}

/// The sockets could hold 65 ms of these records.
TEST(Pacing, AnUrgentRecordPassesAStreamThatOutrunsItsReceiver) {
  Script script({.physics = {.bytes_per_second = 125'000'000, .socket_bytes = 8 << 20}});
  for (Tag tag = 1; tag <= 3000; ++tag) script.transfer(0, 1, 4096, tag);
  script.run_for(30ms);
  const Record& receive = script.receive(1, 0, 4096);
  script.process(0).post({.kind = Record::Kind::send, .peers = 1, .bytes = 4096}, /*priority=*/1);
  script.run_for(3ms);
  EXPECT_THAT(receive, Succeeded());
}

TEST(Pacing, LetsAStreamFillALongPath) {
  Script script({.physics = {.latency = 5ms, .socket_bytes = 64 << 20}});
  script.run_until_done(script.transfer(0, 1).send);
  std::vector<Transfer> transfers;
  for (Tag tag = 1; tag <= 3000; ++tag) transfers.push_back(script.transfer(0, 1, 100, tag));
  // At its first limit it would take 24 round trips.
  script.run_for(100ms);
  EXPECT_THAT(transfers, Each(Arrived()));
}

}  // namespace
}  // namespace landfall::sim
