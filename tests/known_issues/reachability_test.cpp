// On a network where some rank cannot be called, either `join` refuses or the job works.

#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t tile_bytes = 8 * mib;

/// Sends a tile each way between the two last ranks, if all have joined.
void expect_refusal_or_tiles(std::vector<std::future<std::optional<Node>>> joins) {
  std::vector<std::optional<Node>> nodes;
  nodes.reserve(joins.size());
  for (auto& join : joins) nodes.push_back(join.get());
  if (!std::ranges::all_of(nodes, [](const auto& node) { return node.has_value(); })) return;
  const Node& one = *nodes.at(nodes.size() - 2);
  const Node& other = *nodes.back();
  const std::array transfers{receive(one, other.rank(), tag, tile_bytes),
                             receive(other, one.rank(), tag, tile_bytes),
                             send(one, other.rank(), tag, pattern(tile_bytes)),
                             send(other, one.rank(), tag, pattern(tile_bytes))};
  const KnownIssue issue("peer_lost");
  for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.wait(), Succeeded());
}

/// Hosts `a` and `b`, which are 10.9.0.1 and 10.9.0.2 on a cable between them.
struct TwoHosts {
  void connect() const {
    a.connect(b, "cable");
    a.ip("addr add 10.9.0.1/24 dev cable");
    b.ip("addr add 10.9.0.2/24 dev cable");
  }

  std::future<std::optional<Node>> join(const Host& host, Options options) {
    options.interface.clear();
    options.join_timeout = 10s;
    return host.start([this, options] { return try_join(options, pool); });
  }

  Host a;
  Host b;
  JobFiles files;
  ThreadPool pool{1, WorkerClass::normal};
};

void run_on(const Host& host, const launch::Command& command) {
  host.start([&] { launch::run_command(command); }).get();
}

TEST(Unreachable, AHostThatRefusesInboundCallsIsRefusedOrWorks) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.connect();
  run_on(hosts.b, {"/usr/sbin/nft",
                   "table ip wall { chain in { type filter hook input priority 0; "
                   "iif cable tcp flags syn / syn,ack drop; }; }"});
  hosts.files.write_hosts("10.9.0.1\n10.9.0.2\n");
  std::vector<std::future<std::optional<Node>>> joins;
  joins.push_back(hosts.join(hosts.a, hosts.files.by_hosts(0, 2)));
  joins.push_back(hosts.join(hosts.b, hosts.files.by_hosts(1, 2)));
  expect_refusal_or_tiles(std::move(joins));
}

void publish_port(const Host& host, const Host& container) {
  host.connect(container, "docker0");
  host.ip("addr add 172.17.0.1/16 dev docker0");
  container.ip("addr add 172.17.0.2/16 dev docker0\nroute add default via 172.17.0.1");
  run_on(host, {"sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"});
  run_on(host, {"/usr/sbin/nft",
                "table ip nat { chain in { type nat hook prerouting priority -100; "
                "iif cable tcp dport 24600 dnat to 172.17.0.2; }; "
                "chain out { type nat hook postrouting priority 100; oif cable masquerade; }; }"});
}

TEST(Unreachable, RanksBehindPublishedPortsAreRefusedOrWork) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.connect();
  const std::array<Host, 2> containers;
  publish_port(hosts.a, containers[0]);
  publish_port(hosts.b, containers[1]);
  hosts.files.write_hosts("10.9.0.1:24600\n10.9.0.2:24600\n");
  std::vector<std::future<std::optional<Node>>> joins;
  for (const Rank rank : {0, 1}) {
    joins.push_back(hosts.join(containers.at(rank), hosts.files.by_hosts(rank, 2)));
  }
  expect_refusal_or_tiles(std::move(joins));
}

TEST(Unreachable, AHostThatGainsAnAddressAsTheRanksStartAdvertisesOneThatWorks) {
  if (!isolate()) return;
  TwoHosts hosts;
  for (const Host* host : {&hosts.a, &hosts.b}) {
    host->ip(
        "link add docker0 type veth peer name container\naddr add 172.17.0.1/16 dev docker0\n"
        "link set docker0 up\nlink set container up");
  }
  hosts.connect();
  std::vector<std::future<std::optional<Node>>> joins;
  joins.push_back(hosts.join(hosts.a, hosts.files.by_folder(0, 3)));
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(hosts.files.path("job/rank-0")); }));
  hosts.a.ip("addr add fd00::1/64 dev cable nodad");
  joins.push_back(hosts.join(hosts.a, hosts.files.by_folder(1, 3)));
  joins.push_back(hosts.join(hosts.b, hosts.files.by_folder(2, 3)));
  expect_refusal_or_tiles(std::move(joins));
}

/// Three hosts, with a network of its own for each pair.
TEST(Unreachable, AnAddressThatOnlySomeRanksReachIsRefusedOrWorks) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.connect();
  const Host c;
  hosts.a.connect(c, "second");
  hosts.a.ip("addr add 10.9.1.1/24 dev second");
  c.ip("addr add 10.9.1.3/24 dev second");
  hosts.b.connect(c, "third");
  hosts.b.ip("addr add 10.9.2.2/24 dev third");
  c.ip("addr add 10.9.2.3/24 dev third");
  std::vector<std::future<std::optional<Node>>> joins;
  for (const Host* host : {&std::as_const(hosts.a), &std::as_const(hosts.b), &c}) {
    joins.push_back(hosts.join(*host, hosts.files.by_folder(joins.size(), 3)));
  }
  expect_refusal_or_tiles(std::move(joins));
}

}  // namespace
}  // namespace landfall::test
