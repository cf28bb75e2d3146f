// A path that drops large packets, and most of the small ones that open a connection.

#include "tests/cluster/traffic.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

/// The acceptor's kernel counts the wait for the first byte as a round trip, and retransmits late.
TEST(LargePacketsDroppedAfterALateKnock, FailBothEndsInTimeWithAHint) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    Bytes block = pattern(node.rank() == 0 ? 8 * mib : 0);
    catch_up(node, 1 - node.rank());
    job.mark("ready");
    job.await("fault");
    const Transfer transfer =
        node.rank() == 0 ? send(node, 1, tag, std::move(block)) : receive(node, 0, tag, 8 * mib);
    const Completion& done = transfer.wait();
    EXPECT_THAT(done,
                testing::AnyOf(FailedWith(ErrorCode::peer_lost), FailedWith(ErrorCode::peer_left)));
    const KnownIssue issue("s after the fault|no answer gets through", KnownIssue::Shows::rarely);
    EXPECT_TRUE(job.fails_in_time(done, done.error.code));
    EXPECT_THAT(done.error.message, testing::HasSubstr("MTU"));
    job.meet("noticed", 2);
  });
  job.await("ready", 2);
  // A knock is 53 bytes with its headers. Two of three are dropped, so each comes late.
  job.run_on(0, {"/usr/sbin/nft",
                 "table inet hole { chain knocks { type filter hook input priority 0; "
                 "meta length 53 numgen inc mod 3 != 2 drop; }; }"});
  job.run_on(1, {"/usr/sbin/nft",
                 "table inet hole { chain large { type filter hook input priority 0; "
                 "meta length > 1500 drop; }; }"});
  job.inject([] {});
}

}  // namespace
}  // namespace landfall::test
