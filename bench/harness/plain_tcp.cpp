#include "bench/harness/plain_tcp.hpp"

#include <atomic>
#include <thread>
#include <vector>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

namespace landfall::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::size_t block_bytes = 256 << 10;
/// The count starts after this share of the time, once the congestion windows have opened.
constexpr double ramp_share = 0.2;

/// An endpoint in a form that the team can pass around.
struct Listener {
  std::array<char, 64> host{};
  std::uint16_t port = 0;
};

void write_until_closed(Session& session) {
  const Listener listener = session.team().broadcast(Listener{});
  asio::io_context context;
  const tcp::endpoint endpoint(asio::ip::make_address(listener.host.data()), listener.port);
  tcp::socket socket(context, endpoint.protocol());
  // Every user may choose Reno, and it fills a link where a host's default of BBR may not.
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  socket.connect(endpoint);
  const std::vector<char> block(block_bytes);
  session.start_together();
  for (boost::system::error_code closed; !closed;) asio::write(socket, asio::buffer(block), closed);
}

double read_for(Session& session, double seconds) {
  const std::string host = session.messenger().host();
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::make_address(host), 0});
  Listener listener{.port = acceptor.local_endpoint().port()};
  host.copy(listener.host.data(), listener.host.size() - 1);
  session.team().broadcast(listener);

  std::atomic<std::uint64_t> bytes{0};
  std::vector<std::jthread> readers;
  for (Rank sender = 0; sender < session.parameters().senders; ++sender) {
    readers.emplace_back([&bytes, socket = acceptor.accept()](const std::stop_token& stop) mutable {
      std::vector<char> block(block_bytes);
      for (boost::system::error_code ended; !ended && !stop.stop_requested();) {
        bytes += socket.read_some(asio::buffer(block), ended);
      }
      socket.close();
    });
  }

  const std::int64_t start_ns = session.start_together();
  session.sleep_until(start_ns + to_ns(seconds * ramp_share));
  const std::int64_t from_ns = session.now_ns();
  bytes = 0;
  session.sleep_until(from_ns + to_ns(seconds * (1 - ramp_share)));
  const double gbit_s =
      static_cast<double>(bytes) * 8 / static_cast<double>(session.now_ns() - from_ns);
  // All at once, or those still flowing would starve the one that is being joined.
  for (std::jthread& reader : readers) reader.request_stop();
  return gbit_s;
}

}  // namespace

double measure_plain_tcp(Session& session, double seconds) {
  if (session.rank() == 0) return read_for(session, seconds);
  write_until_closed(session);
  return 0;
}

}  // namespace landfall::bench
