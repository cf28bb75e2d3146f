// Revocations stay within their part of the bound on memory, and a lost rank spreads none.

#include <fmt/format.h>

#include <cstdlib>
#include <thread>

#include "protocol/base/revocation_log.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// A node has two logs, so each gets half of the 32 bytes a channel, and half of the 16 MiB that
/// the bound has beside those.
void fill_a_log() {
  const protocol::Config config;
  protocol::RevocationLog log(config);
  const std::size_t before = resident_bytes();
  for (ChannelId id = 1; log.add({id, std::nullopt}); ++id) {
    if (id % 10'000 != 0) continue;
    const std::size_t peak = peak_resident_bytes() - before;
    if (peak <= std::size_t{16} * id + 8 * mib) continue;
    fmt::print(stderr, "{} channels took {} bytes\n", id, peak);
    std::_Exit(1);
  }
  std::_Exit(0);
}

/// In a job the two logs seldom grow at the same moment, which hides the peak of either.
TEST(MemoryBoundDeathTest, HoldsAtEverySizeOfALogOfRevocations) {
  if (sanitized) GTEST_SKIP() << "it measures memory";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fill_a_log(), testing::ExitedWithCode(0), "");
}

TEST(HeavyMemoryBound, HoldsUnderABurstOfRevocations) {
  constexpr ChannelId count = 2'000'000;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    const std::size_t before = resident_bytes();
    const auto last = receive(node.channel(count), node.rank(), tag, 0);
    if (node.rank() == 0) node.subscribe(tag, {}, [](Message) {});
    for (Tag each = 0; node.rank() == 0 && each < 100; ++each) node.receive(1, each, {}, {});
    job.meet("ready", 3);
    const std::string reason(200, 'r');
    for (ChannelId id = 1; node.rank() == 1 && id <= count; ++id) node.channel(id).revoke(reason);
    EXPECT_THAT(last.wait(), FailedWith(ErrorCode::revoked));
    job.meet("revoked", 3);
    if (node.rank() == 1 || sanitized) return;
    const std::size_t about = 17 + std::size_t{32} * count / mib;
    EXPECT_LE((peak_resident_bytes() - before) / mib, about) << "MiB more are resident";
  });
}

TEST(LostRank, RevokesNoChannelOfSurvivorsWhoseTimeoutIsShorterThanItsOwn) {
  constexpr Rank sleeper = 2;
  Scenario job({.ranks = 3, .configure = [](Options& options) {
                  if (options.rank != sleeper) options.peer_timeout = 2s;
                }});
  job.start([&](Node& node) {
    if (node.rank() == sleeper) {
      Clock::time_point awake_at = Clock::now();
      job.mark("ready");
      // It revokes as soon as it wakes, before it can have read a notice of its loss.
      for (Clock::time_point now = awake_at; now - awake_at < 1s; now = Clock::now()) {
        awake_at = now;
        std::this_thread::sleep_for(100us);
      }
      node.channel(2).revoke("it cannot know what the survivors do there");
      job.mark("revoked");
      return job.await("checked", 2);
    }
    job.mark("ready");
    job.await("fault");
    EXPECT_THAT(receive(node, sleeper, never_sent, 0).wait(), FailedWith(ErrorCode::peer_lost));
    const auto pending = receive(node.channel(2), 1 - node.rank(), never_sent, 0);
    job.mark("recovered");
    job.await("revoked");
    EXPECT_TRUE(pending.stays_pending(1s)) << pending.wait();
    job.meet("checked", 2);
  });
  job.await("ready", 3);
  job.stop(sleeper);
  job.await("recovered", 2);
  job.resume(sleeper);
}

}  // namespace
}  // namespace landfall::test
