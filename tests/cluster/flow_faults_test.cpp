// A fault of single connections, or of new ones, is repaired or reported within 10 s.

#include <fmt/format.h>

#include <sstream>
#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

constexpr Rank sender = 0;
constexpr Rank receiver = 1;

/// Rules for all that comes in on the rank's present connections.
std::string present_connections(Scenario& job, Rank rank, std::string_view verdict) {
  std::istringstream lines(job.run_on(rank, {"ss", "-Htn", "state", "established"}));
  const auto port_of = [](const std::string& end) { return end.substr(end.rfind(':') + 1); };
  std::string rules;
  for (std::string unread, unsent, own, other; lines >> unread >> unsent >> own >> other;) {
    rules += fmt::format("tcp sport {} tcp dport {} {}; ", port_of(other), port_of(own), verdict);
  }
  return rules;
}

TEST(FlowFault, SilentConnectionsBetweenRanksThatTakeNoCallsEndInTime) {
  constexpr std::size_t size = 8 * mib;
  Scenario job({.ranks = 2, .own_networks = true});
  const auto post = [](const Node& node) {
    return node.rank() == sender ? send(node, receiver, tag, pattern(size))
                                 : receive(node, sender, tag, size);
  };
  job.start([&](Node& node) {
    for (int i = 0; i < 3; ++i) EXPECT_THAT(post(node).wait(), Succeeded());
    job.mark("warm");
    job.await("fault");
    job.inject([] {});  // The clock starts at the post.
    EXPECT_TRUE(job.fails_in_time(post(node)));
    if (HasFailure()) throw std::runtime_error("it failed before it would be killed");
    job.linger("checked");
  });
  job.await("warm", 2);
  job.inject([&] {
    const std::string at_receiver = present_connections(job, receiver, "drop");
    filter_input(job, sender,
                 present_connections(job, sender, "drop") + "tcp flags syn / syn,ack drop");
    filter_input(job, receiver, at_receiver + "tcp flags syn / syn,ack drop");
  });
  job.await("checked", 2);
  job.kill({sender, receiver});
}

constexpr std::size_t tile_bytes = 8 * mib;
constexpr const char* calls = "tcp flags syn / syn,ack ";

/// Only the receiver sees its calls fail, and it is stopped before its verdict.
TEST(FlowFault, ATileThatCannotBePulledFailsItsSendAlthoughTheReceiverStops) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    job.mark("warm");
    job.await("fault");
    if (node.rank() == receiver) {
      const Transfer received = receive(node, sender, tag, tile_bytes);
      job.linger("posted");
    }
    const auto posted_at = Clock::now();
    EXPECT_THAT(send(node, receiver, tag, pattern(tile_bytes)).wait(),
                FailedWith(ErrorCode::peer_lost));
    EXPECT_LT(Clock::now() - posted_at, 10s);
    job.linger("checked");
  });
  job.await("warm", 2);
  job.inject([&] {
    for (const Rank rank : {sender, receiver})
      filter_input(job, rank, fmt::format("{}reject with tcp reset", calls));
  });
  job.await("posted");
  std::this_thread::sleep_for(5s);
  job.stop(receiver);
  job.await("checked");
  job.kill({sender, receiver});
}

/// The sender hears no heartbeat and no call, so the news can come only behind the records.
TEST(FlowFault, ALossReachesAPeerThatOnlyRecordsReach) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("listed");
    catch_up(node, 1 - node.rank());
    job.mark("warm");
    job.await("fault");
    job.inject([] {});  // The clock starts at the post.
    const Transfer tile = node.rank() == sender ? send(node, receiver, tag, pattern(tile_bytes))
                                                : receive(node, sender, tag, tile_bytes);
    const auto pass_record = [&] {
      return node.rank() == sender ? send(node, receiver, tag + 1, pattern(8))
                                   : receive(node, sender, tag + 1, 8);
    };
    while (pass_record().wait().error.code == ErrorCode::ok) std::this_thread::sleep_for(100ms);
    EXPECT_TRUE(job.fails_in_time(tile));
    job.linger("checked");
  });
  job.await("joined", 2);
  std::this_thread::sleep_for(1s);
  const std::string heartbeats = present_connections(job, sender, "drop");
  job.mark("listed");
  job.await("warm", 2);
  job.inject([&] {
    const std::string refusal = fmt::format("{}reject with tcp reset", calls);
    filter_input(job, sender, heartbeats + refusal);
    filter_input(job, receiver, refusal);
  });
  job.await("checked", 2);
  job.kill({sender, receiver});
}

TEST(FlowFault, ARankWithFewSocketsThatTakesNoCallsIsLostByNobodyWhoWaitsForIt) {
  constexpr Rank ranks = 56;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = [](Options& options) {
                  options.max_sockets = 32;
                }});
  job.start([&](Node& node) {
    const Transfer awaited = receive(node, node.rank() == 0 ? 1 : 0, never_sent, 0);
    job.mark("ready");
    job.await("enough");
    EXPECT_TRUE(has_lost_nobody(node));
    job.meet("checked", ranks);
  });
  job.await("ready", ranks);
  job.inject([&] { filter_input(job, 0, fmt::format("{}drop", calls)); });
  std::this_thread::sleep_for(11s);
  job.run_on(0, {"/usr/sbin/nft", "flush ruleset"});
  job.mark("enough");
}

/// The sender's kernel holds each call back for a second, since it gets no knock.
TEST(FlowFault, CallsWhoseCallerIsNeverHeardFailATileInTime) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    job.mark("warm");
    job.await("fault");
    job.inject([] {});  // The clock starts at the post.
    EXPECT_TRUE(job.fails_in_time(node.rank() == sender
                                      ? send(node, receiver, tag, pattern(tile_bytes))
                                      : receive(node, sender, tag, tile_bytes)));
    job.linger("checked");
  });
  job.await("warm", 2);
  job.inject([&] {
    filter_input(job, sender, present_connections(job, sender, "accept") + "tcp flags psh drop");
    filter_input(job, receiver, fmt::format("{}drop", calls));  // So that no call back helps.
  });
  job.await("checked", 2);
  job.kill({sender, receiver});
}

}  // namespace
}  // namespace landfall::test
