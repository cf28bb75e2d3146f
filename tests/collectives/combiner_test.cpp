#include "landfall/collectives.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

void expect_refusal_of(auto how) {
  std::vector<int> values(2);
  Nodes nodes(2);
  const Completions completions;
  for (Rank rank = 0; rank < 2; ++rank) {
    nodes[rank].collectives().allreduce(std::span(values).subspan(rank, 1), how, completions);
  }
  for (Rank rank = 0; rank < 2; ++rank) {
    EXPECT_THAT(completions.next(), FailedWith(ErrorCode::invalid_argument));
  }
}

TEST(AnEmptyCombiner, IsRefused) {
  expect_refusal_of(std::function<int(int, int)>());
  expect_refusal_of(static_cast<int (*)(int, int)>(nullptr));
}

}  // namespace
}  // namespace landfall::test
