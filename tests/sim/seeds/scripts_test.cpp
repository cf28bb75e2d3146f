// Schedules that are too particular for a seed to come upon.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/sim/scenario/cluster.hpp"

namespace landfall::sim {
namespace {

using Kind = Record::Kind;
using testing::HasSubstr;

class Script : public testing::Test {
 protected:
  void TearDown() override {
    for (Application& application : cluster_->applications()) {
      application.crash(Station::State::gone);
    }
    world_.run_for(10s);
  }

  /// Its applications readmit nobody by themselves.
  void start(Rank size) {
    config_.log_sink = [](LogLevel, std::string_view) {};
    cluster_.emplace(world_, size, config_, Habits{.readmits_in_four = 0});
    world_.run_for(1s);
  }

  const Record& post(Rank rank, Record plan) {
    cluster_->latest(rank).post(std::move(plan));
    return cluster_->stage().history.records.back();
  }

  void cut(Rank from, Rank to, Duration duration) {
    cluster_->spoil(Fault::Kind::cut, from, to, duration);
  }

  /// The rank's threads get a core for a moment in each `period`.
  void starve(Rank rank, Duration period, Duration duration) {
    Process& process = cluster_->latest(rank).process();
    for (Duration begin{}; begin < duration; begin += period) {
      world_.after(begin, [&process] { process.set_paused(true); });
      world_.after(begin + period - 40us, [&process] { process.set_paused(false); });
    }
  }

  void expect_loss_within(Duration limit, const Record& record) {
    world_.run_for(limit);
    EXPECT_EQ(record.code(), ErrorCode::peer_lost) << record.describe();
  }

  /// Revokes channels from 1 up.
  void revoke(Rank rank, ChannelId count) {
    for (ChannelId channel = 1; channel <= count; ++channel) cluster_->latest(rank).revoke(channel);
    world_.run_for(1s);
  }

  std::string error_of_a_receive_on(ChannelId channel, Rank rank) {
    const Record& receive = post(rank, {.kind = Kind::receive, .peers = 0, .channel = channel});
    world_.run_for(1ms);
    return receive.result.error.message;
  }

  World world_{1, nullptr};
  protocol::Config config_;
  std::optional<Cluster> cluster_;
};

TEST_F(Script, AReplacementOutlastsAFailedFirstReadmission) {
  start(2);
  cluster_->latest(1).crash(Station::State::gone);
  cluster_->restart(1);
  world_.run_for(1s);
  cut(0, 1, 7s);
  expect_loss_within(7s, post(0, {.kind = Kind::readmit, .peers = 1}));
  world_.run_for(2s);

  const Record& receive = post(1, {.kind = Kind::receive, .peers = 0});
  const Record& readmit = post(0, {.kind = Kind::readmit, .peers = 1});
  world_.run_for(1s);
  const Record& send = post(0, {.kind = Kind::send, .peers = 1});
  world_.run_for(1s);
  EXPECT_TRUE(readmit.succeeded() && receive.succeeded() && send.succeeded());
  EXPECT_TRUE(cluster_->latest(1).life().notices.empty());
}

TEST_F(Script, AReadmissionAtTheLastMomentStartsAFreshClock) {
  world_.physics.latency = 100ms;
  start(2);
  // Each round heals a little later, so that one begins its session just before the deadline.
  for (Duration healing = 4800ms; healing < 6s; healing += 50ms) {
    SCOPED_TRACE(seconds(healing));
    for (const Rank rank : {0, 1}) {
      cluster_->latest(rank).process().post([rank](protocol::Engine& engine) {
        engine.sessions().lose(engine.peer(1 - rank), "the test says so");
      });
    }
    cut(0, 1, healing);
    world_.run_for(1ms);
    const Record& readmit = post(1, {.kind = Kind::readmit, .peers = 0});
    world_.run_for(healing);
    post(0, {.kind = Kind::readmit, .peers = 1});
    const auto& notices = cluster_->latest(1).life().notices;
    while (!readmit.done) world_.run_for(100us);
    post(1, {.kind = Kind::receive, .peers = 0});
    world_.run_for(10s);
    EXPECT_TRUE(!readmit.succeeded() || notices.back().event.kind == PeerEvent::Kind::readmitted);
  }
}

TEST_F(Script, APeerThatWakesBehindACutGainsLittleTime) {
  start(2);
  post(1, {.kind = Kind::receive, .peers = 0});
  cluster_->pause(cluster_->latest(1), 5800ms);
  post(0, {.kind = Kind::send, .peers = 1});
  const Record& receive = post(0, {.kind = Kind::receive, .peers = 1});
  world_.run_for(10ms);
  cut(0, 1, 12s);
  expect_loss_within(7200ms, receive);
}

/// Rank 0 waits for all others, and has more to send to them than it has sockets for.
class ShortOfSockets : public Script, public testing::WithParamInterface<int> {
 protected:
  static constexpr Rank size = 120;

