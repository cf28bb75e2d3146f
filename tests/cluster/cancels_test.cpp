// A cancel leaves nothing behind.

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

TEST(Cancels, KeepNoMemoryBehindAHoldOrAnOlderPost) {
  Nodes nodes(1);
  const DrainHold hold = nodes[0].hold_drains();
  nodes[0].receive(0, 0, {}, {}, {.buffer_follows = true});
  const std::size_t before = heap_bytes();
  for (Tag each = 1; each <= 100'000; ++each) {
    nodes[0].cancel(nodes[0].receive(0, each, {}, {}));
    if (each % 1000 == 0) inspect(nodes[0]);
  }
  EXPECT_LT(heap_bytes(), before + 8 * mib);
}

}  // namespace
}  // namespace landfall::test
