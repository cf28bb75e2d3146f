#include "bench/floors/sockets.hpp"

#include <array>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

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
    while (sockets.size() < std::size_t{senders} * flows) sockets.emplace_back(context);
    for (std::size_t accepted = 0; accepted < sockets.size(); ++accepted) {
      tcp::socket socket = acceptor.accept();
      tune(socket);
      std::size_t place = 0;
      asio::read(socket, asio::buffer(&place, sizeof place));
      sockets.at(place) = std::move(socket);
    }
    return sockets;
  }
  const Listener listener = session.team().broadcast(Listener{});
  const tcp::endpoint endpoint(asio::ip::make_address(listener.host.data()), listener.port);
  while (session.rank() <= senders && sockets.size() < flows) {
    const std::size_t place = std::size_t{session.rank() - 1} * flows + sockets.size();
    tune(sockets.emplace_back(context, endpoint.protocol()));
    sockets.back().connect(endpoint);
    asio::write(sockets.back(), asio::buffer(&place, sizeof place));
  }
  return sockets;
}

}  // namespace landfall::bench
