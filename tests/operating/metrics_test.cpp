#include <sys/socket.h>

#include <latch>

#include "bootstrap/rpc/listener.hpp"
#include "launch/process/command.hpp"
#include "launch/process/system.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

void serve(Options& options) { options.metrics = "9300"; }

std::string request(const std::string& text, std::uint16_t port = 9300) {
  const os::Descriptor socket = connect_to({bootstrap::loopback_address, port});
  ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
  std::string answer(1 << 20, '\0');
  answer.resize(
      std::max<ssize_t>(::recv(socket.get(), answer.data(), answer.size(), MSG_WAITALL), 0));
  return answer;
}

std::string get(const std::string& path, std::uint16_t port = 9300) {
  return request("GET " + path + " HTTP/1.1\r\nHost: rank\r\n\r\n", port);
}

TEST(Metrics, AreServedWhileEveryWorkerIsStuck) {
  if (!isolate()) return;
  std::latch stuck(1);
  std::latch released(1);
  Nodes nodes(2, serve, 1);
  nodes[1].receive(0, 7, std::span<std::byte>{}, [&](const Completion&) {
    stuck.count_down();
    released.wait();
  });
  EXPECT_THAT(send(nodes[0], 1, 7, pattern(0)).wait(), Succeeded());
  stuck.wait();
  EXPECT_THAT(get("/metrics") + get("/metrics", 9301),
              Says("200 OK", "landfall_messages_sent_total{rank=\"0\"} 1\n",
                   "landfall_messages_received_total{rank=\"1\"} 1\n"));
  EXPECT_THAT(get("/metrics/peers?x") + get("/metrics/peers", 9301),
              HasSubstr("landfall_messages_sent_total{rank=\"0\",peer=\"1\"} 1\n"));
  released.count_down();
}

TEST(Metrics, ListenOnlyWhenAskedOnLoopbackAndUntilTheNodeCloses) {
  if (!isolate()) return;
  const auto listeners = [] { return launch::run_command({"ss", "-ltn"}); };
  const Nodes by_default(1);
  EXPECT_EQ(std::ranges::count(listeners(), '\n'), 2) << "a header, and the rank's own port";
  Nodes nodes(1, serve);
  EXPECT_THAT(listeners(), HasSubstr("127.0.0.1:9300"));
  const os::Descriptor idle = connect_to({bootstrap::loopback_address, 9300});
  nodes[0].close();
  EXPECT_THAT(listeners(), testing::Not(HasSubstr(":9300")));
}

TEST(Metrics, OutlastIdleAndFaultyClients) {
  if (!isolate()) return;
  const Nodes nodes(1, serve);
  std::vector<os::Descriptor> idle(30);
  for (os::Descriptor& socket : idle) socket = connect_to({bootstrap::loopback_address, 9300});
  EXPECT_THAT(request("\x16\x03\x01 hello\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(request("DELETE /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(get("/"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(get("/metrics?" + std::string(20'000, 'x')), testing::Not(HasSubstr("200 OK")));
  EXPECT_THAT(get("/metrics"), StartsWith("HTTP/1.1 200"));
}

TEST(Metrics, HaveEverySeriesThatTheAlertRulesUse) {
  if (!isolate()) return;
  const Nodes nodes(1, serve);
  const std::string page = get("/metrics");
  const std::string rules = launch::contents_of(ALERT_RULES);
  int count = 0;
  for (std::size_t at = 0; (at = rules.find("landfall_", at + 1)) != std::string::npos; ++count)
    EXPECT_THAT(page,
                HasSubstr('\n' + rules.substr(at, rules.find_first_of("{[)", at) - at) + '{'));
  EXPECT_GT(count, 0);
}

TEST(Metrics, AtABadAddressAreRefusedBeforeJoining) {
  if (!isolate()) return;
  ThreadPool pool(1);
  for (const char* text : {"http", "0", "70000", "localhost:9300", "192.0.2.1:9300"})
    EXPECT_THAT([&] { Node::join({.size = 2, .metrics = text}, pool); },
                FailsSaying("LANDFALL_METRICS"));
}

}  // namespace
}  // namespace landfall::test
