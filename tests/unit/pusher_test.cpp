#include "protocol/messaging/pusher.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

/// It has no network. Its `is_resident`, which is asked inside a head's copy, calls `in_copy`.
struct StallingHost final : EngineHost {
  Opened dial(const wire::Endpoint& /*endpoint*/) override { return {}; }
  Opened accept() override { return {}; }
  void set_accepting(bool /*accepting*/) override {}
  [[nodiscard]] std::uint32_t open_sockets() const override { return 0; }
  [[nodiscard]] std::uint32_t peak_sockets() const override { return 0; }
  void run_posted() override {}
  void deliver(Batch batch) override { batch.run_all(); }
  Time clock() override { return {}; }
  void tell_bulk(Function<void(Bulk&)> /*command*/) override {}
  void tell_health(Function<void(Health&)> /*command*/, bool /*is_urgent*/) override {}
  bool is_resident(std::span<const iovec> /*memory*/) override {
    in_copy();
    return true;
  }
  void copy_aside(Operation& /*operation*/) override {}
  void withdraw_copy(Operation& /*operation*/) override {}
  wire::Nonce random_nonce() override { return {}; }
  std::string status_report(const Snapshot& /*snapshot*/) override { return {}; }

  std::function<void()> in_copy;
};

std::vector<wire::Member> two_ranks() {
  std::vector<wire::Member> roster(2);
  roster[1].rank = 1;
  return roster;
}

struct Pushing : testing::Test {
  StallingHost host;
  SharedState shared{2};
  Engine engine{{}, host, shared, two_ranks()};
  const PerShard<AwakeClock> clock{engine.shards(), host.clock(), engine.config().longest_turn()};
  Copies copies{host, shared.copy_watch, engine.shards()};
  Loans loans{engine.config()};
  SessionBridge sessions{engine.links(), engine.sessions()};
  const Context context{
      {engine.config(), host, engine.shards(), clock, engine.peers(), engine.ledger(), engine},
      shared.presence,
      copies,
      loans,
      sessions};
  Pusher pusher{context};
};

TEST_F(Pushing, CutsAHeadShortForAMoreUrgentTileWhichLeadsUntilItEnds) {
  std::vector<std::byte> block(wire::max_eager_bytes * 4);
  std::array<Operation, 2> sends;
  auto& [routine, urgent] = sends;
  for (Operation& send : sends) {
    send.pieces = {block};
    send.size = block.size();
  }
  urgent.priority = 1;
  Peer& peer = engine.peer(1);
  peer.out.push.is_invited = true;
  host.in_copy = [] {};
  const auto write_a_frame = [&] {
    std::vector<std::byte> space(wire::max_eager_frames_bytes);
    wire::FrameWriter writer(space);
    pusher.write(peer, writer);
  };

  const Time now = clock->wall();
  pusher.note_posted(routine, now);
  pusher.begin(peer, routine, 0, now);
  write_a_frame();
  EXPECT_EQ(peer.out.push.send, &routine);
  pusher.note_posted(urgent, now);
  write_a_frame();
  EXPECT_EQ(peer.out.push.send, nullptr);
  EXPECT_EQ(peer.out.push.written, pusher.frame_bytes());

  EXPECT_FALSE(pusher.is_behind_the_lead(urgent, now));
  EXPECT_FALSE(pusher.is_behind_the_lead(routine, now + 1s));
  pusher.note_ended(routine);
  EXPECT_TRUE(pusher.is_behind_the_lead(routine, now));
  pusher.note_ended(urgent);
  EXPECT_FALSE(pusher.is_behind_the_lead(routine, now));
}

// It is the thread sanitizer that sees the copy read what the stand-in writes. So the two threads
// take turns by a relaxed atomic, which orders nothing, as a page fault orders nothing.
TEST_F(Pushing, SharesNoStateOfAPeerWithAStandInThatInterruptsItsCopy) {
  std::vector<std::byte> block(wire::max_eager_bytes * 2);
  std::array<Operation, 2> sends;
  for (Operation& send : sends) {
    send.pieces = {block};
    send.size = block.size();
  }
  Peer& peer = engine.peer(1);
  peer.out.push.is_invited = true;
  pusher.begin(peer, sends[0], 0, clock->wall());

  enum class Phase { starting, copying, taken_over };
  std::atomic<Phase> phase = Phase::starting;
  const auto await = [&](Phase next) {
    while (phase.load(std::memory_order_relaxed) != next) std::this_thread::yield();
  };
  host.in_copy = [&] {
    phase.store(Phase::copying, std::memory_order_relaxed);
    await(Phase::taken_over);
  };
  std::jthread stand_in([&] {
    await(Phase::copying);
    shared.copy_watch.doubt();
    EXPECT_EQ(shared.copy_watch.take_over(), sends.data());
    pusher.end(peer);
    pusher.begin(peer, sends[1], 1, clock->wall());
    phase.store(Phase::taken_over, std::memory_order_release);
  });
  std::vector<std::byte> space(wire::max_eager_frames_bytes);
  wire::FrameWriter writer(space);
  EXPECT_THROW(pusher.write(peer, writer), CopyWatch::Displaced);
  stand_in.join();
  EXPECT_EQ(peer.out.push.send, &sends[1]);
  EXPECT_EQ(peer.out.push.written, 1U);
}

}  // namespace
}  // namespace landfall::protocol
