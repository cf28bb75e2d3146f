// Blocks that go unasked: at once, or as a head that is pushed behind their announcement.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

constexpr std::uint64_t whole_bytes = 200'000;
constexpr std::uint64_t eager_bytes = 256 << 10;
constexpr std::size_t all_bytes = Buffers::max_bytes;
/// An eager block takes 2 ms to cross it, so a fault can come at any point of one.
constexpr Physics gigabit{.latency = 200us,
                          .bytes_per_second = 125'000'000,
                          .socket_bytes = 50'000,
                          .resident_bytes = all_bytes};

/// An invitation needs a connection.
void connect(Script& script, Rank from, Rank to) {
  script.run_until_done(script.transfer(from, to).send);
  script.run_for(50ms);
}

std::uint64_t early_bytes(Script& script, Rank rank) {
  return script.process(rank).process().engine().inbox().budget().used_bytes();
}

/// Only a block that is pushed whole can pass while bulk connections swallow everything.
bool is_pushed_whole(Script& script, Rank from, Rank to, std::uint64_t bytes = whole_bytes) {
  script.swallow_tiles(from, to, 100ms);
  const Transfer transfer = script.transfer(from, to, bytes, 77);
  script.run_for(90ms);
  const bool has_passed = transfer.send.succeeded();
  script.run_until_done(transfer.send);
  EXPECT_THAT(transfer, Arrived());
  return has_passed;
}

/// Plays `fault` at each stage of an eager block, of a whole head, and of one that ends early.
void at_each_stage(auto fault) {
  for (const auto& sizes :
       {std::pair{whole_bytes, all_bytes}, {tile_bytes, all_bytes}, {tile_bytes, eager_bytes}}) {
    Physics physics = gigabit;
    physics.resident_bytes = sizes.second;
    sweep(0us, 4200us, 150us, [&](Duration delay) {
      Script script({.physics = physics});
      connect(script, 0, 1);
      fault(script, sizes.first, delay);
    });
  }
}

TEST(Heads, NeedNoGrantUpToTheirSize) {
  constexpr std::uint64_t longest_bytes = 1 << 20;
  for (const std::uint64_t bytes : {longest_bytes, longest_bytes + 1}) {
    Script script(
        {.config = {.eager_bytes = longest_bytes / 16}, .physics = {.resident_bytes = all_bytes}});
    connect(script, 0, 1);
    EXPECT_EQ(is_pushed_whole(script, 0, 1, bytes), bytes == longest_bytes);
  }
}

TEST(Heads, EndWhenTheyTakeTooLongAndThenRest) {
  Script script({.physics = gigabit});
  connect(script, 0, 1);
  EXPECT_FALSE(is_pushed_whole(script, 0, 1, 2'000'000));
  script.run_for(1s);
  script.run_until_done(script.transfer(0, 1, 1'000'000).send);
  EXPECT_FALSE(is_pushed_whole(script, 0, 1, tile_bytes));
  script.run_for(1s);
  EXPECT_TRUE(is_pushed_whole(script, 0, 1, tile_bytes));
}

