// Waits that need a worker, although the manual's rule is that only the program's own code does.

#include <future>

#include "landfall/landfall.hpp"
#include "tests/collectives/gate.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

bool ends_soon(const std::future<void>& end) {
  return end.wait_for(std::chrono::seconds(2)) == std::future_status::ready;
}

TEST(WaitsWithNoFreeWorker, EndForATaskBelowAnOrderedQueue) {
  Gate gate;
  OrderedQueue ordered(gate);
  const Node node = Node::join({}, ordered);
  std::promise<void> ended;
  const std::future<void> end = ended.get_future();
  // The gate stays shut for as long as its only worker is busy, and so can end the hang.
  gate.push(Batch(Job::from([&, ended = std::move(ended)]() mutable {
    gate.shut();
    node.barrier([](const Completion&) {});
    block_on([&](auto then) { node.drain(std::move(then)); });
    ended.set_value();
  })));
  EXPECT_TRUE(gate.comes_to_hold(1));
  {
    const KnownIssue issue("waits for itself");
    EXPECT_TRUE(ends_soon(end)) << "the only worker waits for itself";
  }
  while (end.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready)
    Gate::run(gate.take());
  Gate::run(gate.open());
}

TEST(WaitsWithNoFreeWorker, EndForRoomWithAtOnce) {
  Gate gate;
  gate.shut();
  const Node node = Node::join({}, gate);
  std::promise<void> ended;
  const std::future<void> end = ended.get_future();
  node.on_room(AtOnce([ended = std::move(ended)]() mutable { ended.set_value(); }));
  const KnownIssue issue("needs a worker");
  EXPECT_TRUE(ends_soon(end)) << "the callback needs a worker";
}

}  // namespace
}  // namespace landfall::test
