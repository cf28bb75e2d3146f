#include "chaos/record/tags.hpp"
#include "tests/chaos/checker_fixture.hpp"

namespace landfall::chaos {
namespace {

using Kind = Fault::Kind;

TEST_F(Checker, MessageSitsOutAFaultOfSingleConnections) {
  fault(Kind::firewall, 0, 10, 24, only(1));
  const auto [send, receive] = transfer(0, 1, 11, 20.9);
  passes();
  receive.ready_us = at(24);
  send.ready_us = at(24.01);
  breaks("no_stall");
  receive.posted_us = at(15);
  passes();
}

TEST_F(Checker, MessageStaysStuckAfterSuchAFault) {
  fault(Kind::sever, 1, 10, 11, only(0));
  transfer(0, 2, 9, 22);
  passes();
  transfer(0, 1, 9, 22);
  breaks("no_stall");
}

TEST_F(Checker, OnlyTilesAreProgressForATile) {
  fault(Kind::firewall, 0, 10, 24, only(1));
  const auto tile = transfer(0, 1, 11, 24);
  tile.send.size = tile.receive.size = 1 << 20;
  const auto other = transfer(0, 1, 16, 17);
  other.send.tag = other.receive.tag = 1;
  breaks("no_stall");
  other.send.size = other.receive.size = 1 << 20;
  passes();
}

TEST_F(Checker, TileStaysStuckAcrossTheEndOfAFault) {
  fault(Kind::firewall, 0, 10, 19, only(1));
  const auto tile = transfer(0, 1, 10, 27);
  tile.send.size = tile.receive.size = 1 << 20;
  breaks("no_stall");
  grow(1, 2, 20);
  breaks("no_stall");
  grow(1, 0, 20);
  passes();
}

TEST_F(Checker, MessageStaysStuckAcrossTheEndOfAPartition) {
  fault(Kind::cut, 0, 10, 19);
  const auto [send, receive] = transfer(0, 1, 10, 20.5);
  passes();
  send.ready_us = receive.ready_us = at(21.5);
  breaks("no_stall");
}

TEST_F(Checker, MessageForAServiceSitsOutAFault) {
  fault(Kind::sever, 0, 10, 24, only(1));
  const auto [send, receive] = transfer(0, 1, 11, 24);
  receive.posted_us = at(24);
  for (const auto& [tag, style] : {std::pair{plan_tag, subscribed},
                                   {subscribed_tag, subscribed},
                                   {first_offered_tag, offered},
                                   {any_source_tag, standing}}) {
    send.tag = receive.tag = tag;
    receive.style = style;
    breaks("no_stall");
  }
  late(1, 12, 20);
  breaks("no_stall");
  late(1, 20, 24);
  passes();
  EXPECT_EQ(verdict().unjudged_waits, 1);
}

TEST_F(Checker, ReadmissionThatBothHaveAskedForSitsOutAFault) {
  long_cut();
  post(0, Call::readmit, 1, 17, 30);
  Operation& answer = post(1, Call::readmit, 0, 25, 30);
  passes();
  answer.posted_us = at(18);
  breaks("no_stall");
}

TEST_F(Checker, SendWaitsForItsReceiveAcrossACutWithADetour) {
  fault(Kind::cut, 0, 10, 22, only(1));
  transfer(0, 1, 10, 21).receive.posted_us = at(20.9);
  passes();
  fault(Kind::mute, 2, 9, 23, only(1));
  breaks("error_deadline");
}

TEST_F(Checker, StoppedRankIsNoDetour) {
  fault(Kind::cut, 0, 10, 22, only(1));
  transfer(0, 1, 10, 21).receive.posted_us = at(20.9);
  fault(Kind::stop, 2, 9, 23);
  breaks("error_deadline");
}

TEST_F(Checker, TileWaitsWhileRecordsTakeADetour) {
  fault(Kind::mute, 0, 10, 22, only(1));
  const auto tile = transfer(0, 1, 11, 15.9);
  tile.send.size = tile.receive.size = 1 << 20;
  tile.send.tag = tile.receive.tag = 1;
  for (int time = 12; time < 20; ++time) transfer(0, 1, time, time + 0.1);
  passes();
  tile.send.ready_us = tile.receive.ready_us = at(16.1);
  breaks("takes_a_detour");
  fault(Kind::reset, 2, 13, 13);
  late(1, 10, 22);
  passes();
  tile.send.ready_us = tile.receive.ready_us = at(19.1);
  breaks("takes_a_detour");
}

TEST_F(Checker, CutWithAChainOfRelaysLosesAPeer) {
  const std::size_t fourth = start(3, 0);
  fault(Kind::cut, 0, 10, 22, only(1) | only(3));
  fault(Kind::reject, 1, 10, 22, only(2));
  apart(0, 1, 17, 23);
  breaks("healthy_pair");
  kill(fourth, 11);
  passes();
}

TEST_F(Checker, CutIsTimedOnlyWhileItWasSurelyInForce) {
  fault(Kind::cut, 1, 10, 24).ramp_us = 2 * second;
  apart(0, 1, 21, 25);
  Operation& receive = post(0, Call::receive, 1, 5, 21, ErrorCode::peer_lost);
  passes();
  fault(Kind::cut, 1, 10, 24).ramp_us = second / 2;
  breaks("error_deadline");
  receive.ready_us = at(20.4);
  passes();
}

}  // namespace
}  // namespace landfall::chaos
