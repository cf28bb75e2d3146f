// A revocation reaches every rank, and the memory for revocations is bounded.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using testing::HasSubstr;

/// Revokes channels from 1 up.
void revoke(Script& script, Rank rank, ChannelId count) {
  for (ChannelId channel = 1; channel <= count; ++channel) script.process(rank).revoke(channel);
  script.run_for(1s);
}

/// It names only its own rank, so no loss can end it.
const Record& receive_on(Script& script, ChannelId channel, Rank rank) {
  return script.post(rank, {.kind = Record::Kind::receive, .peers = rank, .channel = channel});
}

std::string error_on(Script& script, ChannelId channel, Rank rank) {
  const Record& receive = receive_on(script, channel, rank);
  script.run_for(1ms);
  return receive.result.error.message;
}

TEST(Revocation, ReachesARankWhoseNeighboursDiedBehindAPartition) {
  Script script({.size = 6, .config = {.watched_each_way = 1}});
  const Record& receive = receive_on(script, 1, 4);
  script.power_off(3);
  script.power_off(5);
  script.cut_off({3, 4, 5}, 11s);
  revoke(script, 1, 1);
  script.run_for(10s + error_deadline);
  EXPECT_THAT(receive, FailedWith(ErrorCode::revoked));
}

TEST(Revocation, CrossesAHealedPartitionWhoseEdgesHaveLostEachOther) {
  sweep(9s, 13s, 1s, [](Duration partition) {
    Script script({.size = 9, .config = {.max_sockets = 24, .watched_each_way = 1}});
    std::vector<const Record*> receives;
    for (const Rank rank : ranks(0, 9)) receives.push_back(&receive_on(script, 1, rank));
    for (const auto& [inside, outside] : {std::pair<Rank, Rank>{3, 2}, {5, 6}}) {
      script.await(inside, outside);
      script.await(outside, inside);
    }
    script.cut_off({3, 4, 5}, partition);
    revoke(script, 4, 1);
    script.run_for(partition + error_deadline);
    EXPECT_THAT(receives, Each(Pointee(FailedWith(ErrorCode::revoked))));
  });
}

/// Has each of `some` and each other rank of the job wait for one another.
void await_across(Script& script, Rank size, const std::vector<Rank>& some) {
  for (const Rank inside : some) {
    for (const Rank outside : ranks(0, size)) {
      if (std::ranges::count(some, outside) > 0) continue;
      script.await(inside, outside);
      script.await(outside, inside);
    }
  }
}

TEST(Revocation, OfRanksThatTheOthersHaveLostStaysAmongThemUntilOneIsReadmitted) {
  for (const Rank size : {5, 80}) {
    for (const bool is_paused : {true, false}) {
      Script script({.size = size});
      await_across(script, size, {0, 1});
      const Record& inside = receive_on(script, 1, 1);
      const Record& outside = receive_on(script, 1, size - 1);
      script.run_for(1s);
      for (const Rank rank : {0, 1}) is_paused ? script.pause(rank, outage) : void();
      if (!is_paused) script.cut_off({0, 1}, outage);
      script.run_for(outage - 1s);
      revoke(script, 0, 1);
      script.run_for(error_deadline);
      EXPECT_THAT(inside, FailedWith(ErrorCode::revoked));
      EXPECT_THAT(outside, IsPending());

      script.readmit(1, 2);
      script.readmit(2, 1);
      script.run_for(2s);
      EXPECT_THAT(outside, FailedWith(ErrorCode::revoked));
    }
  }
}

