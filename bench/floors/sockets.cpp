#include "bench/floors/sockets.hpp"

#include <array>

namespace landfall::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// An endpoint in a form that the team can pass around.
struct Listener {
  std::array<char, 64> host{};
  std::uint16_t port = 0;
};

void tune(tcp::socket& socket) {
  // Every user may choose Reno, and it fills a link where a host's default of BBR may not.
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  socket.set_option(tcp::no_delay(true));
}

}  // namespace

std::vector<tcp::socket> connect_to_rank_0(Session& session, asio::io_context& context,
                                           Rank senders, unsigned flows) {
  std::vector<tcp::socket> sockets;
  if (session.rank() == 0) {
    const std::string host = session.messenger().host();
    tcp::acceptor acceptor(context, {asio::ip::make_address(host), 0});
    Listener listener{.port = acceptor.local_endpoint().port()};
    host.copy(listener.host.data(), listener.host.size() - 1);
    session.team().broadcast(listener);
    while (sockets.size() < std::size_t{senders} * flows)
      tune(sockets.emplace_back(acceptor.accept()));
    return sockets;
  }
  const Listener listener = session.team().broadcast(Listener{});
  const tcp::endpoint endpoint(asio::ip::make_address(listener.host.data()), listener.port);
  while (session.rank() <= senders && sockets.size() < flows) {
    tune(sockets.emplace_back(context, endpoint.protocol()));
    sockets.back().connect(endpoint);
  }
  return sockets;
}

}  // namespace landfall::bench
