// A firewall closes the sender's listening port in mid-job. Tiles travel on connections to that
// port. Records and heartbeats use others, so the two ranks go on hearing each other.

#include <fmt/format.h>

#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

void block_the_senders_port(bool may_call_back) {
  constexpr Rank sender = 0;
  constexpr Rank receiver = 1;
  constexpr std::size_t size = 8 * mib;
  Scenario job({.ranks = 2, .own_networks = true});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == sender)
      install({.listening = [&](std::uint16_t port) { job.mark("port", port); }});
    const Node node = Node::join(options, queue);
    const auto move_tile = [&] {
      return node.rank() == sender ? send(node, receiver, tag, pattern(size))
                                   : receive(node, sender, tag, size);
    };
    // The sender dials the connection for records, since it is the first to need one.
    const auto record = [&] {
      if (node.rank() == sender) return send(node, receiver, tag, pattern(kib));
      return receive(node, sender, tag, kib);
    };
    EXPECT_THAT(record().wait(), Succeeded());
    // These leave the receiver with idle connections, which prove nothing about the path.
    for (int tile = 0; tile < 3; ++tile) EXPECT_THAT(move_tile().wait(), Succeeded());
    job.mark("warm");
    job.await("fault");

    const Transfer tile = move_tile();
    if (may_call_back) {
      EXPECT_THAT(tile.wait(), Succeeded());
    } else {
      EXPECT_TRUE(job.fails_in_time(tile));
      EXPECT_THAT(tile.wait().error.message, testing::HasSubstr("a large message"));
    }
    job.meet("noticed", 2);
  });
  job.await("warm", 2);
  job.inject([&] {
    if (!may_call_back) filter_input(job, receiver, "tcp flags syn / syn,ack drop");
    job.run_on(sender,
               {"/usr/sbin/nft", fmt::format("table inet wall {{ "
                                             "chain in {{ type filter hook input priority 0; "
                                             "tcp dport {0} drop; }}; "
                                             "chain out {{ type filter hook output priority 0; "
                                             "tcp sport {0} drop; }}; }}",
                                             job.count("port"))});
  });
}

TEST(BlockedPort, OfATileSenderThatCanCallBackFailsNothing) { block_the_senders_port(true); }

TEST(BlockedPort, OfATileSenderThatCannotCallBackFailsBothEndsInTime) {
  block_the_senders_port(false);
}

}  // namespace
}  // namespace landfall::test
