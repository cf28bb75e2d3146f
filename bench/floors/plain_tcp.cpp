#include "bench/floors/plain_tcp.hpp"

#include <isa-l/crc.h>

#include <atomic>
#include <cstring>
#include <thread>
#include <vector>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "bench/floors/sockets.hpp"

namespace landfall::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Bytes = std::vector<unsigned char>;

constexpr std::size_t block_bytes = 256 << 10;
/// The count starts after this share of the time, once the congestion windows have opened.
constexpr double ramp_share = 0.2;

/// Moves blocks through `memory` until either end stops, and counts them.
void stream(tcp::socket socket, Bytes memory, bool is_sender, std::atomic<std::uint64_t>& bytes,
            const std::stop_token& stop) {
  boost::system::error_code ended;
  for (std::size_t at = 0; !ended && !stop.stop_requested();) {
    const auto block = asio::buffer(&memory[at], std::min(block_bytes, memory.size() - at));
    if (is_sender) crc32_iscsi(&memory[at], static_cast<int>(block.size()), 0);
    const std::size_t moved =
        is_sender ? asio::write(socket, block, ended) : socket.read_some(block, ended);
    if (!is_sender) crc32_iscsi(&memory[at], static_cast<int>(moved), 0);
    bytes += moved;
    at = (at + moved) % memory.size();
  }
}

}  // namespace

double measure_plain_tcp(Session& session, double seconds, unsigned flows,
                         std::size_t memory_bytes) {
  asio::io_context context;
  const bool is_sender = session.rank() != 0;
  std::atomic<std::uint64_t> bytes{0};
  std::vector<std::jthread> threads;
  for (tcp::socket& socket :
       connect_to_rank_0(session, context, session.parameters().senders, flows)) {
    threads.emplace_back([&, socket = std::move(socket),
                          memory = Bytes(std::max(memory_bytes / flows, block_bytes))](
                             const std::stop_token& stop) mutable {
      stream(std::move(socket), std::move(memory), is_sender, bytes, stop);
    });
  }
  const std::int64_t start_ns = session.start_together();
  if (is_sender) {
    for (std::jthread& writer : threads) writer.join();
    return 0;
  }
  session.sleep_until(start_ns + to_ns(seconds * ramp_share));
  const std::int64_t from_ns = session.now_ns();
  bytes = 0;
  session.sleep_until(from_ns + to_ns(seconds * (1 - ramp_share)));
  const double gbit_s =
      static_cast<double>(bytes) * 8 / static_cast<double>(session.now_ns() - from_ns);
  // All at once, or those still flowing would starve the one that is being joined.
  for (std::jthread& reader : threads) reader.request_stop();
  return gbit_s;
}

Figures measure_bare_records(Session& session, double seconds, double records_per_second) {
  asio::io_context context;
  std::vector<tcp::socket> sockets = connect_to_rank_0(session, context, 1, 1);
  const std::int64_t start_ns = session.start_together();
  Bytes record(record_bytes);
  std::int64_t sent_ns = start_ns;
  while (session.rank() == 1 && sent_ns < start_ns + to_ns(seconds)) {
    session.sleep_until(sent_ns + to_ns(1 / records_per_second));
    sent_ns = session.now_ns();
    std::memcpy(record.data(), &sent_ns, sizeof sent_ns);
    asio::write(sockets[0], asio::buffer(record));
  }
  if (session.rank() != 0) return {};
  std::vector<double> waits_us;
  for (boost::system::error_code ended; asio::read(sockets[0], asio::buffer(record), ended) > 0;) {
    std::memcpy(&sent_ns, record.data(), sizeof sent_ns);
    waits_us.push_back(static_cast<double>(session.now_ns() - sent_ns) / 1e3);
  }
  return percentiles(std::move(waits_us));
}

}  // namespace landfall::bench
