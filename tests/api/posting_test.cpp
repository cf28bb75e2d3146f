#include <atomic>
#include <future>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

TEST(Posting, WaitsForNoProgressThread) {
  constexpr int rounds = 20'000;
  const Bytes block = pattern(mib);
  std::atomic<int> completions = 0;
  const auto count = [&](const Completion&) { ++completions; };
  const Inbox<int> held;
  std::promise<void> posted;
  const std::future<void> all_posted = posted.get_future();
  RunsAtOnce queue;  // So that a callback can hold up the control thread.
  const Node node = Node::join({}, queue);

  node.receive(0, tag, {}, [&](const Completion&) {
    held(0);
    EXPECT_EQ(all_posted.wait_for(patience), std::future_status::ready);
  });
  node.send(0, tag, {}, {});
  ASSERT_EQ(held.next(), 0);

  for (int round = 0; round < rounds; ++round) {
    node.send(0, tag + 1, block, count);
    node.cancel(node.receive(0, tag + 2, {}, count));
  }
  EXPECT_EQ(completions, 0);
  posted.set_value();
  node.close();
  EXPECT_EQ(completions, 2 * rounds);
}

}  // namespace
}  // namespace landfall::test
