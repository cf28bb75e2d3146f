// Jobs that should start, and joins that should name the right cause.

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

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

TEST(Names, ThatAreSlowToLookUpLetTheJobStart) {
  if (!isolate()) return;
  constexpr Rank size = 8;
  const os::Descriptor silent_server(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(53), {htonl(INADDR_LOOPBACK)}, {}};
  ASSERT_EQ(bind(silent_server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            0);
  const JobFiles files;
  std::string table;
  std::string hosts;
  for (Rank rank = 0; rank < size; ++rank) {
    table += fmt::format("127.0.1.{0} node{0}.test\n", rank + 1);
    hosts += fmt::format("node{}.test:{}\n", rank + 1, 24600 + rank);
  }
  files.write_hosts(hosts);
  replace_in_etc(files, "hosts", table);
  replace_in_etc(files, "nsswitch.conf", "hosts: dns files\n");
  replace_in_etc(files, "resolv.conf",
                 "nameserver 127.0.0.1\nsearch .\noptions timeout:1 attempts:1\n");
  std::vector<Joining> joinings;
  for (Rank rank = 0; rank < size; ++rank) {
    joinings.push_back(start_joining(within(6s, files.by_hosts(rank, size))));
  }
  const KnownIssue issue("waited 6 s to join");
  for (Joining& joining : joinings) EXPECT_EQ(error_of(joining), "");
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

TEST(Names, ThatAreStaleAtFirstAreLookedUpAgain) {
  if (!isolate()) return;
  const Pair pair;
  pair.files.write_hosts("anna\nboris\n");
  replace_in_etc(pair.files, "nsswitch.conf", "hosts: files\n");
  replace_in_etc(pair.files, "hosts", "10.9.0.51 anna\n10.9.0.52 boris\n");
  auto joinings = pair.start(within(12s, pair.files.by_hosts(0, 2)));
  std::this_thread::sleep_for(2s);
  pair.files.write("etc-hosts", "10.9.0.1 anna\n10.9.0.2 boris\n");
  const KnownIssue issue("waited 12 s to join");
  for (Joining& joining : joinings) EXPECT_EQ(error_of(joining), "");
}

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

TEST(JoinError, NamesLinkLocalAddressesAsTheCause) {
  if (!isolate()) return;
  const Pair pair(false);
  pair.hosts[0].ip("addr add fe80::1/64 dev cable nodad");
  pair.hosts[1].ip("addr add fe80::2/64 dev cable nodad");
  Options options = within(8s, pair.files.by_folder(0, 2));
  options.interface.clear();
  auto joinings = pair.start(options);
  const KnownIssue issue("firewall|waited 8 s to join");
  for (Joining& joining : joinings) {
    EXPECT_THAT(error_of(joining), testing::AnyOf("", HasSubstr("link-local")));
  }
}

TEST(JoinError, NamesAnotherSecretAtBothEnds) {
  const JobFiles files;
  std::vector<Joining> joinings;
  for (const Rank rank : {1, 0}) {
    Options options = within(10s, files.by_folder(rank, 2));
    options.secret_file =
        files.write(fmt::format("secret-{}", rank), fmt::format("the secret of rank {}\n", rank));
    joinings.push_back(start_joining(options));
    std::this_thread::sleep_for(1300ms);
  }
  const KnownIssue issue("firewall");
  for (Joining& joining : joinings) EXPECT_THAT(error_of(joining), HasSubstr("another secret"));
}

TEST(JoinError, NamesOnlyRankZeroIfItNeverStarts) {
  constexpr Rank size = 40;
  const JobFiles files;
  std::vector<Joining> joinings;
  for (Rank rank = 1; rank < size; ++rank) {
    joinings.push_back(start_joining(within(8s, files.by_folder(rank, size))));
  }
  const KnownIssue issue("missing: ranks 0");
  EXPECT_THAT(error_of(joinings.back()), HasSubstr("missing: rank 0"));
}

TEST(JoinError, CallsTheFolderOfAFailedStartStaleUnlessItWorks) {
  const JobFiles files;
  Joining failed = start_joining(within(1s, files.by_folder(1, 2)));
  ASSERT_NE(error_of(failed), "");
  Joining first = start_joining(within(20s, files.by_folder(0, 2)));
  first.wait_for(8s);
  Joining late = start_joining(within(5s, files.by_folder(1, 2)));
  const KnownIssue issue("firewall");
  EXPECT_THAT(error_of(first), testing::AnyOf("", HasSubstr("stale")));
}

/// Of this network namespace.
long count_dials() {
  std::ifstream table("/proc/net/snmp");
  std::string line;
  for (int seen = 0; seen < 2 && std::getline(table, line);)
    seen += line.starts_with("Tcp:") ? 1 : 0;
  std::istringstream values(line);
  std::string active_opens;
  for (int column = 0; column < 6; ++column) values >> active_opens;
  return std::stol(active_opens);
}

TEST(LateFirstHost, CausesFewerDialsThanAFullMesh) {
  if (!isolate()) return;
  constexpr Rank size = 60;
  constexpr Rank late = 16;
  const JobFiles files;
  files.write_hosts(fmt::format("127.0.0.1 slots={}\n", size));
  std::vector<Joining> joinings;
  const auto start = [&](Rank first, Rank end) {
    for (const Rank rank : ranks_between(first, end)) {
      joinings.push_back(start_joining(files.by_hosts(rank, size)));
    }
  };
  start(late, size);
  std::this_thread::sleep_for(10s);
  const long dials = count_dials();
  start(0, late);
  expect_one_job(joinings);
  const KnownIssue issue("dials in 10 s");
  EXPECT_LE(dials, size * (size - 1))
      << "dials in 10 s of waiting, against one for each way of a mesh";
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