/// Nothing that it sends between its two pauses gets out.
TEST(Revocation, OfARankThatWasLostOverTwoShortPausesStaysWithIt) {
  Script script({.size = 5});
  for (const Rank rank : ranks(1, 5)) script.await(rank, 0);
  const Record& outside = receive_on(script, 1, 4);
  script.pause(0, hiccup);
  script.run_for(hiccup - 1ms);
  script.cut_off({0}, hiccup);
  script.run_for(2ms);
  script.pause(0, hiccup);
  script.run_for(hiccup - 1ms);
  revoke(script, 0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(outside, IsPending());
}

TEST(Revocation, OfARankThatPausedAndWasNotLostReachesEveryRank) {
  for (const Rank size : {5, 80}) {
    for (const bool closes : {true, false}) {
      Script script({.size = size});
      std::vector<const Record*> receives;
      for (const Rank rank : ranks(1, size)) receives.push_back(&receive_on(script, 1, rank));
      script.pause(0, outage);
      script.run_for(outage);
      script.process(0).revoke(1);
      if (closes) script.close(0);
      script.run_for(4s);
      EXPECT_THAT(receives, Each(Pointee(FailedWith(ErrorCode::revoked))));
    }
  }
}

TEST(Revocation, OfALoneSurvivorReachesAReplacement) {
  Script script({.size = 5});
  await_across(script, 5, {0});
  script.run_for(1s);
  for (const Rank rank : ranks(1, 5)) script.kill(rank);
  script.run_for(error_deadline);
  revoke(script, 0, 1);
  script.replace(1);
  const Record& receive = receive_on(script, 1, 1);
  script.run_for(5s);
  EXPECT_THAT(receive, FailedWith(ErrorCode::revoked));
}

/// Ranks that joined together are in a session without any readmission, or any connection.
TEST(Revocation, OfAnUnadmittedReplacementReachesOneThatJoinedWithIt) {
  for (const bool closes : {false, true}) {
    for (const Rank from : {0, 1}) {
      Script script({.size = 6});
      for (const Rank rank : {0, 1}) script.kill(rank);
      for (const Rank rank : {0, 1}) script.restart(rank);
      script.run_for(5s);
      ASSERT_THAT(script.events(0, 1), IsEmpty());
      ASSERT_THAT(script.events(1, 0), IsEmpty());
      const Record& inside = receive_on(script, 1, 1 - from);
      const Record& outside = receive_on(script, 1, 5);
      script.process(from).revoke(1);
      if (closes) script.close(from);
      script.run_for(error_deadline);
      EXPECT_THAT(inside, FailedWith(ErrorCode::revoked));
      EXPECT_THAT(outside, IsPending());
    }
  }
}

TEST(Revocation, OfAReplacementReachesARankWhoseFirstFrameAfterReadmittingItIsLost) {
  Script script({.size = 4, .config = no_relays});
  script.kill(0);
  script.replace(0);
  revoke(script, 0, 1);
  script.swallow(2, 0, 1s, handshake_bytes);
  script.run_until_done(script.readmit(2, 0));
  const Record& receive = receive_on(script, 1, 2);
  script.run_for(error_deadline);
  EXPECT_THAT(receive, FailedWith(ErrorCode::revoked));
}

TEST(Revocation, AReplacementHearsOfOldOnesWithoutTheirReasons) {
  constexpr ChannelId count = 40'000;
  Script script({});
  revoke(script, 0, count);
  script.kill(1);
  script.replace(1);
  script.readmit(0, 1);
  script.run_for(1s);

  const ChannelId last_forgotten = count - protocol::Config{}.kept_reasons;
  for (const Rank rank : {0, 1}) {
    for (const ChannelId channel : {1U, count / 2, last_forgotten}) {
      EXPECT_THAT(error_on(script, channel, rank), HasSubstr("revoked, too long ago"));
    }
    EXPECT_THAT(error_on(script, last_forgotten + 1, rank),
                HasSubstr("rank 0 revoked the channel: why"));
    EXPECT_EQ(error_on(script, count + 1, rank), "");
  }
}

TEST(Revocation, TheLastThatFitsEndsEveryChannel) {
  Script script({.size = 3, .config = {.max_revoked_channels = 100}});
  const std::array pending{&script.send(1, 2), &script.await(2, 0)};
  revoke(script, 0, 99);
  EXPECT_THAT(pending, Each(Pointee(IsPending())));

  revoke(script, 1, 200);
  EXPECT_THAT(pending, Each(Pointee(FailedWith(ErrorCode::revoked))));
  for (const Rank rank : {0, 1, 2}) {
    EXPECT_THAT(error_on(script, 500, rank), HasSubstr("limit of 100 revoked channels"));
  }
}

}  // namespace
}  // namespace landfall::sim
