#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "launch/link/link.hpp"
#include "launch/process/input_socket.hpp"

namespace landfall::launch {
namespace {

TEST(Carriers, PassALedgerThatIsLongerThanAnyLine) {
  InputSocket ends = InputSocket::open();
  Carrier sender(std::move(ends.ours));
  Carrier receiver(std::move(ends.childs));
  Message ledger{.kind = Message::Kind::record, .number = 7, .text = std::string(50 << 20, 'x')};
  for (std::size_t at = 0; at < ledger.text.size(); at += 4099) ledger.text[at] = char(at);
  sender.send(ledger);
  sender.send({.kind = Message::Kind::setup, .text = "next"});
  std::vector<Message> received;
  while (received.size() < 2 && !receiver.is_closed()) {
    sender.work([](const Message&) {});
    receiver.work([&](const Message& message) { received.push_back(message); });
  }
  ASSERT_EQ(received.size(), 2);
  EXPECT_EQ(received[0].kind, ledger.kind);
  EXPECT_EQ(received[0].number, ledger.number);
  EXPECT_TRUE(received[0].text == ledger.text);
  EXPECT_EQ(received[1].text, "next");
  EXPECT_FALSE(sender.has_unsent());
}

/// A commit waits for a record and its answer, which follow other small messages.
TEST(Carriers, HoldNoMessageBackOverTcp) {
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const Carrier carrier{os::Descriptor(socket)};
  int has_no_delay = 0;
  socklen_t length = sizeof has_no_delay;
  ASSERT_EQ(::getsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &has_no_delay, &length), 0);
  EXPECT_NE(has_no_delay, 0);
}

}  // namespace
}  // namespace landfall::launch
