// A cancel looks at every distinct set of sources on its tag, in one turn.

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(ManySets, OnOneTagLetNoCancelHoldUpARecord) {
  constexpr Rank size = 18;
  constexpr Tag crowded = 1;
  constexpr Tag other = 2;
  Nodes nodes(size);
  const Transfer oldest = receive(nodes[0], 1, crowded, 0);
  for (unsigned set = 1; set <= 50'000; ++set) {
    std::vector<Rank> ranks{1};
    for (Rank rank = 2; rank < size; ++rank) {
      if (((set >> (rank - 2)) & 1U) != 0) ranks.push_back(rank);
    }
    nodes[0].receive(Sources::of(ranks), crowded, {}, [](const Completion&) {});
  }
  const Transfer record = receive(nodes[0], 2, other, 0);
  inspect(nodes[0]);

  const auto start = Clock::now();
  nodes[0].cancel(oldest.id());
  EXPECT_THAT(send(nodes[2], 0, other, {}).wait(), Succeeded());
  const std::chrono::duration<double, std::milli> took = Clock::now() - start;
  EXPECT_THAT(oldest.wait(), FailedWith(ErrorCode::cancelled));
  const KnownIssue issue("held up");
  EXPECT_LT(took.count(), 20) << "the record was held up";
}

}  // namespace
}  // namespace landfall::test
