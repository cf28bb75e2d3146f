#include <fmt/format.h>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "tests/bootstrap/two_hosts.hpp"
#include "tests/support/no_relays.hpp"
#include "tests/support/scenario.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(Interfaces, DeadEndsAreNeverAdvertised) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  // Rank 1 and its children 17 and 18 are all on the root's host, where every address works.
  const std::string layout = "aabbbbbbbbbbbbbbbaa";
  auto joinings = hosts.start_by_folder(layout);
  const auto addresses = addresses_in(expect_one_job(joinings).front());
  for (std::size_t rank = 0; rank < layout.size(); ++rank) {
    EXPECT_EQ(addresses[rank], layout[rank] == 'a' ? "10.9.0.1" : "10.9.0.2") << rank;
  }
}

TEST(Interfaces, TheRootLearnsItsAddressFromADistantRelative) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  auto joinings = hosts.start_by_folder("aaaaaaaaaaaaaaaaab");
  EXPECT_EQ(addresses_in(expect_one_job(joinings).front()).front(), "10.9.0.1");
}

TEST(Interfaces, Ipv6IsUsedWhereItIsTheOnlyWay) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.a.ip("addr add fd09::1/64 dev cable nodad");
  hosts.b.ip("addr add fd09::2/64 dev cable nodad");
  auto joinings = hosts.start_by_folder("aab");
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()),
              ElementsAre("[fd09::1]", "[fd09::1]", "[fd09::2]"));
}

TEST(Interfaces, ASubnetChoosesAmongWorkingNetworks) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.ip("addr add 10.64.0.1/24 dev cable");
  hosts.b.ip("addr add 10.64.0.2/24 dev cable");
  auto joinings = hosts.start_by_folder("ab", "10.64.0.0/10");
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()),
              ElementsAre("10.64.0.1", "10.64.0.2"));
}

TEST(Interfaces, ForcingTheBridgeNamesPeerAndAddressWithinTenSeconds) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  const auto start = Clock::now();
  auto joinings = hosts.start_by_folder("ab", "docker0");
  EXPECT_THAT(error_of(joinings[0]),
              Says("cannot reach rank 1 (172.17.0.1:", "LANDFALL_INTERFACE"));
  EXPECT_THAT(error_of(joinings[1]),
              Says("cannot reach rank 0 (172.17.0.1:", "LANDFALL_INTERFACE"));
  EXPECT_LT(Clock::now() - start, 10s);
}

TEST(Interfaces, AnUnknownOneIsRefusedWithTheChoices) {
  if (!isolate()) return;
  EXPECT_THAT([] { bootstrap::join({.interface = "ib0"}); },
              FailsSaying("\"ib0\"", "lo 127.0.0.1"));
}

TEST(Interfaces, AReplacementFindsTheWorkingAddressOnEitherHost) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  ThreadPool pool(1, WorkerClass::normal);
  const auto start_on = [&](const Host& host, Rank rank) {
    Options options = replacing(hosts.files.by_folder(rank, 2));
    options.interface.clear();
    return host.start([&pool, options] { return Node::join(options, pool); });
  };
  auto first = start_on(hosts.b, 1);
  const Node survivor = start_on(hosts.a, 0).get();
  first.get();
  for (const auto& [host, address] :
       {std::pair(&hosts.a, "10.9.0.1:"), std::pair(&hosts.b, "10.9.0.2:")}) {
    const Node replacement = start_on(*host, 1).get();
    EXPECT_THAT(inspect(survivor).peers[1].address, testing::StartsWith(address));
  }
}

TEST(Interfaces, ProcessesWithIdenticalBridgesExchangeTilesWithDefaults) {
  Scenario job({.ranks = 3, .own_networks = true, .configure = [](Options& options) {
                  options.interface.clear();
                }});
  job.prepare([&] {
    for (const Rank rank : {0, 1, 2}) {
      launch::run_command(job.processes().on_rank(rank, {"ip", "-batch", "-"}), dead_end_bridge);
    }
  });
  job.start([](Node& node) {
    const auto received = receive(node, (node.rank() + 2) % 3, 1, 1 << 20);
    EXPECT_THAT(send(node, (node.rank() + 1) % 3, 1, pattern(1 << 20)).wait(), Succeeded());
    EXPECT_TRUE(received.holds(1 << 20));
  });
}

