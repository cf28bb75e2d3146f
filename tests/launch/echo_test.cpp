#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using Echo = RunOnHosts;

// As a terminal does on an earlier hop of `ssh -tt`, which the agent cannot reach.
TEST_F(Echo, OfTheLaunchersOrdersSwallowsNoOutput) {
  std::ofstream(file("remote"))
      << R"(exec bash -c 'exec 3>&1; exec sh -c "$1" < <(tee /dev/fd/3)' - "$2")";
  EXPECT_EQ(run(on_hosts({"sh", "-c", "echo result"})), 0) << errors();
  EXPECT_THAT(output(), testing::UnorderedElementsAre("[0] result", "[1] result", "[2] result"));
}

}  // namespace
}  // namespace landfall::launch
