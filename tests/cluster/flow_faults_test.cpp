// A fault of single connections, or of new ones, is repaired or reported within 10 s.

#include <fmt/format.h>

#include <sstream>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

constexpr Rank sender = 0;
constexpr Rank receiver = 1;

/// Rules that drop all that comes in on the rank's present connections.
std::string silence_connections(Scenario& job, Rank rank) {
  std::istringstream lines(job.run_on(rank, {"ss", "-Htn", "state", "established"}));
  const auto port_of = [](const std::string& end) { return end.substr(end.rfind(':') + 1); };
  std::string rules;
  for (std::string unread, unsent, own, other; lines >> unread >> unsent >> own >> other;) {
    rules += fmt::format("tcp sport {} tcp dport {} drop; ", port_of(other), port_of(own));
  }
  return rules;
}

TEST(FlowFault, SilentConnectionsToASenderThatTakesNoCallsEndInTime) {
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
    const std::string at_receiver = silence_connections(job, receiver);
    filter_input(job, sender, silence_connections(job, sender) + "tcp flags syn / syn,ack drop");
    filter_input(job, receiver, at_receiver + "accept");
  });
  job.await("checked", 2);
  job.kill({sender, receiver});
}

}  // namespace
}  // namespace landfall::test