TEST(Interfaces, AHostThatGainsAnAddressWhileItsRanksStartStaysOneHost) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  const auto start_on = [&](const Host& host, Rank rank) {
    Options options = hosts.files.by_folder(rank, 3);
    options.interface.clear();
    return host.start([options] { return bootstrap::join(options); });
  };
  std::vector<Joining> joinings;
  joinings.push_back(start_on(hosts.a, 0));
  await_card(hosts.files.by_folder(0, 3));
  hosts.a.ip("addr add fd77::1/64 dev cable nodad");
  joinings.push_back(start_on(hosts.a, 1));
  joinings.push_back(start_on(hosts.b, 2));
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()),
              ElementsAre("10.9.0.1", "10.9.0.1", "10.9.0.2"));
}

TEST(Interfaces, LoMeansLoopbackEvenBesideARoutedAddress) {
  if (!isolate()) return;
  launch::run_command({"ip", "addr", "add", "10.9.0.1/32", "dev", "lo"});
  EXPECT_THAT(addresses_in(bootstrap::join({.interface = "lo"})), ElementsAre("127.0.0.1"));
}

TEST(Interfaces, ANamedOneLimitsListeningWithHostNamesToo) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.set_names("anna", hosts.files.write("names", "10.9.0.1 anna\n"));
  hosts.files.write_hosts("anna\n");
  Options options = hosts.files.by_hosts(0, 1);
  options.interface = "cable";
  const Membership member = hosts.a.start([&] { return bootstrap::join(options); }).get();
  EXPECT_EQ(to_string(bootstrap::local_endpoint(member.listeners.at(0))), "10.9.0.1:24600");
}

TEST(Interfaces, ANamedOneAndThatOfTheHostsNameAreAllThatARankListensOn) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.set_names("anna", hosts.files.write("names", "192.168.7.1 anna\n"));
  hosts.files.write_hosts("anna slots=2\n");
  ThreadPool pool(1, WorkerClass::normal);
  const auto start = [&](Rank rank) {
    Options options = hosts.files.by_hosts(rank, 2);
    options.interface = "cable";
    return hosts.a.start([&pool, options] { return Node::join(options, pool); });
  };
  auto other = start(1);
  const std::array nodes{start(0).get(), other.get()};
  const auto call = [&](const char* endpoint) {
    return hosts.a.start([&] { return ask(*bootstrap::parse_endpoint(endpoint), {}, {}).result; })
        .get();
  };
  EXPECT_EQ(call("10.9.0.1:24600"), bootstrap::Result::foreign);
  EXPECT_EQ(call("192.168.7.1:24600"), bootstrap::Result::foreign);
  EXPECT_EQ(call("172.17.0.1:24600"), bootstrap::Result::unreachable);
}

TEST(Interfaces, ANamedOneLeavesARankListeningWhereOthersKnowItsName) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.ip("addr add 10.64.0.1/24 dev cable");
  hosts.b.ip("addr add 10.64.0.2/24 dev cable");
  const std::string common = "10.9.0.1 anna\n10.9.0.2 boris\n";
  hosts.a.set_names("anna", hosts.files.write("a", common + "10.64.0.1 anna\n"));
  hosts.b.set_names("boris", hosts.files.write("b", common + "10.64.0.2 boris\n"));
  hosts.files.write_hosts("anna\nboris\n");
  auto joinings = hosts.start("ab", [&](Rank rank, Rank size) {
    Options options = hosts.files.by_hosts(rank, size);
    options.interface = "10.64.0.0/24";
    options.join_timeout = 20s;
    return options;
  });
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()),
              ElementsAre("10.64.0.1", "10.64.0.2"));
}

TEST(Interfaces, HostsWithOnlyLinkLocalAddressesAreToldSo) {
  if (!isolate()) return;
  const std::array<Host, 2> hosts;
  hosts[0].connect(hosts[1], "cable");
  for (const Rank rank : {0, 1}) {
    hosts.at(rank).ip(fmt::format("addr add fe80::{}/64 dev cable nodad", rank + 1));
  }
  // With the same port on both, each rank reaches itself at the other's loopback address.
  for (const Rank step : {1, 0}) {
    const JobFiles files;
    std::vector<Joining> joinings;
    for (const Rank rank : {0, 1}) {
      Options options = files.by_folder(rank, 2);
      options.interface.clear();
      options.first_port = options.last_port = static_cast<std::uint16_t>(7000 + step * rank);
      options.join_timeout = 3s;
      joinings.push_back(hosts.at(rank).start([options] { return bootstrap::join(options); }));
    }
    for (Joining& joining : joinings) EXPECT_THAT(error_of(joining), Says("link-local"));
  }
}

void add_rules(const Host& host, const std::string& rules) {
  host.start([&] { launch::run_command({"nft", "-f", "-"}, rules + '\n'); }).get();
}