TEST(Heads, EndWhenAnotherTileComesToTheirReceiver) {
  for (const Rank rival : {0, 2}) {
    Script script({.size = 3, .physics = {.socket_bytes = 300'000, .resident_bytes = all_bytes}});
    connect(script, 0, 1);
    connect(script, 2, 1);
    script.swallow_tiles(0, 1, 100ms);
    const Transfer first = script.transfer(0, 1, all_bytes, 1);
    script.run_for(500us);
    const Transfer second = script.transfer(rival, 1, all_bytes, 2);
    script.run_for(90ms);
    EXPECT_THAT(first.send, IsPending());
    script.run_for(5s);
    EXPECT_THAT((std::vector{first, second}), Each(Arrived()));
  }
}

TEST(Heads, ComeFromWhoeverSentABlockLatelyAmongManyConnections) {
  constexpr Rank size = 66;
  Script script({.size = size});
  for (const Rank peer : ranks(1, size)) script.transfer(peer, 0);
  script.run_for(200ms);
  for (const Rank peer : {65, 40, 30}) {
    script.run_until_done(script.transfer(peer, 0, whole_bytes).send);
    EXPECT_TRUE(is_pushed_whole(script, peer, 0));
    EXPECT_TRUE(is_pushed_whole(script, peer, 0, 100'000));
  }
}

TEST(Blocks, OfAHaloNeedNoGrantThoughFourComeAtOnceFromEachSide) {
  Script script({.size = 3});
  for (const Rank side : {1, 2}) {
    script.run_until_done(script.transfer(side, 0, whole_bytes).send);
    script.swallow_tiles(side, 0, 200ms);
  }
  script.run_for(50ms);
  std::vector<Transfer> transfers;
  for (Tag tag = 0; tag < 8; ++tag)
    transfers.push_back(script.transfer(1 + tag % 2, 0, eager_bytes, tag));
  script.run_for(50ms);
  EXPECT_THAT(transfers, Each(Arrived()));
}

/// The receive is posted late, so that the block is staged first and then read in place.
TEST(Blocks, ThatComeInReadsShorterThanAHeaderLoseNoByte) {
  sweep(1ms, 10ms, 1ms, [](Duration delay) {
    Script script({.config = {.eager_bytes = 8000}, .physics = {.socket_bytes = 40}});
    script.run_until_done(script.transfer(0, 1).send);
    const Record& send = script.send(0, 1, 8000);
    script.run_for(delay);
    const Transfer transfer{send, script.receive(1, 0, 8000)};
    script.run_until_done(send);
    EXPECT_THAT(transfer, Arrived());
    EXPECT_TRUE(script.process(1).process().engine().peer(0).in.is_read_in_place);
  });
}

/// The socket holds less than the share, so the share alone would never end their being pushed.
TEST(Blocks, OfAStreamArePulledThoughTheReceiverKeepsUp) {
  Script script({.physics = gigabit});
  connect(script, 0, 1);
  script.swallow_tiles(0, 1, 300ms);
  std::vector<const Record*> sends;
  sends.reserve(100);
  for (int n = 0; n < 100; ++n) script.receive(1, 0, 64 << 10);
  for (int n = 0; n < 100; ++n) sends.push_back(&script.send(0, 1, 64 << 10));
  script.run_for(250ms);
  EXPECT_THAT(*sends.front(), Succeeded());
  EXPECT_THAT(*sends.back(), IsPending());
  script.run_until_done(*sends.back());
  EXPECT_THAT(sends, Each(Pointee(Succeeded())));
}

TEST(Blocks, OfAnIncastArePulledOnceItIsSeen) {
  Script script({.size = 7, .physics = {.bytes_per_second = 10'000'000'000}});
  for (const Rank sender : ranks(1, 7)) connect(script, sender, 0);
  std::vector<Transfer> transfers;
  for (const Rank sender : ranks(1, 7))
    transfers.push_back(script.transfer(sender, 0, whole_bytes));
  for (const Transfer& transfer : transfers) script.run_until_done(transfer.send);
  const auto last = std::ranges::max_element(
      transfers, {}, [](const Transfer& transfer) { return transfer.send.result.ready_at; });
  EXPECT_FALSE(is_pushed_whole(script, 1 + (last - transfers.begin()), 0));
}

TEST(Heads, CoverALongPathFromTheFirst) {
  Script script(
      {.physics = {.latency = 2ms, .socket_bytes = 8 << 20, .resident_bytes = all_bytes}});
  connect(script, 0, 1);
  EXPECT_TRUE(is_pushed_whole(script, 0, 1, 2'000'000));
}

TEST(Heads, AreNotCutShortByABlockThatPassesThem) {
  sweep(0us, 2ms, 100us, [](Duration delay) {
    Script script({.physics = gigabit});
    connect(script, 0, 1);
    script.swallow_tiles(0, 1, 100ms);
    const Transfer longer = script.transfer(0, 1, eager_bytes + 1, 1);
    script.run_for(delay);
    const Transfer shorter = script.transfer(0, 1, 50'000, 2);
    script.run_for(90ms);
    EXPECT_THAT((std::vector{longer, shorter}), Each(Arrived()));
  });
}

TEST(Heads, AreHeldOneAtATimeForAReceiverThatPostsLate) {
  Script script({});
  connect(script, 0, 1);
  std::vector<const Record*> sends;
  for (Tag tag = 0; tag < 8; ++tag) {
    sends.push_back(&script.send(0, 1, tile_bytes, tag));
    script.run_for(10ms);
  }
  EXPECT_EQ(early_bytes(script, 1) / tile_bytes, 1U);
  for (Tag tag = 0; tag < 8; ++tag) script.receive(1, 0, tile_bytes, tag);
  script.run_for(100ms);
  EXPECT_THAT(sends, Each(Pointee(Succeeded())));
  EXPECT_EQ(early_bytes(script, 1), 0U);
  EXPECT_TRUE(is_pushed_whole(script, 0, 1));
}

TEST(Heads, ThatFindTheBudgetFullArePulledLater) {
  for (const std::uint64_t budget_bytes : {0, 4000}) {
    Script script({.config = {.early_budget_bytes = budget_bytes}});
    connect(script, 0, 1);
    for (const std::uint64_t bytes : {tile_bytes, whole_bytes}) {
      const Record& send = script.send(0, 1, bytes);
      script.run_for(50ms);
      EXPECT_LE(early_bytes(script, 1), budget_bytes);
      const Transfer transfer{send, script.receive(1, 0, bytes)};
      script.run_for(50ms);
      EXPECT_THAT(transfer, Arrived());
    }
  }
}

TEST(Heads, MeetAReceiveThatIsPostedWhileTheyArrive) {
  at_each_stage([](Script& script, std::uint64_t bytes, Duration delay) {
    const Record& send = script.send(0, 1, bytes);
    script.run_for(delay);
    const Transfer transfer{send, script.receive(1, 0, bytes)};
    script.run_for(50ms);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(Heads, AreDroppedByACancelThatWins) {
  at_each_stage([](Script& script, std::uint64_t bytes, Duration delay) {
    const Record& send = script.send(0, 1, bytes);
    script.run_for(delay);
    script.process(0).cancel_something();
    script.run_for(50ms);
    EXPECT_THAT(send, FailedWith(ErrorCode::cancelled));
    EXPECT_EQ(early_bytes(script, 1), 0U);
    EXPECT_TRUE(is_pushed_whole(script, 0, 1));
  });
}

TEST(Heads, ThatAreCutShortAreCompletedByAPull) {
  for (const bool is_reset : {true, false}) {
    at_each_stage([&](Script& script, std::uint64_t bytes, Duration delay) {
      const Transfer transfer = script.transfer(0, 1, bytes);
      script.run_for(delay);
      is_reset ? script.reset_connections(1) : script.flip_a_bit(0, 1);
      script.run_for(2s);
      EXPECT_THAT(transfer, Arrived());
    });
  }
}

TEST(Heads, OfAReplacedProcessReachNoReceive) {
  at_each_stage([](Script& script, std::uint64_t bytes, Duration delay) {
    script.send(0, 1, bytes);
    script.run_for(delay);
    script.kill(0);
    script.replace(0);
    const Record& receive = script.receive(1, 0, bytes);
    script.run_for(50ms);
    EXPECT_THAT(receive, LostItsPeer());
    EXPECT_EQ(early_bytes(script, 1), 0U);
  });
}

TEST(Heads, SurviveBuffersThatAreNotReady) {
  for (const std::uint64_t budget_bytes : {0, 64 << 20}) {
    Script script(
        {.config = {.early_budget_bytes = budget_bytes}, .physics = {.mover_stall_odds = 4}});
    connect(script, 0, 1);
    for (int times = 0; times < 40; ++times) {
      const Transfer transfer = script.transfer(0, 1, times % 2 == 0 ? whole_bytes : tile_bytes);
      script.run_until_done(transfer.send);
      EXPECT_THAT(transfer, Arrived());
    }
    EXPECT_EQ(early_bytes(script, 1), 0U);
  }
}

}  // namespace
}  // namespace landfall::sim
