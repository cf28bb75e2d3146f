#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

TEST(GroupOfAnyRanks, HasTheMembersOfAViewThatHasShrunk) {
  Nodes nodes(3);
  nodes.start_keeper();
  const auto next_views = [&](Rank count) {
    std::vector<Inbox<NextView>> answers(count);
    for (Rank rank = 0; rank < count; ++rank) nodes[rank].next_view(answers[rank]);
    std::vector<View> views(count);
    for (Rank rank = 0; rank < count; ++rank) views[rank] = answers[rank].next().view;
    return views;
  };
  // It fails with its view, and the next one excuses that.
  next_views(3)[0].collectives().barrier({});
  nodes[2].close();
  const std::vector<View> views = next_views(2);
  ASSERT_THAT(views[0].members(), testing::SizeIs(2));
  for (const bool is_the_views : {true, false}) {
    const Completions done;
    std::array<std::vector<int>, 2> values{{{1}, {2}}};
    for (const Rank rank : {0, 1}) {
      Collectives(is_the_views ? views[rank].channel(1) : nodes[rank].channel(1))
          .allreduce(values[rank], Reduce::sum, done);
    }
    for (int member = 0; member < 2; ++member) EXPECT_THAT(done.next(), Succeeded());
    EXPECT_THAT(values, testing::Each(std::vector{3}));
  }
  EXPECT_THAT(drain(nodes[0]), Succeeded());
}

}  // namespace
}  // namespace landfall::test
