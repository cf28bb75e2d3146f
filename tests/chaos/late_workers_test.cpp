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

/// Rank 1's worker is always 0.5 s behind, and a send to one of its services takes 35 s.
class BusyService : public Checker, public testing::WithParamInterface<Tag> {
 protected:
  BusyService() {
    for (int turn = 0; turn < 100; ++turn) late(1, turn * 0.5, (turn + 1) * 0.5);
  }

  void serve(Rank sender, double from, double to) {
    const auto [send, receive] = transfer(sender, 1, from, to);
    send.tag = receive.tag = GetParam();
    receive.posted_us = at(to);
    if (GetParam() != any_source_tag)
      receive.style = GetParam() >= first_offered_tag ? offered : subscribed;
  }
};

TEST_P(BusyService, AccountsForOnlyAFewTurns) {
  serve(0, 5, 40);
  breaks("no_hang");
}

TEST_P(BusyService, DoesNotAccountForASendThatARivalKeepsPassing) {
  for (int time = 6; time < 40; ++time) serve(2, 4, time);
  serve(0, 5, 40);
  breaks("no_hang");
}

TEST_P(BusyService, AccountsForTheMessagesAhead) {
  for (int time = 6; time < 40; ++time) serve(0, 4, time);
  serve(0, 5, 40);
  passes();
  EXPECT_GT(verdict().unjudged_waits, 0);
}

INSTANTIATE_TEST_SUITE_P(Checker, BusyService,
                         testing::Values(plan_tag, subscribed_tag, any_source_tag,
                                         first_offered_tag));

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
  EXPECT_EQ(verdict().unjudged_waits, 1);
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
