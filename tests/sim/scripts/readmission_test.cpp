// Restarts, and sessions that begin again after a loss.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using Event = PeerEvent::Kind;

/// Has ranks 0 and 1 lose each other, and returns once the path between them works again.
void lose_each_other(Script& script) {
  const std::array receives{&script.await(0, 1), &script.await(1, 0)};
  script.cut_both_ways(0, 1, 9s);
  script.send(0, 1);
  script.run_for(11s);
  EXPECT_THAT(receives, Each(Pointee(LostItsPeer())));
}

TEST(Readmission, AReplacementOutlastsAFailedFirstOne) {
  Script script({});
  script.kill(1);
  script.replace(1);
  script.run_for(1s);
  script.cut(0, 1, 9s);
  const Record& failed = script.readmit(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(failed, LostItsPeer());
  script.run_for(3s);

  const Record& receive = script.receive(1, 0);
  const Record& readmit = script.readmit(0, 1);
  script.run_for(1s);
  script.send(0, 1);
  script.run_for(1s);
  EXPECT_THAT(readmit, Succeeded());
  EXPECT_THAT(receive, Succeeded());
  EXPECT_THAT(script.events(1, 0), IsEmpty());
}

/// At some of these moments the replacement has accepted the call, and its answer is lost.
TEST(Readmission, OneThatIsCutOffMidwayIsNotTakenForDone) {
  sweep(0ms, 700ms, 50ms, [](Duration delay) {
    Script script({.physics = {.latency = 100ms}});
    script.kill(1);
    script.replace(1);
    script.process(0).drop_handler();
    script.run_for(1s);
    const Record& readmit = script.readmit(0, 1);
    script.run_for(delay);
    script.cut(1, 0, 12s);
    script.run_for(outage + 2s);
    if (readmit.succeeded()) return;
    const Record& receive = script.receive(1, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(receive, LostItsPeer());
  });
}

TEST(Readmission, AnOldPeerDoesNotWaitOutAFailedOne) {
  Script script({.size = 3});
  const Record& waiting = script.await(1, 0);
  script.pause(1, 20s);
  script.run_until_done(script.await(0, 1));
  const Record& readmit = script.readmit(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(readmit, LostItsPeer());
  script.run_for(6s + error_deadline);
  EXPECT_THAT(waiting, LostItsPeer());
}

TEST(Readmission, OneThatSucceedsAtTheLastMomentLasts) {
  int successes = 0;
  sweep(4800ms, 8s, 50ms, [&](Duration healing) {
    Script script({.physics = {.latency = 100ms}});
    lose_each_other(script);
    script.cut(0, 1, healing);
    const Record& readmit = script.readmit(1, 0);
    script.run_for(healing);
    script.readmit(0, 1);
    script.run_until_done(readmit);
    if (!readmit.succeeded()) return;
    ++successes;
    const Record& receive = script.await(1, 0);
    script.run_for(10s);
    EXPECT_THAT(receive, IsPending());
  });
  EXPECT_GT(successes, 0);
}

TEST(Readmission, OneThatWaitsOnADeadProcessGoesOnToItsReplacement) {
  sweep(3s, 8s, 250ms, [](Duration delay) {
    Script script({.size = 3, .physics = {.latency = 500us}});
    script.power_off(1);
    script.run_until_done(script.await(0, 1));
    const Record& readmit = script.readmit(0, 1);
    script.run_for(delay);
    script.replace(1);
    const bool was_waiting = !readmit.done;
    script.run_for(10s);
    EXPECT_TRUE(was_waiting || delay > hiccup) << readmit;
    EXPECT_EQ(readmit.succeeded(), was_waiting) << readmit;
  });
}

TEST(Readmission, OneThatHearsOfItsReplacementLateOutlastsItsHiccup) {
  Script script({.size = 3, .physics = {.latency = 50ms}});
  script.power_off(1);
  script.run_until_done(script.await(0, 1));
  const Record& readmit = script.readmit(0, 1);
  script.run_for(4s);
  script.replace(1);
  script.cut_both_ways(0, 1, 1s);  // So only rank 2 can bring the news.
  script.run_until([&] { return script.process(2).life().view_of(1).generation == 1; });
  script.pause(1, 3500ms);
  script.run_until_done(readmit);
  EXPECT_THAT(readmit, Succeeded());
}

TEST(Readmission, OneFailsInTimeWhileTheReplacementWaitsForASilentRankAndTheNextSucceeds) {
  Script script({.size = 3});
  script.power_off(1);
  script.run_until_done(script.await(0, 1));
  script.pause(2, 20s);
  const Record& early = script.readmit(0, 1);
  script.restart(1);
  script.run_for(error_deadline);
  EXPECT_THAT(early, LostItsPeer());
  script.run_until([&] { return script.process(1).life().generation == 1; });
  const Record& late = script.readmit(0, 1);
  script.run_for(1s);
  EXPECT_TRUE(late.succeeded()) << late;
}

TEST(Readmission, ATileThatStalledWithADeadProcessDoesNotCountAgainstTheNext) {
  sweep(4s, 8s, 200ms, [](Duration delay) {
    Script script(
        {.physics = {.bytes_per_second = 1'000'000, .socket_bytes = 4096}, .readmits_in_four = 4});
    const Transfer stalled = script.transfer(1, 0, tile_bytes);
    script.run_for(50ms);
    script.power_off(1);
    script.run_for(delay);
    script.replace(1);
    script.run_until([&] {
      const View view = script.process(0).life().view_of(1);
      return view.generation == 1 && view.is_live();
    });
    const Transfer fresh = script.transfer(1, 0, tile_bytes);
    script.run_for(10s);
    EXPECT_THAT(stalled.receive, LostItsPeer());
    EXPECT_THAT(fresh, Arrived());
    EXPECT_EQ(script.events(0, 1).back(), Event::readmitted);
  });
}

TEST(Readmission, AReplacedProcessGetsNone) {
  Script script({.size = 3, .config = no_relays});
  lose_each_other(script);
  Application& old = script.process(1);
  script.pause(1, 2s);
  script.replace(1);
  script.run_for(3s);
  const Record& of_old = script.post(old, {.kind = Record::Kind::readmit, .peers = 0});
  const Record& of_survivor = script.readmit(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(of_old, FailedWith(ErrorCode::replaced));
  EXPECT_THAT(of_survivor, Succeeded());
  EXPECT_EQ(script.process(0).life().view_of(1).generation, 1);
}

TEST(Readmission, ARankThatMissedARestartHearsOfItFromOtherReplacements) {
  Script script({.size = 4, .config = {.watched_each_way = 1}, .readmits_in_four = 4});
  script.cut_off({0}, 20s, Ways::inward);
  for (const Rank rank : {2, 3, 1}) script.replace(rank);
  script.run_for(30s);
  for (const Rank rank : {1, 2, 3}) {
    EXPECT_EQ(script.process(0).life().view_of(rank).generation, 1) << "rank " << rank;
  }
}

TEST(Readmission, ASurvivorWithoutAHandlerFailsTheReplacementsSend) {
  Script script({.size = 3});
  script.process(0).drop_handler();
  script.kill(1);
  script.replace(1);
  const Record& send = script.send(1, 0);
  script.run_for(error_deadline);
  EXPECT_THAT(send, LostItsPeer());
  EXPECT_THAT(send.result.error.message, testing::HasSubstr("readmit"));
}

TEST(Readmission, ASurvivorWithAHandlerMayTakeItsTime) {
  Script script({.size = 3});
  script.kill(1);
  script.replace(1);
  const Record& send = script.send(1, 0);
  script.run_for(40s);
  EXPECT_THAT(send, IsPending());
  script.run_until_done(script.readmit(0, 1));
  script.receive(0, 1);
  script.run_for(1s);
  EXPECT_THAT(send, Succeeded());
}

}  // namespace
}  // namespace landfall::sim
