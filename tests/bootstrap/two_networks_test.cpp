// Two hosts share two equal networks.

#include <fmt/format.h>

#include <fstream>

#include "bootstrap/address.hpp"
#include "landfall/status.hpp"
#include "tests/bootstrap/two_hosts.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t tile_bytes = 8 << 20;

struct TwoNetworks : TwoHosts {
  TwoNetworks() {
    use_ipv4();
    a.connect(b, "second");
    a.ip("addr add 10.9.1.1/24 dev second");
    b.ip("addr add 10.9.1.2/24 dev second");
  }

  void join(const std::string& interface = "") {
    std::vector<std::future<Node>> joinings;
    for (const Host* host : {&a, &b}) {
      Options options = files.by_folder(joinings.size(), 2);
      options.interface = interface;
      joinings.push_back(host->start([this, options] { return Node::join(options, pool); }));
    }
    for (auto& joining : joinings) nodes.push_back(joining.get());
  }

  void trade() const {
    std::vector<Transfer> transfers;
    for (const Node& node : nodes) {
      transfers.push_back(receive(node, 1 - node.rank(), 0, tile_bytes));
      transfers.push_back(send(node, 1 - node.rank(), 0, pattern(tile_bytes)));
    }
    for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.wait(), Succeeded());
  }

  [[nodiscard]] std::uint64_t bytes_received_on(const std::string& device) const {
    const auto look = [&] {
      std::ifstream table("/proc/thread-self/net/dev");
      std::uint64_t bytes = 0;
      for (std::string word; table >> word;) {
        if (word == device + ':') table >> bytes;
      }
      return bytes;
    };
    return a.start(look).get();
  }

  ThreadPool pool{1, WorkerClass::normal};
  std::vector<Node> nodes;
};

TEST(SecondNetwork, CarriesTheTrafficWhenEitherFails) {
  if (!isolate()) return;
  for (const char* device : {"cable", "second"}) {
    TwoNetworks hosts;
    hosts.join();
    hosts.trade();
    hosts.a.ip(fmt::format("link set {} down", device));
    hosts.trade();
    hosts.trade();
  }
}

TEST(SecondNetwork, IsTriedByStatusIfAHostsNameLeadsToTheFailedOne) {
  if (!isolate()) return;
  TwoNetworks hosts;
  const std::string names = hosts.files.write("names", "10.9.0.1 anna\n10.9.0.2 boris\n");
  hosts.a.set_names("anna", names);
  hosts.b.set_names("boris", names);
  hosts.files.write_hosts("anna\nboris\n");
  const Options first = hosts.files.by_hosts(0, 2);
  const Options second = hosts.files.by_hosts(1, 2);
  auto joining = hosts.a.start([&] { return Node::join(first, hosts.pool); });
  hosts.nodes.push_back(hosts.b.start([&] { return Node::join(second, hosts.pool); }).get());
  hosts.nodes.push_back(joining.get());
  hosts.b.ip("link set cable down");
  hosts.trade();
  for (const RankStatus& rank :
       hosts.a.start([&] { return ask_status(first, std::chrono::seconds(5)); }).get())
    EXPECT_EQ(rank.state, RankStatus::State::running) << rank.problem;
}

TEST(SecondNetwork, LetsARankBeRestartedWhileEitherCardIsDown) {
  if (!isolate()) return;
  for (const char* device : {"cable", "second"}) {
    TwoNetworks hosts;
    hosts.join();
    hosts.b.ip(fmt::format("link set {} down", device));
    Options options = hosts.files.by_folder(1, 2);
    options.interface.clear();
    options.restarted = true;
    options.join_timeout = std::chrono::seconds(10);
    // A job folder would give it the other addresses, which a hosts file does not.
    std::filesystem::remove(std::filesystem::path(options.job_dir) / "rank-0");
    const Node again = hosts.b.start([&] { return Node::join(options, hosts.pool); }).get();
    EXPECT_THAT(block_on([&](Callback done) { hosts.nodes[0].readmit(1, std::move(done)); }),
                Succeeded());
  }
}

TEST(SecondNetwork, IsLeftAloneIfTheUserNamesOne) {
  if (!isolate()) return;
  TwoNetworks hosts;
  hosts.join("cable");
  for (int round = 0; round < 8; ++round) hosts.trade();
  EXPECT_GT(hosts.bytes_received_on("cable"), 8 * tile_bytes);
  EXPECT_LT(hosts.bytes_received_on("second"), 4096U);
}

wire::Member member_at(std::uint8_t network, std::uint8_t host, wire::Cards cards) {
  return {
      .endpoint = bootstrap::parse_endpoint(fmt::format("10.9.{}.{}:7000", network, host)).value(),
      .cards = cards};
}

TEST(SecondNetwork, IsOnlyASubnetThatBothHostsAreIn) {
  const wire::Member self =
      member_at(0, 1, {{{{10, 9, 0, 1}, 24}, {{10, 9, 1, 1}, 24}, {{192, 168, 0, 1}, 24}}});
  const wire::Cards cards{
      {{{10, 9, 0, 2}, 24}, {{10, 9, 1, 2}, 24}, {{10, 9, 2, 2}, 24}, {{192, 168, 0, 1}, 24}}};
  EXPECT_THAT(wire::other_endpoints(member_at(0, 2, cards), self),
              testing::ElementsAre(member_at(1, 2, {}).endpoint));
  // Its hosts file has chosen a network that is none of these.
  EXPECT_THAT(wire::other_endpoints(member_at(7, 2, cards), self), testing::IsEmpty());
  EXPECT_THAT(wire::other_endpoints(self, self), testing::IsEmpty());
}

}  // namespace
}  // namespace landfall::test
