// With LANDFALL_INTERFACE, a rank listens on that network and on that of the hosts file's names.

#include "bootstrap/rpc/listener.hpp"
#include "launch/process/command.hpp"
#include "tests/bootstrap/two_hosts.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

std::vector<std::string> listening(const Membership& member) {
  std::vector<std::string> endpoints;
  endpoints.reserve(member.listeners.size());
  for (const os::Descriptor& listener : member.listeners)
    endpoints.push_back(to_string(bootstrap::local_endpoint(listener)));
  return endpoints;
}

/// The data go over 10.64.0.0/24. The hosts share 10.9.0.0/24 too, and have dead ends besides.
struct TwoNetworks : TwoHosts {
  TwoNetworks(const std::string& names_on_a, const std::string& names_on_b) {
    use_ipv4();
    a.ip("addr add 10.64.0.1/24 dev cable");
    b.ip("addr add 10.64.0.2/24 dev cable");
    a.set_names("anna", files.write("a", names_on_a));
    b.set_names("boris", files.write("b", names_on_b));
  }

  [[nodiscard]] std::vector<Membership> join(std::string_view layout) const {
    std::string lines;
    for (const char host : layout) lines += host == 'a' ? "anna\n" : "boris\n";
    files.write_hosts(lines);
    auto joinings = start(layout, [&](Rank rank, Rank size) {
      Options options = files.by_hosts(rank, size);
      options.interface = "10.64.0.0/24";
      options.join_timeout = 20s;
      return options;
    });
    return expect_one_job(joinings);
  }
};

TEST(NamedInterface, LimitsListeningAlthoughTheHostsNameGivesLoopback) {
  if (!isolate()) return;
  const TwoNetworks hosts("127.0.1.1 anna\n", "");
  EXPECT_THAT(listening(hosts.join("aa").at(0)), ElementsAre("10.64.0.1:24600", "127.0.1.1:24600"));
}

TEST(NamedInterface, IgnoresAnIpv6NameOnAHostWithoutIpv6) {
  if (!isolate()) return;
  const TwoNetworks hosts("127.0.1.1 anna\n::1 anna\n", "");
  hosts.a.ip("addr del ::1/128 dev lo");
  EXPECT_THAT(listening(hosts.join("aa").at(0)), ElementsAre("10.64.0.1:24600", "127.0.1.1:24600"));
}

/// Rank 2 has no call to make to the other host, but a replacement from there may call it.
TEST(NamedInterface, LeavesEveryRankListeningInTheNetworkOfTheOtherHostsNames) {
  if (!isolate()) return;
  const TwoNetworks hosts("127.0.1.1 anna\n10.9.0.2 boris\n", "10.9.0.1 anna\n127.0.1.1 boris\n");
  const std::vector<Membership> members = hosts.join("aba");
  EXPECT_THAT(listening(members.at(0)),
              UnorderedElementsAre("10.64.0.1:24600", "127.0.1.1:24600", "10.9.0.1:24600"));
  EXPECT_THAT(listening(members.at(1)),
              UnorderedElementsAre("10.64.0.2:24600", "127.0.1.1:24600", "10.9.0.2:24600"));
  EXPECT_THAT(listening(members.at(2)),
              UnorderedElementsAre("10.64.0.1:24601", "127.0.1.1:24601", "10.9.0.1:24601"));
}

TEST(NamedInterface, StartsAlthoughAHostResolvesItsOwnNameToAThirdNetwork) {
  if (!isolate()) return;
  const TwoNetworks hosts("192.168.7.1 anna\n10.9.0.2 boris\n",
                          "10.9.0.1 anna\n192.168.7.2 boris\n");
  EXPECT_THAT(listening(hosts.join("ab").at(0)),
              UnorderedElementsAre("10.64.0.1:24600", "192.168.7.1:24600", "10.9.0.1:24600"));
}

TEST(NamedInterface, StartsAlthoughOnlyOneHostKnowsTheOtherInTheChosenNetwork) {
  if (!isolate()) return;
  for (const char* layout : {"ab", "ba"}) {
    const TwoNetworks hosts("192.168.7.1 anna\n10.64.0.2 boris\n",
                            "10.9.0.1 anna\n192.168.7.2 boris\n");
    EXPECT_EQ(hosts.join(layout).size(), 2);
  }
}

TEST(NamedInterface, LimitsListeningBehindATranslatedName) {
  if (!isolate()) return;
  const std::string names = "10.66.0.1 anna\n10.9.0.2 boris\n";
  const TwoNetworks hosts(names, names);
  hosts.b.ip("route add 10.66.0.1/32 via 10.9.0.1");
  hosts.a
      .start([] {
        launch::run_command({"nft",
                             "table ip n { chain pre { type nat hook prerouting priority -100; "
                             "ip daddr 10.66.0.1 dnat to 10.9.0.1; }; }"});
      })
      .get();
  EXPECT_THAT(listening(hosts.join("ab").at(0)), ElementsAre("10.64.0.1:24600", "10.9.0.1:24600"));
}

}  // namespace
}  // namespace landfall::test
