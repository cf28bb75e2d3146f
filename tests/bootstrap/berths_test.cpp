#include "bootstrap/directory/berths.hpp"

#include "bootstrap/directory/directory.hpp"
#include "tests/bootstrap/joining.hpp"

namespace landfall::test {
namespace {

using namespace bootstrap;

TEST(PortTurns, PassOverThePortsThatTheirHostLists) {
  const std::vector<HostSlot> slots{{"a"}, {"a", 7002}, {"b"}, {"a"}, {"a", 7000}, {"a"}};
  const std::vector<PortTurn> turns = port_turns(slots);
  EXPECT_EQ(turns[0].port_in({7000, 7003}), 7001);
  EXPECT_EQ(turns[2].port_in({7000, 7003}), 7000);
  EXPECT_EQ(turns[3].port_in({7000, 7003}), 7003);
  EXPECT_EQ(turns[5].port_in({7000, 7003}), std::nullopt);
  EXPECT_EQ(turns[5].port_in({8000, 8003}), 8002);
}

TEST(BerthOfRank, KeepsAnyNameOfARack) {
  for (const char* rack : {"", "Row 7, \"east\"\n# 2"}) {
    const BerthOfRank berth{3, {.host = "fd00::5", .rack = rack}, {2, {7000, 7004}}};
    const BerthOfRank read = BerthOfRank::parse(berth.line()).value();
    EXPECT_EQ(read.rank, 3U);
    EXPECT_EQ(read.slot, berth.slot);
    EXPECT_EQ(read.turn.port_in({7000, 7009}), 7003);
  }
}

TEST(HostDirectory, AReplacementOnAnotherListedHostHasThatHostsRack) {
  const JobFiles files;
  files.write_hosts("192.0.2.1 rack=a\n192.0.2.2 rack=b\n127.0.0.1 rack=c\n");
  Options options = files.by_hosts(1, 2);
  options.job_id = "racks";
  EXPECT_EQ(open_directory(options, Role::member)->rack_of(1), "b");
  options.restarted = true;
  EXPECT_EQ(open_directory(options, Role::member)->rack_of(1), "c");
}

}  // namespace
}  // namespace landfall::test
