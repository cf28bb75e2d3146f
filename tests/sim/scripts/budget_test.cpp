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

}  // namespace
}  // namespace landfall::sim
