// A process that still shows signs of life, but can do no work, must not make its peers hang.

#include <fcntl.h>

#include <atomic>
#include <thread>

#include "os/descriptor.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::ContainsRegex;

/// Once it is armed, the next `push` holds its thread until the mark "failed".
class BlockingQueue final : public ReadyQueue {
 public:
  BlockingQueue(Scenario& job, ReadyQueue& inner) : job_(job), inner_(inner) {}

  void arm() { is_armed_ = true; }
  void push(Batch batch) noexcept override {
    if (is_armed_.exchange(false)) {
      job_.mark("blocked");
      eventually([this] { return job_.count("failed") > 0; });
    }
    inner_.push(std::move(batch));
  }

 private:
  Scenario& job_;
  ReadyQueue& inner_;
  std::atomic<bool> is_armed_ = false;
};

/// The neighbour goes on getting heartbeats, since they come from another thread.
TEST(HalfAlive, AStuckControlThreadIsLostByItsNeighbour) {
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    BlockingQueue queue(job, pool);
    const Node node = Node::join(options, queue);
    trade(node, 1 - node.rank(), records);
    job.mark("traded");
    if (node.rank() == 1) {
      job.await("fault begins");
      queue.arm();
      inspect(node);
      return job.await("failed");
    }
    job.await("fault");
    const auto sent = send(node, 1, never_received, pattern(8));
    const auto received = receive(node, 1, never_sent, 8);
    EXPECT_TRUE(job.fails_in_time(sent));
    EXPECT_TRUE(job.fails_in_time(received));
    job.mark("failed");
  });
  job.await("traded", 2);
  job.inject([&] { job.await("blocked"); });
}

/// The send has its match, but rank 0 can neither dial nor accept a connection for it.
void send_without_descriptors(Rank sender) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { limit_descriptors(options, 128); }});
  job.start([&](Node& node) {
    // Only the listener and the health link, so that the node has nothing to give back.
    EXPECT_TRUE(eventually([&] { return inspect(node).sockets == 2; }));
    std::this_thread::sleep_for(1s);
    job.mark("settled");
    job.await("fault begins");
    std::vector<os::Descriptor> hoard;
    while (node.rank() == 0 && hoard.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC))) {
    }
    job.mark("exhausted");
    job.await("fault");
    const Rank peer = 1 - node.rank();
    const Transfer transfer =
        node.rank() == sender ? send(node, peer, tag, pattern(8)) : receive(node, peer, tag, 8);
    EXPECT_TRUE(job.fails_in_time(transfer));
    if (sender == 0) {
      EXPECT_THAT(transfer.wait().error.message, ContainsRegex("descriptor|open files|ulimit"));
    }
    job.meet("failed", 2);
  });
  job.await("settled", 2);
  job.inject([&] { job.await("exhausted", 2); });
}

TEST(HalfAlive, ASenderWithoutDescriptorsFailsBothEndsAndNamesTheLimit) {
  send_without_descriptors(0);
}

TEST(HalfAlive, AReceiverWithoutDescriptorsFailsBothEnds) { send_without_descriptors(1); }

/// Rank 5 is no neighbour of rank 0, so only other ranks can show whether it runs.
TEST(HalfAlive, ARankWithoutDescriptorsLosesTheQuietPeerThatIsCutOffAndNoOther) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  constexpr Rank ranks = 12;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = [](Options& options) {
                  limit_descriptors(options, 256);
                }});
  job.start([&](Node& node) {
    if (node.rank() == 0) {
      const auto from_neighbour = receive(node, 1, never_sent, 0);
      const auto from_stranger = receive(node, 5, never_sent, 0);
      const auto from_healthy = receive(node, 6, never_sent, 0);
      std::this_thread::sleep_for(2s);
      std::vector<os::Descriptor> hoard;
      while (hoard.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC))) {
      }
      job.mark("exhausted");
      EXPECT_TRUE(job.fails_in_time(from_neighbour));
      EXPECT_TRUE(job.fails_in_time(from_stranger));
      EXPECT_TRUE(from_healthy.stays_pending(8s)) << from_healthy.wait();
    }
    job.meet("checked", ranks);
  });
  job.await("exhausted");
  std::this_thread::sleep_for(1s);
  job.cut_both_ways({0, 2, 3, 4, 6, 7, 8, 9, 10, 11}, {1, 5});
}

/// At this rate the stopped sender's kernel goes on sending for seconds.
void stop_a_sender_on_a_very_slow_link(std::size_t bytes, std::size_t count) {
  Scenario job({.ranks = 2, .own_networks = true});
  // The queue is short, so that heartbeats and calls get through while the data drains.
  job.prepare([&] {
    job.run_on(0,
               {"sh", "-c",
                "/sbin/ip link set star0 mtu 1500 && "
                "/sbin/tc qdisc replace dev star0 root tbf rate 250kbit burst 4k latency 200ms"});
  });
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    std::vector<Transfer> transfers;
    while (transfers.size() < count) {
      transfers.push_back(node.rank() == 0 ? send(node, 1, tag, pattern(bytes))
                                           : receive(node, 0, tag, bytes));
    }
    if (node.rank() == 0) job.linger("posted");
    job.mark("posted");
    EXPECT_TRUE(transfers.back().stays_pending(7s));
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(transfers.back()));
  });
  job.await("posted", 2);
  std::this_thread::sleep_for(8s);
  job.stop(0);
}

TEST(HalfAlive, ATileThatDrainsFromAStoppedSenderFailsInTime) {
  stop_a_sender_on_a_very_slow_link(4 * mib, 1);
}

TEST(HalfAlive, RecordsThatDrainFromAStoppedSenderFailInTime) {
  stop_a_sender_on_a_very_slow_link(4 * kib, 200);
}

}  // namespace
}  // namespace landfall::test
