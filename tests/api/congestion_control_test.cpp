#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <map>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

/// How many of this process's TCP sockets use each.
std::map<std::string, int> congestion_controls() {
  std::map<std::string, int> counts;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::array<char, 32> name{};
    socklen_t length = name.size() - 1;
    const int socket = std::stoi(entry.path().filename());
    if (getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length) == 0)
      ++counts[name.data()];
  }
  return counts;
}

TEST(CongestionControl, ThatIsNamedCarriesTiles) {
  std::string name;
  std::ifstream("/proc/sys/net/ipv4/tcp_congestion_control") >> name;
  Nodes nodes(2, [&](Options& options) { options.congestion_control = name; });
  const int before = congestion_controls()[name];
  constexpr std::size_t bytes = 8 << 20;
  const auto received = receive(nodes[1], 0, 1, bytes);
  EXPECT_THAT(send(nodes[0], 1, 1, pattern(bytes)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(bytes));
  EXPECT_GE(congestion_controls()[name], before + 2);  // Both ends of a bulk connection.
}

TEST(CongestionControl, ThatTheHostLacksIsRefusedByName) {
  const auto join = [] { Nodes(1, [](Options& options) { options.congestion_control = "rino"; }); };
  EXPECT_THAT(join, testing::ThrowsMessage<Exception>(testing::HasSubstr("\"rino\"")));
}

}  // namespace
}  // namespace landfall::test
