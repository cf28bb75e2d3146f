#include "os/socket.hpp"

#include <gtest/gtest.h>

namespace landfall::os {
namespace {

Descriptor tcp_socket() { return Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)); }

TEST(CongestionControl, IsRenoInPlaceOfTheUsualOnesAndOtherwiseTheSitesOwn) {
  for (const std::string name : {"reno", "cubic", "bbr", "dctcp", "htcp"}) {
    const Descriptor socket = tcp_socket();
    if (!choose_congestion_control(socket, name)) continue;  // This host does not offer it.
    turn_off_pacing(socket);
    EXPECT_EQ(congestion_control_of(socket), name == "cubic" || name == "bbr" ? "reno" : name);
  }
}

TEST(CongestionControl, ThatDoesNotExistIsRefused) {
  EXPECT_FALSE(choose_congestion_control(tcp_socket(), "no-such-thing"));
}

}  // namespace
}  // namespace landfall::os
