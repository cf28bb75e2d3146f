// Faults that must leave the sessions of a split engine alone.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

TEST(Shards, CarryRecordsWhileOnlyTilesAreSwallowed) {
  Script script({.config = {.shards = 2, .always_splits = true}});
  script.swallow_tiles(0, 1, hiccup);
  const Transfer record = script.transfer(0, 1);
  script.run_for(100ms);
  EXPECT_THAT(record, Arrived());
}

}  // namespace
}  // namespace landfall::sim
