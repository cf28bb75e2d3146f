// What must hold between the shards of one node. tests/api/CMakeLists.txt also runs other suites
// with shards.

#include <gmock/gmock.h>

#include <array>
#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include "tests/support/forced_shards.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Rank hub = 0;
constexpr Rank spokes = 4;
constexpr Tag tag = 7;

class Shards : public testing::Test {
 protected:
  /// Each spoke sends the numbers from 0 up, in headers.
  void send_numbers(std::uint32_t count) {
    for (std::uint32_t number = 0; number < count; ++number) {
      for (Rank spoke = 1; spoke <= spokes; ++spoke)
        nodes_[spoke].send(hub, tag, {}, {}, {.header = number});
    }
    for (Rank spoke = 1; spoke <= spokes; ++spoke) EXPECT_THAT(drain(nodes_[spoke]), Succeeded());
  }

  /// For a callback that runs at once. It counts the numbers that come in order.
  void note(Rank source, std::uint32_t number) {
    EXPECT_FALSE(is_in_a_callback_.exchange(true, std::memory_order_relaxed));
    if (number == next_[source]) ++next_[source];
    if (is_on_thread("lf-shard")) threads_.insert(std::this_thread::get_id());
    if (number % 16 == 0) std::this_thread::yield();
    is_in_a_callback_.store(false, std::memory_order_relaxed);
  }

  /// Repeats `round` until two shards have had a part in it.
  void expect_in_order(std::uint32_t count, const std::function<void()>& round) {
    EXPECT_TRUE(eventually([&] {
      round();
      EXPECT_THAT(drain(nodes_[hub]), Succeeded());
      for (Rank spoke = 1; spoke <= spokes; ++spoke)
        EXPECT_EQ(std::exchange(next_[spoke], 0), count);
      return threads_.size() >= 2;
    }));
  }

  void receive_number(const Sources& sources) {
    const auto done = [this](const Completion& got) { note(got.peer, got.header); };
    nodes_[hub].receive(sources, tag, {}, done, {.at_once = true});
  }

  std::atomic<bool> is_in_a_callback_ = false;
  std::array<std::uint32_t, 1 + spokes> next_{};
  std::set<std::thread::id> threads_;
  ForcedShards forced_{"3"};
  Nodes nodes_{1 + spokes};
};

TEST_F(Shards, RunCallbacksAtOnceOneAtATimeAndInOrder) {
  constexpr std::uint32_t count = 500;
  expect_in_order(count, [&] {
    for (std::uint32_t i = 0; i < count * spokes; ++i) receive_number(1 + i % spokes);
    send_numbers(count);
  });
}

TEST_F(Shards, ShareOneSubscriptionWithinItsLimit) {
  constexpr std::uint32_t count = 500;
  constexpr std::uint32_t limit = 64;
  std::deque<Message> held;
  const auto handle = [&](Message message) {
    note(message.source(), message.header());
    held.push_back(std::move(message));
    EXPECT_LE(held.size(), limit);
    if (held.size() == limit) held.clear();
  };
  const Completions ended;
  const OperationId id =
      nodes_[hub].subscribe(tag, {.messages = limit}, handle, ended, {.at_once = true});
  expect_in_order(count, [&] { send_numbers(count); });
  nodes_[hub].cancel(id);
  EXPECT_THAT(ended.next(), FailedWith(ErrorCode::cancelled));
}

// A receive from one source goes to its shard, and one from any to the node.
TEST_F(Shards, MatchReceivesInTheOrderOfTheirPosts) {
  constexpr std::uint32_t count = 300;
  std::vector<std::jthread> posters;
  for (Rank spoke = 1; spoke <= spokes; ++spoke) {
    posters.emplace_back([&, spoke] {
      for (std::uint32_t number = 0; number < count; number += 3) {
        const std::array received{receive(nodes_[hub], spoke, spoke, 0),
                                  receive(nodes_[hub], Sources::any(), spoke, 0),
                                  receive(nodes_[hub], spoke, spoke, 0)};
        for (std::uint32_t i = 0; i < 3; ++i)
          nodes_[spoke].send(hub, spoke, {}, {}, {.header = number + i});
        for (std::uint32_t i = 0; i < 3; ++i) EXPECT_EQ(received[i].wait().header, number + i);
      }
    });
  }
}

TEST_F(Shards, LetNoSendPassARevocation) {
  for (ChannelId id = 1; id <= 100; ++id) {
    const Rank spoke = 1 + id % spokes;
    const Transfer received = receive(nodes_[spoke].channel(id), hub, tag, 0);
    nodes_[hub].send(spoke, tag, {}, {});
    EXPECT_THAT(receive(nodes_[spoke], hub, tag, 0).wait(), Succeeded());
    nodes_[hub].channel(id).revoke("enough");
    EXPECT_THAT(send(nodes_[hub].channel(id), spoke, tag, {}).wait(),
                UndeliveredWith(ErrorCode::revoked));
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::revoked));
  }
}

TEST_F(Shards, HoldADrainUntilTheLastOfThemIsDone) {
  for (Rank last = 1; last <= spokes; ++last) {
    for (Rank spoke = 1; spoke <= spokes; ++spoke) nodes_[hub].send(spoke, tag, {}, {});
    const Completions drained;
    nodes_[hub].drain(drained);
    const Transfer later = send(nodes_[hub], last, tag + 1, {});
    for (Rank spoke = 1; spoke <= spokes; ++spoke) {
      if (spoke != last) {
        EXPECT_THAT(receive(nodes_[spoke], hub, tag, 0).wait(), Succeeded());
      }
    }
    EXPECT_TRUE(drained.stays_empty(std::chrono::milliseconds(20)));
    EXPECT_THAT(receive(nodes_[last], hub, tag, 0).wait(), Succeeded());
    EXPECT_THAT(drained.next(), Succeeded());
    EXPECT_THAT(receive(nodes_[last], hub, tag + 1, 0).wait(), Succeeded());
    EXPECT_THAT(later.wait(), Succeeded());
  }
}

TEST(NumberOfShards, IsRefusedByNameIfItMakesNoSense) {
  for (const char* const count : {"0", "257", "two"}) {
    const ForcedShards forced(count);
    ThreadPool pool(1);
    EXPECT_THAT([&] { Node::join({}, pool); },
                testing::ThrowsMessage<Exception>(testing::HasSubstr("LANDFALL_SHARDS")));
  }
}

}  // namespace
}  // namespace landfall::test
