// The manual's peer-event handler captures its node, and the queue outlives the node.

#include <future>
#include <latch>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

TEST(PeerEventHandler, OfTheManualIsNotCalledAfterItsNodeHasGone) {
  std::latch last_task_ends(1);
  std::atomic<int> calls = 0;
  {
    Nodes nodes(2);
    nodes.pool(0).submit([&] { last_task_ends.wait(); });
    const Node& node = nodes[0];
    node.on_peer_event([&](const landfall::PeerEvent& event) {
      ++calls;
      if (event.kind == landfall::PeerEvent::Kind::ready) node.readmit(event.peer);
    });
    nodes.replace(1);
    nodes.destroy(0);
    last_task_ends.count_down();
  }
  EXPECT_EQ(calls, 0);
}

TEST(PeerEventHandler, ThatIsRunningHoldsUpTheEndOfItsNode) {
  std::latch entered(1);
  std::promise<void> destroyed;
  std::future_status seen = std::future_status::ready;
  {
    Nodes nodes(2);
    nodes[0].watch(1);
    nodes[0].on_peer_event([&](const PeerEvent&) {
      entered.count_down();
      seen = destroyed.get_future().wait_for(std::chrono::milliseconds(500));
    });
    nodes.destroy(1);
    entered.wait();
    nodes.destroy(0);
    destroyed.set_value();
  }
  EXPECT_EQ(seen, std::future_status::timeout);
}

TEST(PeerEventHandler, ThatWaitsForTheEndOfItsNodeDoesNotPreventIt) {
  std::latch entered(1);
  std::promise<void> destroyed;
  std::future_status seen = std::future_status::timeout;
  {
    Nodes nodes(2);
    nodes[0].watch(1);
    nodes[0].on_peer_event([&](const PeerEvent&) {
      entered.count_down();
      seen = destroyed.get_future().wait_for(std::chrono::seconds(30));
    });
    nodes.destroy(1);
    entered.wait();
    nodes.destroy(0);
    destroyed.set_value();
  }
  EXPECT_EQ(seen, std::future_status::ready);
}

TEST(PeerEventHandler, ThatDestroysItsNodeWaitsForTheOthers) {
  std::latch entered(2);
  std::promise<void> destroyed;
  std::future_status seen = std::future_status::ready;
  std::latch over(2);
  Nodes nodes(3, {}, 2);
  nodes[0].watch(Sources::any());
  nodes[0].on_peer_event([&](const PeerEvent& event) {
    entered.arrive_and_wait();
    if (event.peer == 1) {
      nodes.destroy(0);
      destroyed.set_value();
    } else {
      seen = destroyed.get_future().wait_for(std::chrono::seconds(1));
    }
    over.count_down();
  });
  std::jthread other([&] { nodes.destroy(1); });
  nodes.destroy(2);
  over.wait();
  EXPECT_EQ(seen, std::future_status::timeout);
}

TEST(PeerEventHandler, MayDestroyItsNode) {
  Nodes nodes(2);
  const Inbox<PeerEvent> events;
  nodes[0].watch(1);
  nodes[0].on_peer_event([&nodes, events](const PeerEvent& event) {
    nodes.destroy(0);
    events(event);
  });
  nodes.destroy(1);
  EXPECT_EQ(events.next().kind, PeerEvent::Kind::left);
}

}  // namespace
}  // namespace landfall::test
