#include "traffic/wiring.hpp"

#include <fmt/format.h>

#include <cstdlib>

namespace landfall::programs {

using boost::asio::ip::tcp;

PlainSocket connect_to_rank_0(const Node& node, boost::asio::io_context& context, Rank peer) {
  // Rank 0's address behind the switch of `landfall run --link`. Anywhere else the bind fails,
  // and so nobody connects.
  const tcp::endpoint rank_0(boost::asio::ip::make_address("198.18.0.1"), 7000 + peer);
  const auto choose_reno = [](auto& socket) {
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  };
  tcp::acceptor acceptor =
      node.rank() == 0 ? tcp::acceptor(context, rank_0) : tcp::acceptor(context);
  if (node.rank() == 0) choose_reno(acceptor);
  meet(node);
  PlainSocket socket(context);
  if (node.rank() == 0) acceptor.accept(socket);
  if (node.rank() == peer) {
    socket.open(rank_0.protocol());
    choose_reno(socket);
    socket.connect(rank_0);
  }
  return socket;
}

void reshape_own_link(const Node& node, std::string_view rate, std::string_view queue) {
  const std::string command = fmt::format(
      R"(nsenter --net="$LANDFALL_JOB_DIR/network/ns/net" /sbin/tc qdisc change dev port{0} {1} )"
      "&& /sbin/tc qdisc change dev star0 {1}",
      node.rank(), fmt::format("root handle 1: tbf rate {} burst 128kb limit {}", rate, queue));
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): a fixed command, from one thread
  if (std::system(command.c_str()) != 0) fail("this needs the switch of `landfall run --link`");
}

}  // namespace landfall::programs
