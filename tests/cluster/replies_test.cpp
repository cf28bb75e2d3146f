// What a receiver keeps on account of messages that it has finished with stays bounded.

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(FullBudgets, KeepNothingOfMessagesTooLargeForASubscriptionWithABusyWorker) {
  constexpr std::size_t in_flight = 64;
  constexpr std::size_t rounds = sanitized ? 50 : 1'000;
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) {
      const Bytes too_large(8'000);
      const Completions sent;
      job.await("busy");
      for (std::size_t i = 0; i < in_flight * rounds; ++i) {
        node.send(0, tag, too_large, sent);
        if (i < in_flight) continue;
        ASSERT_THAT(sent.next(), FailedWith(ErrorCode::too_large));
      }
      for (std::size_t i = 0; i < in_flight; ++i) sent.next();
      return job.mark("failed");
    }
    const std::size_t before = resident_bytes();
    node.subscribe(tag, {.bytes = 4096}, [](const Message&) { ADD_FAILURE(); });
    node.inspect([&](const Snapshot&) {
      job.mark("busy");
      job.await("failed");
    });
    job.await("failed");
    EXPECT_TRUE(sanitized || peak_resident_bytes() < before + 4 * mib);
  });
}

/// The receiver keeps a confirmation for each message until the sender acknowledges it, and that
/// acknowledgement queues behind all that the sender has written.
TEST(SendWindow, LimitsWhatIsWrittenAheadOfTheReceiver) {
  constexpr std::size_t messages = 50'000;
  Scenario job({.ranks = 33});
  job.start([&](Node& node) {
    // The window is rank 0's to give. It is smaller for each of 32 connections than for one.
    for (Rank rank = 1; rank < node.size() && node.rank() == 0; ++rank) catch_up(node, rank);
    if (node.rank() == 0) job.mark("all have called");
    if (node.rank() == 0) catch_up(node, 1);
    if (node.rank() == 0) job.linger("connected");
    catch_up(node, 0);
    // It comes with an acknowledgement, so rank 1 must send something once the others are there.
    if (node.rank() == 1) job.await("all have called");
    if (node.rank() == 1) catch_up(node, 0);
    job.mark("connected");
    job.await("fault");
    if (node.rank() > 1) return;
    const Completions sent;
    for (std::size_t i = 0; i < messages; ++i) node.send(0, tag, {}, sent);
    inspect(node);
    job.mark("posted");
    std::size_t written = 0;
    for (std::size_t i = 0; i < messages; ++i) {
      written += sent.next().delivery == Delivery::unknown ? 1 : 0;
    }
    EXPECT_GT(written, 0U);
    EXPECT_LE(written, 1024U);
  });
  job.await("connected", 33);
  job.stop(0);
  job.await("posted");
  job.kill(0);
}

}  // namespace
}  // namespace landfall::test
