// Once a replacement's `join` has returned, no rank may complete a receive from the old process.
// These are the partitions that look just like crashes.

#include "tests/cluster/stopping_queue.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t size = 100;

/// Processes 2 and 3 replace ranks 0 and 1. Each reaches only the other rank's old process.
TEST(OldIncarnation, IsRejectedWhenEachSideOfAPartitionReplacesTheOther) {
  Scenario job({.ranks = 4, .own_networks = true});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    const Rank process = options.rank;
    if (process >= 2) job.await("fault");
    options.rank %= 2;
    options.size = 2;
    options.join_timeout = 15s;
    const auto node = try_join(options, queue);
    const Inbox<PeerEvent> events;
    if (node) node->on_peer_event(events);
    if (node && process >= 2) job.mark("replaced");
    job.mark(process < 2 ? "joined" : "join ended");
    job.await("join ended", 2);
    if (job.count("replaced") < 2 || process % 3 == 0) job.linger("checked");
    if (process == 1) {
      const Completions readmitted;
      node->readmit(0, readmitted);
      readmitted.next();
      const auto sent = send(*node, 0, tag, pattern(size));
      job.linger("checked");
    }
    const auto received = receive(*node, 1, tag, size);
    if (!received.stays_pending(3s)) {
      const KnownIssue issue("the old process's message");
      EXPECT_FALSE(received.wait().ok()) << "it took the old process's message";
    }
    job.linger("checked");
  });
  job.await("joined", 2);
  job.cut_both_ways({0, 3}, {1, 2});
  job.await("checked", 4);
  job.kill({0, 1, 2, 3});
}

TEST(OldIncarnation, IsRejectedByARankThatStoppedInACompletionBehindAFirewallThatRefuses) {
  constexpr Rank sender = 1;
  constexpr Rank receiver = 2;
  Scenario job({.ranks = 3, .own_networks = true});
  job.start_unjoined([&](Options options, ReadyQueue& pool) {
    StoppingQueue queue(pool, [&] {
      const KnownIssue issue("after the join");
      EXPECT_EQ(job.count("replaced"), 0U) << "it completed a receive after the join";
    });
    if (job.count("fault") > 0) {
      options.join_timeout = 12s;
      const auto replacement = try_join(options, queue);
      if (replacement) job.mark("replaced");
      job.linger("join ended");
    }
    const Node node = Node::join(options, queue);
    if (node.rank() == 0) job.linger("ready");
    catch_up(node, sender + receiver - node.rank());
    if (node.rank() == sender) {
      job.await("armed");
      const auto sent = send(node, receiver, tag, pattern(size));
      job.linger("ready");
    }
    const auto received = receive(node, sender, tag, size);
    queue.stop_at_next_push();
    job.mark("armed");
    received.wait();
    job.linger("checked");
  });
  job.await("ready", 2);
  await_stop(job, receiver);
  filter_input(job, receiver, "meta l4proto tcp reject with tcp reset");
  job.kill(sender);
  job.restart(sender);
  job.await("join ended");
  job.resume(receiver);
  job.await("checked");
  job.kill({0, sender, receiver});
}

}  // namespace
}  // namespace landfall::test
