#include <gtest/gtest.h>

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

}  // namespace
}  // namespace landfall::launch