TEST(Firewalls, AHostThatTakesNoCallsKeepsTheJobFromStarting) {
  if (!isolate()) return;
  for (const Rank deaf : {0, 1}) {
    const TwoHosts hosts;
    hosts.use_ipv4();
    add_rules(deaf == 0 ? hosts.a : hosts.b,
              "table ip f { chain in { type filter hook input priority 0; "
              "tcp flags syn / syn,ack reject with tcp reset; }; }");
    hosts.files.write_hosts("10.9.0.1\n10.9.0.2\n");
    auto joinings = hosts.start("ab", [&](Rank rank, Rank size) {
      Options options = hosts.files.by_hosts(rank, size);
      options.join_timeout = 5s;
      return options;
    });
    for (Joining& joining : joinings)
      EXPECT_THAT(error_of(joining), Says(fmt::format("rank {} makes calls", deaf), "firewall"));
  }
}

TEST(Firewalls, ARankBehindAPublishedPortAdvertisesTheAddressThatWasDialled) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  hosts.b.ip("route add 10.66.0.1/32 via 10.9.0.1");
  add_rules(hosts.a,
            "table ip n { chain pre { type nat hook prerouting priority -100; "
            "ip daddr 10.66.0.1 dnat to 192.168.7.1; }; }");
  hosts.files.write_hosts("10.66.0.1\n10.9.0.2\n");
  auto joinings =
      hosts.start("ab", [&](Rank rank, Rank size) { return hosts.files.by_hosts(rank, size); });
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()), ElementsAre("10.66.0.1", "10.9.0.2"));
}

TEST(Firewalls, ARootBehindATranslatedNameAdvertisesTheAddressThatWasDialled) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.b.ip("route add 10.66.0.1/32 via 10.9.0.1");
  add_rules(hosts.a,
            "table ip n { chain pre { type nat hook prerouting priority -100; "
            "ip daddr 10.66.0.1 dnat to 172.17.0.1; }; }");
  hosts.a.set_names("anna", hosts.files.write("a", "172.17.0.1 anna\n10.9.0.2 boris\n"));
  hosts.b.set_names("boris", hosts.files.write("b", "10.66.0.1 anna\n10.9.0.2 boris\n"));
  hosts.files.write_hosts("anna\nboris\n");
  auto joinings =
      hosts.start("ab", [&](Rank rank, Rank size) { return hosts.files.by_hosts(rank, size); });
  EXPECT_THAT(addresses_in(expect_one_job(joinings).front()), ElementsAre("10.66.0.1", "10.9.0.2"));
}

std::vector<Node> join_one_on_each(
    const ThreeHosts& hosts, ThreadPool& pool, void (*configure)(Options&) = [](Options&) {}) {
  std::vector<std::future<Node>> joinings;
  for (const Host* host : {&hosts.a, &hosts.b, &hosts.c}) {
    Options options = hosts.files.by_folder(joinings.size(), 3);
    options.interface.clear();
    host->start([&] { configure(options); }).get();
    joinings.push_back(host->start([&pool, options] { return Node::join(options, pool); }));
  }
  std::vector<Node> nodes;
  nodes.reserve(joinings.size());
  for (auto& joining : joinings) nodes.push_back(joining.get());
  return nodes;
}

TEST(Firewalls, HostsThatReachOnlyTheRootTradeThroughIt) {
  if (!isolate()) return;
  const ThreeHosts hosts;
  ThreadPool pool(1, WorkerClass::normal);
  const std::vector<Node> nodes = join_one_on_each(hosts, pool);
  constexpr std::size_t tile_bytes = 8 << 20;
  const std::array transfers{
      receive(nodes[1], 2, 0, tile_bytes), receive(nodes[2], 1, 0, tile_bytes),
      send(nodes[1], 2, 0, pattern(tile_bytes)), send(nodes[2], 1, 0, pattern(tile_bytes))};
  for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.wait(), Succeeded());
}

TEST(Firewalls, HostsThatReachOnlyTheRootAreToldSoWhenTheyLoseEachOther) {
  if (!isolate()) return;
  const ThreeHosts hosts;
  ThreadPool pool(1, WorkerClass::normal);
  const std::vector<Node> nodes = join_one_on_each(hosts, pool, without_relays);
  const Transfer received = receive(nodes[2], 1, 0, 100);
  const Transfer sent = send(nodes[1], 2, 0, pattern(100));
  const auto blames_the_path = Says("have yet to connect, directly or through another rank");
  EXPECT_THAT(sent.wait().error.message, blames_the_path);
  EXPECT_THAT(received.wait().error.message, blames_the_path);
}