  void start_rush(std::uint32_t sockets) {
    config_.max_sockets = sockets;
    world_.physics.socket_bytes = 4096;
    world_.physics.latency = 1ms;
    start(size);
    for (Rank peer = 1; peer < size; ++peer) {
      receives_.push_back(&post(0, {.kind = Kind::receive, .peers = peer}));
      for (int i = 0; i < 40; ++i) post(0, {.kind = Kind::send, .peers = peer, .bytes = 8000});
    }
    world_.run_for(GetParam() * 1ms);
  }

  void cut_off(Duration duration) {
    for (Rank peer = 1; peer < size; ++peer) {
      cut(0, peer, duration);
      cut(peer, 0, duration);
    }
  }

  std::vector<const Record*> receives_;
};

TEST_P(ShortOfSockets, ARankThatIsCutOffLosesAllInTime) {
  start_rush(24);
  cut_off(30s);
  world_.run_for(9s);
  for (const Record* receive : receives_) expect_loss_within(0s, *receive);
}

TEST_P(ShortOfSockets, AShortCutLosesNobody) {
  start_rush(24);
  cut_off(4800ms);
  world_.run_for(15s);
  EXPECT_THAT(cluster_->latest(0).life().notices, testing::IsEmpty());
}

TEST_P(ShortOfSockets, AsManyStoppedPeersAsSocketsAreLostInTime) {
  start_rush(size / 2);
  for (Rank peer = 1; peer < size; peer += 2) cluster_->pause(cluster_->latest(peer), 30s);
  world_.run_for(10s);
  for (const Record* receive : receives_) {
    const bool is_stopped = receive->peer() % 2 == 1;
    EXPECT_EQ(receive->code() == ErrorCode::peer_lost, is_stopped) << receive->describe();
  }
}

INSTANTIATE_TEST_SUITE_P(MillisecondsIntoTheRush, ShortOfSockets, testing::Values(5, 50, 200));

TEST_F(Script, AStarvedRankLosesOnlyTheDeadAndInTime) {
  start(3);
  const Record& from_healthy = post(0, {.kind = Kind::receive, .peers = 1});
  const Record& from_dead = post(0, {.kind = Kind::receive, .peers = 2});
  starve(0, 800ms, 30s);
  starve(1, 700ms, 30s);
  world_.run_for(10s);
  cluster_->latest(2).crash(Station::State::dark);
  expect_loss_within(9s, from_dead);
  world_.run_for(15s);
  EXPECT_FALSE(from_healthy.done);
}

TEST_F(Script, ACutBetweenTwoQuietStrangersIsFound) {
  constexpr Rank size = 40;
  start(size);
  const Record& across = post(0, {.kind = Kind::receive, .peers = size / 2});
  const Record& beside = post(1, {.kind = Kind::receive, .peers = size / 2});
  world_.run_for(10s);
  cut(size / 2, 0, 15s);
  expect_loss_within(size * 100ms + 6500ms, across);
  world_.run_for(5s);
  EXPECT_FALSE(beside.done);
}

TEST_F(Script, SpotChecksKeepNoConnections) {
  start(40);
  for (Rank rank = 0; rank < 40; ++rank) post(rank, {.kind = Kind::receive});
  world_.run_for(1s);
  const Station& station = cluster_->latest(0).process().station();
  for (int i = 0; i < 200; ++i) {
    world_.run_for(100ms);
    ASSERT_LE(station.open_sockets, 2 * config_.watched_each_way + 4);
  }
}

TEST_F(Script, AReplacementHearsOfOldRevocationsWithoutTheirReasons) {
  constexpr ChannelId count = 40'000;
  start(2);
  revoke(0, count);
  cluster_->latest(1).crash(Station::State::gone);
  cluster_->restart(1);
  world_.run_for(1s);
  post(0, {.kind = Kind::readmit, .peers = 1});
  world_.run_for(1s);

  const ChannelId last_forgotten = count - config_.kept_reasons;
  for (const Rank rank : {0, 1}) {
    for (const ChannelId channel : {1U, count / 2, last_forgotten}) {
      EXPECT_THAT(error_of_a_receive_on(channel, rank), HasSubstr("revoked, too long ago"));
    }
    EXPECT_THAT(error_of_a_receive_on(last_forgotten + 1, rank),
                HasSubstr("rank 0 revoked the channel: why"));
    EXPECT_EQ(error_of_a_receive_on(count + 1, rank), "");
  }
}

TEST_F(Script, TheLastRevocationThatFitsEndsEveryChannel) {
  config_.max_revoked_channels = 100;
  start(3);
  const Record& send = post(1, {.kind = Kind::send, .peers = 2});
  const Record& receive = post(2, {.kind = Kind::receive, .peers = 0});
  revoke(0, 99);
  EXPECT_FALSE(send.done || receive.done);

  revoke(1, 200);
  EXPECT_EQ(send.code(), ErrorCode::revoked);
  EXPECT_EQ(receive.code(), ErrorCode::revoked);
  for (const Rank rank : {0, 1, 2}) {
    EXPECT_THAT(error_of_a_receive_on(500, rank), HasSubstr("limit of 100 revoked channels"));
  }
}

}  // namespace
}  // namespace landfall::sim
