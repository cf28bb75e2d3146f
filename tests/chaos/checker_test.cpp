#include "tests/chaos/checker_fixture.hpp"

namespace landfall::chaos {
namespace {

using Kind = Fault::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Checker, CallbackRunsTwiceOrNever) {
  Operation& wait = post(0, Call::on_room, 0, 99, 99.5);
  passes();
  wait.completions = 2;
  breaks("one_completion");
  wait.completions = 0;
  breaks("one_completion");
}

TEST_F(Checker, RefusedCopyCompletes) {
  Operation& copy = post(0, Call::refused, 1, 1, 2);
  breaks("one_completion");
  copy.completions = 0;
  passes();
}

TEST_F(Checker, CompletionComesAfterCloseReturned) {
  Operation& receive = post(0, Call::receive, 1, 99, 100.001, ErrorCode::closed);
  passes();
  receive.ready_us = at(101);
  breaks("one_completion");
}

TEST_F(Checker, FlawsThatTheProcessSawAreReported) {
  Operation& receive = transfer(0, 1, 1, 2).receive;
  passes();
  for (const auto& [flaw, rule] : {std::pair{wrong_bytes, "right_bytes"},
                                   {wrong_size, "right_bytes"},
                                   {wrong_tag, "right_bytes"},
                                   {wrote_outside, "buffer_untouched"},
                                   {touched_afterwards, "buffer_untouched"},
                                   {vague_error, "clear_error"}}) {
    receive.flaws = flaw;
    breaks(rule);
  }
}

TEST_F(Checker, ErrorThatNothingExplains) {
  Operation& send = post(0, Call::send, 1, 1, 2);
  for (const ErrorCode code : {ErrorCode::peer_lost, ErrorCode::peer_left, ErrorCode::replaced,
                               ErrorCode::too_large, ErrorCode::cancelled, ErrorCode::closed}) {
    fail(send, code, 2);
    breaks("explained_outcome");
  }
  send.tolerated = send.code = ErrorCode::cancelled;
  passes();
}

TEST_F(Checker, OversizedMessageSucceeds) {
  transfer(0, 1, 1, 2).receive.expected = ErrorCode::too_large;
  breaks("explained_outcome");
}

TEST_F(Checker, OperationFailsAfterReadmission) {
  long_cut();
  post(0, Call::send, 1, 17, 17, ErrorCode::peer_lost);
  passes();
  post(0, Call::send, 1, 24, 24, ErrorCode::peer_lost);
  breaks("explained_outcome");
}

TEST_F(Checker, SendSucceedsWithoutItsReceive) {
  post(0, Call::send, 1, 1, 2);
  breaks("no_false_success");
}

TEST_F(Checker, SendSucceedsBeforeItsReceiveByMoreThanTheClocksDiffer) {
  transfer(0, 1, 1, 2).send.ready_us = at(1.95);
  breaks("no_false_success");
  EXPECT_THAT(broken_rules({.clock_error_us = 100 * millisecond}), IsEmpty());
}

TEST_F(Checker, ReplacementIsReadmittedBeforeItsOwnClockSaysThatItStarted) {
  const Leeway leeway{.clock_error_us = 100 * millisecond};
  kill(1, 10);
  start(1, 12.05);
  apart(0, 1, 11, 12, 1);
  Operation& receive = post(0, Call::receive, 1, 12.01, 100.001, ErrorCode::closed);
  receive.style = standing;
  breaks("error_deadline");
  EXPECT_THAT(broken_rules(leeway), IsEmpty());
  receive.posted_us = at(11.99);
  EXPECT_THAT(broken_rules(leeway), ElementsAre("error_deadline"));
}

TEST_F(Checker, KilledReceiverExcusesOnlyWhatCouldBeInItsQueue) {
  transfer(0, 1, 1, 2).receive.completions = 0;
  kill(1, 3);
  passes();
  transfer(2, 1, 2.5, 2.6);
  breaks("no_false_success");
}

TEST_F(Checker, MessageArrivesTwice) {
  const MessageId message = transfer(0, 1, 1, 2).send.message;
  post(1, Call::receive, 0, 1, 3).message = message;
  breaks("at_most_once");
}

TEST_F(Checker, MessageThatNobodySent) {
  post(1, Call::receive, 0, 1, 3);
  breaks("right_message");
}

TEST_F(Checker, MessageSlipsIntoAnotherChannel) {
  transfer(0, 1, 1, 2).receive.channel = 1;
  breaks("right_message");
}

TEST_F(Checker, NotDeliveredButDelivered) {
  long_cut();
  Operation& send = transfer(0, 1, 9, 10).send;
  fail(send, ErrorCode::peer_lost, 16);
  passes();
  send.delivery = Delivery::not_delivered;
  breaks("not_delivered");
}

TEST_F(Checker, MessageOutlivesItsSession) {
  long_cut();
  const auto [send, receive] = transfer(0, 1, 9, 24);
  fail(send, ErrorCode::peer_lost, 16);
  receive.posted_us = at(24);
  breaks("fresh_session");
}

TEST_F(Checker, SendsCompleteOutOfOrder) {
  Operation& first = transfer(0, 1, 1, 2).send;
  transfer(0, 1, 1.5, 3);
  passes();
  first.ready_us = at(4);
  breaks("send_order");
}

TEST_F(Checker, ReceivesCompleteOutOfOrder) {
  transfer(0, 1, 1, 2);
  transfer(0, 1, 1.5, 3).receive.ready_us = at(1.8);
  breaks("receive_order");
}

TEST_F(Checker, OldProcessIsHeardAfterItsReplacementJoined) {
  fault(Kind::stop, 1, 10, 12);
  start(1, 11);
  note(1, Happening::replaced, 1, 13);
  close(1, 14);
  transfer(1, 0, 9, 10.5);
  passes();
  transfer(1, 0, 12, 12.5);
  breaks("old_incarnation");
}

TEST_F(Checker, OldProcessConfirmsAfterItsReplacementJoined) {
  fault(Kind::stop, 1, 10, 12);
  start(1, 11);
  note(1, Happening::replaced, 1, 13);
  close(1, 14);
  const auto [send, receive] = transfer(0, 1, 9, 9.9);
  send.ready_us = at(12.6);
  passes();
  receive.ready_us = at(12.5);
  breaks("old_incarnation");
}

TEST_F(Checker, DeadProcessIsHeardByARankThatWasPaused) {
  fault(Kind::stop, 0, 9, 14);
  kill(1, 10);
  start(1, 11);
  const auto [send, receive] = transfer(1, 0, 8, 8.5);
  send.completions = 0;
  passes();
  receive.ready_us = at(14.01);
  breaks("old_incarnation");
}

TEST_F(Checker, DeadProcessIsHeardByARankThatIsCutOff) {
  fault(Kind::cut, 0, 9, 14);
  kill(1, 10);
  start(1, 11);
  const auto [send, receive] = transfer(1, 0, 8, 11);
  send.completions = 0;
  passes();
  receive.ready_us = at(12);
  breaks("old_incarnation");
}

TEST_F(Checker, OldProcessIsHeardByARankThatReachesItAndNobodyWhoKnowsBetter) {
  fault(Kind::stop, 1, 10, 12);
  start(1, 11);
  note(2, Happening::ready, 1, 11.05, 1);
  fault(Kind::stop, 1, 11.2, 14);
  note(1, Happening::replaced, 1, 13);
  close(1, 14);
  transfer(1, 0, 12, 12.5);
  breaks("old_incarnation");
  fault(Kind::cut, 0, 9, 13, only(2));
  breaks("old_incarnation");
}

TEST_F(Checker, OnlyOneEndOfASessionLearnsOfItsLoss) {
  fault(Kind::cut, 0, 10, 18);
  apart(0, 1, 17.5, 30);
  apart(1, 0, 27, 30);
  Operation& receive = post(1, Call::receive, 0, 15, 27, ErrorCode::peer_lost);
  post(1, Call::readmit, 0, 19, 30);
  passes();
  receive.ready_us = at(28);
  breaks("error_deadline");
}

TEST_F(Checker, OldProcessIsNeverTold) {
  fault(Kind::stop, 1, 10, 12);
  start(1, 11);
  breaks("told_when_replaced");
}

TEST_F(Checker, ProcessIsToldOfAReplacementThatNeverWas) {
  note(1, Happening::replaced, 1, 13);
  breaks("told_when_replaced");
}

TEST_F(Checker, ErrorComesLateAfterAKill) {
  kill(1, 10);
  note(0, Happening::lost, 1, 17);
  Operation& receive = post(0, Call::receive, 1, 5, 17, ErrorCode::peer_lost);
  passes();
  EXPECT_EQ(verdict().slowest_error_us, 7 * second);
  receive.ready_us = at(20.1);
  breaks("error_deadline");
  fault(Kind::stop, 0, 11, 13);
  passes();
}

TEST_F(Checker, OperationSitsOutALongOneWayCut) {
  fault(Kind::mute, 1, 10, 22);
  transfer(0, 1, 11, 22.5);
  breaks("error_deadline");
}

TEST_F(Checker, ReceiveFromASetWaitsOutACutOnlyIfOthersHearThatSourceOrItHasLeft) {
  fault(Kind::cut, 1, 10, 22, only(0));
  Operation& receive = transfer(2, 0, 29, 30).receive;
  receive.posted_us = at(1);
  receive.peers |= only(1);
  receive.style = standing;
  passes();
  fault(Kind::cut, 1, 10, 22);
  breaks("error_deadline");
  close(1, 5);
  note(0, Happening::left, 1, 5.1);
  passes();
}

TEST_F(Checker, ReceiveFromASetSurvivesTheLossOfASourceOnlyIfItMayHaveMatched) {
  long_cut();
  const auto [send, receive] = transfer(2, 0, 15, 18);
  receive.peers |= only(1);
  receive.style = standing;
  passes();
  send.posted_us = at(17);
  breaks("sticky_failure");
}

TEST_F(Checker, FailedReceiveFromASetOutlastsASourceOnlyIfItMatchedAnothersMessage) {
  long_cut();
  fault(Kind::cut, 1, 10, 22);
  fault(Kind::cut, 2, 15, 30, only(0));
  apart(0, 2, 21.5, 31);
  apart(2, 0, 21.5, 31);
  Operation& send = post(2, Call::send, 0, 14.9, 21.5, ErrorCode::peer_lost);
  Operation& receive = post(0, Call::receive, 2, 5, 21.5, ErrorCode::peer_lost);
  receive.peers |= only(1);
  receive.style = standing;
  receive.message = 0;
  send.size = 40'000;
  breaks("error_deadline");
  receive.size = 39'999;
  breaks("error_deadline");
  receive.size = send.size;
  passes();
  send.posted_us = at(21);
  breaks("error_deadline");
}

TEST_F(Checker, OperationForALostPeerLingers) {
  long_cut();
  Operation& send = post(0, Call::send, 1, 16.5, 16.6, ErrorCode::peer_lost);
  send.expected = ErrorCode::peer_lost;
  passes();
  send.ready_us = at(19);
  breaks("sticky_failure");
}

TEST_F(Checker, OperationHangsUntilClose) {
  Operation& receive = post(0, Call::receive, 1, 5, 100, ErrorCode::closed);
  breaks("no_hang");
  receive.style = standing;
  passes();
}

TEST_F(Checker, SendWaitsForASubscriptionThatAStoppedRivalMayFill) {
  Operation& send = transfer(0, 1, 5, 30).send;
  send.style = subscribed;
  const std::uint64_t without_rival = verdict().violations();
  close(2, 16);
  EXPECT_EQ(verdict().violations(), without_rival) << "a rival that leaves holds no room";
  fault(Kind::stop, 2, 6, 14);
  EXPECT_EQ(verdict().violations(), without_rival - 1);
}

TEST_F(Checker, OnlyATileOnASlowLinkMayTakeLong) {
  const Leeway slow{.slowest_bytes_per_second = 5'000'000};
  const auto [send, receive] = transfer(0, 1, 5, 50);
  EXPECT_THAT(broken_rules(slow), ElementsAre("no_hang"));
  send.size = receive.size = 200'000'000;
  EXPECT_THAT(broken_rules(slow), IsEmpty());
  breaks("no_hang");
}

TEST_F(Checker, CloseHangs) {
  close(0, 100, 11);
  breaks("no_hang");
}

TEST_F(Checker, AReadmissionThatTimesOutAtThePeerExcusesNoLoss) {
  fault(Kind::cut, 0, 10, 22);
  apart(0, 1, 16, 22.1);
  apart(1, 0, 16, 23);
  post(0, Call::readmit, 1, 16.5, 22.1);
  post(1, Call::readmit, 0, 16.1, 22.2, ErrorCode::peer_lost);
  passes();
  apart(0, 1, 22.8, 23);
  breaks("healthy_pair");
}

TEST_F(Checker, OperationSitsOutALongCutWithResets) {
  fault(Kind::reject, 1, 10, 22);
  transfer(0, 1, 11, 22.5);
  breaks("error_deadline");
}

TEST_F(Checker, ShortFaultOfSingleConnectionsLosesAPeer) {
  fault(Kind::sever, 0, 10, 14.9, only(1));
  apart(0, 1, 16, 17);
  breaks("healthy_pair");
}

TEST_F(Checker, ALongerTimeoutAllowsLaterErrorsAndFewerLosses) {
  set_timeout(30'000);
  fault(Kind::cut, 0, 10, 22);
  transfer(0, 1, 11, 22.5);
  passes();
  apart(0, 1, 23, 24);
  breaks("healthy_pair");
}

TEST_F(Checker, CutUnderFiveSecondsLosesAPeer) {
  fault(Kind::cut, 0, 10, 14.9, only(1));
  apart(0, 1, 16, 17);
  breaks("healthy_pair");
}

TEST_F(Checker, DeadLinkWithADetourLosesAPeer) {
  fault(Kind::dead_link, 0, 10, 22, only(1));
  apart(0, 1, 16, 23);
  apart(1, 0, 16, 23);
  breaks("healthy_pair");
}

TEST_F(Checker, PauseUnderFiveSecondsLosesAPeer) {
  fault(Kind::stop, 1, 10, 14.9);
  apart(0, 1, 15, 16);
  breaks("healthy_pair");
}

TEST_F(Checker, ALossIsUnjudgedOnlyIfOneEndHasJustWaitedFourSecondsForACore) {
  apart(0, 1, 26, 27);
  starve(2, 20, 26);
  starve(1, 5, 15);
  starve(1, 22.1, 26);
  starve(1, 26.5, 35);
  breaks("healthy_pair");
  starve(1, 20, 22);
  passes();
  EXPECT_EQ(verdict().unjudged_waits, 1);
}

TEST_F(Checker, HiccupsThatAddUpMayLoseAPeer) {
  fault(Kind::stop, 1, 10, 14);
  fault(Kind::cut, 0, 14, 16, only(1));
  apart(0, 1, 16, 17);
  passes();
}

TEST_F(Checker, OneBadLinkEvictsARankElsewhere) {
  long_cut(0);
  apart(2, 1, 16, 23);
  breaks("healthy_pair");
}

TEST_F(Checker, AMinorityLosesAPeerForAnotherReason) {
  start(3, 0);
  for (const Rank rank : {2, 3}) fault(Kind::stop, rank, 10, 22);
  apart(0, 1, 18, 23, 0, "rank 0 hears no majority of the job");
  passes();
  apart(1, 0, 17, 23, 0, "no answer for 7.7 s");
  breaks("healthy_pair");
}

TEST_F(Checker, AMajorityTakesItselfForAMinority) {
  start(3, 0);
  fault(Kind::stop, 3, 10, 22);
  apart(0, 1, 18, 23, 0, "rank 0 hears no majority of the job");
  breaks("healthy_pair");
}

TEST_F(Checker, ResetOrCorruptionLosesAPeer) {
  fault(Kind::reset, 0, 10, 10.1);
  fault(Kind::corrupt, 1, 10, 12);
  apart(0, 1, 12, 13);
  breaks("healthy_pair");
}

TEST_F(Checker, FreshSessionIsLostAgain) {
  long_cut();
  apart(0, 1, 27, 28);
  breaks("healthy_pair");
}

TEST_F(Checker, StoppedRankLearnsOfASessionThatTheReplacementHasGivenUp) {
  kill(1, 10);
  const std::size_t replacement = start(1, 10.5);
  apart(2, 1, 10.1, 11, 1);
  apart(0, 1, 10.1, 22.1, 1);
  fault(Kind::stop, 0, 11, 22);
  note(0, Happening::lost, 1, 22.2, 1);
  note(0, Happening::readmitted, 1, 23, 1);
  breaks("healthy_pair");
  apart(replacement, 0, 19, 23);
  passes();
  note(0, Happening::lost, 1, 24, 1);
  note(0, Happening::readmitted, 1, 25, 1);
  breaks("healthy_pair");
}

TEST_F(Checker, CleanCloseIsTakenForALoss) {
  close(1, 95);
  note(0, Happening::left, 1, 95.1);
  passes();
  note(2, Happening::lost, 1, 95.1);
  breaks("healthy_pair");
}

TEST_F(Checker, PeerIsSaidToHaveLeft) {
  note(0, Happening::left, 1, 95);
  breaks("healthy_pair");
}

TEST_F(Checker, ReplacementIsNeverReadmitted) {
  kill(1, 10);
  start(1, 12);
  apart(0, 1, 10.1, 13, 1);
  passes();
  note(2, Happening::lost, 1, 10.1);
  breaks("readmission");
}

TEST_F(Checker, ProcessCrashes) {
  crash(1, 10);
  breaks("no_crash");
}

TEST_F(Checker, EarlyArrivalsPassTheBudget) {
  sample(0, {.at_us = at(1), .early_peak_bytes = 101, .early_budget_bytes = 100});
  breaks("memory_budget");
}

TEST_F(Checker, ProcessOutgrowsItsBudgetsWhateverTheNodeSays) {
  sample(0, {.at_us = at(1), .memory_bytes = 70 << 20, .allowed_bytes = 64 << 20});
  passes();
  sample(0, {.at_us = at(2), .memory_bytes = 100 << 20, .allowed_bytes = 64 << 20});
  breaks("memory_budget");
}

TEST_F(Checker, CollectiveEndsEarlyOrFailsForNoReason) {
  Operation& first = post(0, Call::collective, 1, 1, 3);
  Operation& other = post(1, Call::collective, 0, 2, 3);
  other.message = first.message;
  first.peers = other.peers = only(0) | only(1);
  first.tolerated = ErrorCode::revoked;
  passes();
  first.ready_us = at(1.5);
  breaks("no_false_success");
  fail(first, ErrorCode::revoked, 3);
  breaks("explained_outcome");
}

TEST_F(Checker, ContributionHearsOfALostContributorOnlyFromItsOwner) {
  kill(2, 10);
  Operation& part = post(0, Call::contribute, 1, 10, 21, ErrorCode::peer_lost);
  part.peers = everyone(3);
  part.tag = 1;
  breaks("error_deadline");
  kill(1, 13);
  passes();
  part.ready_us = at(23.1);
  breaks("error_deadline");
}

TEST_F(Checker, GetHasAnotherBlockOrOneThatWasWithdrawn) {
  const Operation& old_block = post(1, Call::publish, 1, 1, 5.1);
  const Operation& new_block = post(1, Call::publish, 1, 5, 9);
  Operation& get = post(0, Call::get, 1, 4, 6);
  get.tag = tag_for_get(1, 0);
  breaks("right_message");
  get.message = old_block.message;
  passes();
  get.posted_us = at(5.5);
  breaks("fresh_block");
  get.message = new_block.message;
  passes();
  get.tag = tag_for_get(1, 1);
  breaks("right_message");
}

TEST_F(Checker, GetHasTheBlockOfAReplacedOwner) {
  const MessageId block = post(1, Call::publish, 1, 1, 2).message;
  kill(1, 5);
  start(1, 6);
  Operation& get = post(0, Call::get, 1, 4, 5.9);
  get.tag = tag_for_get(1, 0);
  get.message = block;
  passes();
  get.ready_us = at(6.5);
  breaks("old_incarnation");
}

}  // namespace
}  // namespace landfall::chaos
