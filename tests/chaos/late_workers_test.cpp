#include "chaos/record/tags.hpp"
#include "tests/chaos/checker_fixture.hpp"

namespace landfall::chaos {
namespace {

TEST_F(Checker, LateWorkerAccountsOnlyForTheTimeBeforeItPosted) {
  Operation& receive = transfer(0, 1, 5, 40).receive;
  receive.posted_us = at(39);
  breaks("no_hang");
  late(2, 5, 40);
  breaks("no_hang");
  late(1, 5, 40);
  passes();
  EXPECT_EQ(verdict().unjudged_waits, 1);
  receive.posted_us = at(19);
  breaks("no_hang");
}

TEST_F(Checker, SendHangsAtASubscriptionWhoseWorkerHasCaughtUp) {
  const auto [send, receive] = transfer(0, 1, 5, 39);
  send.style = receive.style = subscribed;
  send.tag = receive.tag = subscribed_tag;
  receive.posted_us = at(41);
  late(1, 5, 20);
  passes();
  send.ready_us = receive.ready_us = at(41);
  breaks("no_hang");
}

TEST_F(Checker, KilledProcessIsTimedAsFarAsItsWorkerGot) {
  kill(1, 9);
  note(0, Happening::lost, 1, 9.5);
  Operation& send = post(0, Call::send, 1, 10, 10);
  send.expected = ErrorCode::peer_lost;
  send.completions = 0;
  late(0, 10.5, 15);
  kill(0, 15);
  passes();
  late(0, 11.5, 15);
  breaks("sticky_failure");
}

TEST_F(Checker, CollectivesErrorMayWaitForOneTurnOfItsWorker) {
  kill(1, 10);
  note(0, Happening::lost, 1, 17);
  post(0, Call::collective, 1, 10, 24, ErrorCode::peer_lost);
  breaks("error_deadline");
  late(0, 16, 25);
  passes();
  late(0, 25, 30);
  post(0, Call::collective, 1, 10, 26, ErrorCode::peer_lost);
  breaks("error_deadline");
}

TEST_F(Checker, PairStaysApartAfterItsWorkersHaveCaughtUp) {
  kill(1, 10);
  start(1, 12);
  apart(0, 1, 10.1, 50, 1);
  late(0, 10, 25);
  breaks("readmission");
  late(0, 25, 35);
  passes();
}

}  // namespace
}  // namespace landfall::chaos
