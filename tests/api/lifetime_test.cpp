// A callback may destroy the last handle to its node while the call that caused it is still
// running.

#include <latch>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

/// Runs callbacks inside `push`, and tells whether a node still holds it.
class WatchedQueue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override { batch.run_all(); }
  std::shared_ptr<ReadyQueue> shared_state() override {
    std::shared_ptr<ReadyQueue> state(this, [](ReadyQueue*) {});
    state_ = state;
    return state;
  }
  [[nodiscard]] bool is_held() const { return !state_.expired(); }

 private:
  std::weak_ptr<ReadyQueue> state_;
};

/// The node is closed, so that its own thread has let go and completions run on the posting thread.
class LastHandle : public testing::Test {
 protected:
  LastHandle() {
    const Node node = Node::join({}, queue_);
    const Inbox<Offer> offers;
    node.on_offer({}, offers);
    node.send(0, 1, {}, [](const Completion&) {});
    offer_.emplace(offers.next());
    channel_.emplace(node.channel(0));
  }

  ~LastHandle() override {
    EXPECT_TRUE(node_outlived_its_handles_);
    EXPECT_FALSE(queue_.is_held());
  }

  auto destroy_handles() {
    return [this](auto&&...) {
      offer_.reset();
      channel_.reset();
      node_outlived_its_handles_ = queue_.is_held();
    };
  }

  WatchedQueue queue_;
  std::optional<Offer> offer_;
  std::optional<Channel> channel_;
  bool node_outlived_its_handles_ = false;
};

TEST_F(LastHandle, DiesInsideSend) { channel_->send(0, 1, {}, destroy_handles()); }

TEST_F(LastHandle, DiesInsideSendCopy) {
  EXPECT_EQ(channel_->send_copy(0, 1, {}, destroy_handles()), ErrorCode::ok);
}

TEST_F(LastHandle, DiesInsideOnRoom) { channel_->on_room(destroy_handles()); }

TEST_F(LastHandle, DiesInsideARefusedSubscribe) {
  channel_->subscribe(1, {}, {}, destroy_handles());
}

TEST_F(LastHandle, DiesInsideAccept) { offer_->accept({}, destroy_handles()); }

TEST_F(LastHandle, DiesInsideAnAcceptWithABadBuffer) {
  offer_->accept({nullptr, 8}, destroy_handles());
}

TEST_F(LastHandle, DiesInsideASecondAccept) {
  offer_->reject();
  offer_->accept({}, destroy_handles());
}

TEST(EventHandler, ThatDestroysTheNodeWaitsForTheOthers) {
  Nodes nodes(3, {}, 3);
  std::latch both_inside(2);
  const Inbox<Rank> returned;
  const Inbox<bool> destroying;
  nodes[0].on_peer_event([&, returned, destroying](const PeerEvent& event) {
    both_inside.arrive_and_wait();
    if (event.peer == 1) {
      destroying(true);
      nodes.destroy(0);
    } else {
      destroying.next();
      std::ignore = returned.stays_empty(std::chrono::seconds(1));
    }
    returned(event.peer);
  });
  nodes[1].close();
  nodes[2].close();
  EXPECT_EQ(returned.next(), 2U);
  EXPECT_EQ(returned.next(), 1U);
}

}  // namespace
}  // namespace landfall::test
