// Jobs that should start, and joins that should name the right cause.

#include <sys/mount.h>

#include "launch/system.hpp"
#include "os/affinity.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

Options within(std::chrono::seconds timeout, Options options) {
  options.join_timeout = timeout;
  return options;
}

/// Puts a file of the test's own in the place of one in /etc. Needs `isolate`.
void replace_in_etc(const JobFiles& files, const std::string& name, const std::string& contents) {
  const std::string own = files.write("etc-" + name, contents);
  launch::checked(mount(own.c_str(), ("/etc/" + name).c_str(), nullptr, MS_BIND, nullptr), "mount");
}

/// Two hosts, 10.9.0.1 and 10.9.0.2, with a rank on each.
struct Pair {
  explicit Pair(bool has_addresses = true) {
    hosts[0].connect(hosts[1], "cable");
    if (!has_addresses) return;
    hosts[0].ip("addr add 10.9.0.1/24 dev cable");
    hosts[1].ip("addr add 10.9.0.2/24 dev cable");
  }

  std::vector<Joining> start(Options options) const {
    std::vector<Joining> joinings;
    for (options.rank = 0; options.rank < 2; ++options.rank) {
      joinings.push_back(
          hosts.at(options.rank).start([options] { return bootstrap::join(options); }));
    }
    return joinings;
  }

  std::array<Host, 2> hosts;
  JobFiles files;
};

TEST(Names, LocalhostBesideAnotherHostWorksOrIsNamedAsTheCause) {
  if (!isolate()) return;
  const Pair pair;
  pair.files.write_hosts("localhost\n10.9.0.2\n");
  replace_in_etc(pair.files, "hosts", "127.0.0.1 localhost\n");
  auto joinings = pair.start(within(8s, pair.files.by_hosts(0, 2)));
  const KnownIssue issue("waited 8 s to join");
  for (Joining& joining : joinings) {
    EXPECT_THAT(error_of(joining), testing::AnyOf("", HasSubstr("localhost")));
  }
}

TEST(ShortestPeerTimeout, IsRefusedOrLosesNobodyOnABusyCore) {
  constexpr Rank ranks = 6;
  Scenario job({.ranks = ranks});
  job.prepare([] { os::pin_this_thread(os::allowed_cores().back()); });
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.peer_timeout = 10ms;
    std::optional<Node> node;
    const KnownIssue issue("peer_lost|join_failed");
    try {
      node.emplace(Node::join(options, queue));
    } catch (const Exception& error) {
      EXPECT_EQ(error.code(), ErrorCode::invalid_argument) << error.what();
      return;
    }
    for (int round = 0; round < 20; ++round) {
      const auto received = receive(*node, (node->rank() + 1) % ranks, tag, 4 * mib);
      const auto sent = send(*node, (node->rank() + ranks - 1) % ranks, tag, Bytes(4 * mib));
      const auto went_well = testing::AnyOf(Succeeded(), FailedWith(ErrorCode::peer_left));
      ASSERT_THAT(received.wait(), went_well);
      ASSERT_THAT(sent.wait(), went_well);
    }
  });
}

}  // namespace
}  // namespace landfall::test