/// Three hosts, with a network of its own for each pair.
TEST(Interfaces, RanksTakeADetourWhereAnAdvertisedNetworkDoesNotReach) {
  if (!isolate()) return;
  const ThreeHosts hosts;
  hosts.b.connect(hosts.c, "third");
  hosts.b.ip("addr add 10.9.2.2/24 dev third");
  hosts.c.ip("addr add 10.9.2.3/24 dev third");
  ThreadPool pool(1, WorkerClass::normal);
  std::vector<Node> nodes = join_one_on_each(hosts, pool);
  const auto trade_tiles = [&] {
    constexpr std::size_t tile_bytes = 1 << 20;
    for (Rank from = 0; from < 3; ++from) {
      for (const Rank to : {(from + 1) % 3, (from + 2) % 3}) {
        const Transfer received = receive(nodes[to], from, 0, tile_bytes);
        EXPECT_THAT(send(nodes[from], to, 0, pattern(tile_bytes)).wait(), Succeeded());
        EXPECT_THAT(received.wait(), Succeeded());
      }
    }
  };
  trade_tiles();

  // A replacement must reach every rank too, and be reached by each.
  nodes.pop_back();
  Options options = replacing(hosts.files.by_folder(2, 3));
  options.interface.clear();
  options.join_timeout = 30s;
  nodes.push_back(hosts.c.start([&] { return Node::join(options, pool); }).get());
  EXPECT_EQ(nodes.back().generation(), 1);
  for (const Rank rank : {0, 1}) {
    const Completions readmitted;
    nodes[rank].readmit(2, readmitted);
    EXPECT_THAT(readmitted.next(), Succeeded());
  }
  trade_tiles();
}

TEST(Interfaces, ARankThatReachesItselfOnABridgeKeepsWaitingForAHostThatIsOut) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  const auto options_of = [&](Rank rank) {
    Options options = hosts.files.by_folder(rank, 2);
    options.interface.clear();
    options.first_port = options.last_port = 7000;
    options.peer_timeout = 100ms;
    return options;
  };
  // The root has listed itself and crashed.
  bootstrap::open_directory(options_of(0), bootstrap::Role::member)
      ->publish(0, {*bootstrap::parse_endpoint("10.9.0.1:7000"),
                    *bootstrap::parse_endpoint("172.17.0.1:7000")});
  std::vector<Joining> joinings(2);
  joinings[1] = hosts.b.start([&] { return bootstrap::join(options_of(1)); });
  ASSERT_EQ(joinings[1].wait_for(1s), std::future_status::timeout) << error_of(joinings[1]);
  joinings[0] = hosts.a.start([&] { return bootstrap::join(options_of(0)); });
  expect_one_job(joinings);
}

TEST(Interfaces, AJobOnOneHostAdvertisesItsCardAndNotItsBridge) {
  if (!isolate()) return;
  const Host a;
  const Host b;
  a.ip(dead_end_bridge);
  a.connect(b, "cable");
  a.ip("addr add fd00::1/64 dev cable nodad");
  const JobFiles files;
  Options options = files.by_folder(0, 1);
  options.interface.clear();
  // A link reports its carrier a moment after it has come up.
  EXPECT_TRUE(eventually([&] {
    std::filesystem::remove_all(options.job_dir);
    const Membership member = a.start([&] { return bootstrap::join(options); }).get();
    return bootstrap::parse_address("fd00::1") == member.roster[0].endpoint.address;
  }));
}

class OwnName : public testing::TestWithParam<std::string> {};

TEST_P(OwnName, NeverMakesARankAdvertiseLoopback) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  const auto own = [](const char* name) {
    return GetParam().empty() ? "" : fmt::format("{} {}\n", GetParam(), name);
  };
  hosts.a.set_names("anna", hosts.files.write("a", own("anna") + "10.9.0.2 boris\n"));
  hosts.b.set_names("boris", hosts.files.write("b", own("boris") + "10.9.0.1 anna\n"));
  hosts.files.write_hosts("anna slots=2\nboris slots=2\n");
  auto by_hosts =
      hosts.start("aabb", [&](Rank rank, Rank size) { return hosts.files.by_hosts(rank, size); });
  auto by_folder = hosts.start_by_folder("aabb");
  for (auto* joinings : {&by_hosts, &by_folder}) {
    EXPECT_THAT(addresses_in(expect_one_job(*joinings).front()),
                ElementsAre("10.9.0.1", "10.9.0.1", "10.9.0.2", "10.9.0.2"));
  }
}

INSTANTIATE_TEST_SUITE_P(MappedTo, OwnName, testing::Values("127.0.1.1", "127.0.0.1", ""));

}  // namespace
}  // namespace landfall::test
