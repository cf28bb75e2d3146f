#include <thread>
#include <utility>

#include "traffic/stream.hpp"
#include "traffic/wiring.hpp"

namespace landfall::programs {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;

/// An ordinary socket that streams from `sender` to rank 0 while this lives. Every rank makes one.
class PlainStream {
 public:
  PlainStream(const Node& node, Rank sender)
      : node_(node), socket_(connect_to_rank_0(node, context_, sender)) {
    if (socket_.is_open())
      thread_ = std::jthread([this](const std::stop_token& stop) { flow(stop); });
  }

  ~PlainStream() { meet(node_); }

  [[nodiscard]] const std::atomic<std::uint64_t>& bytes() const { return bytes_; }

 private:
  void flow(const std::stop_token& stop) {
    Bytes block(256 << 10);
    for (boost::system::error_code ended; !ended && !stop.stop_requested();) {
      bytes_ += node_.rank() == 0 ? socket_.read_some(asio::buffer(block), ended)
                                  : socket_.write_some(asio::buffer(block), ended);
    }
    socket_.close();
  }

  const Node& node_;
  asio::io_context context_;
  PlainSocket socket_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::jthread thread_;
};

double settled_gbit_s(const std::atomic<std::uint64_t>& bytes) {
  std::this_thread::sleep_for(500ms);
  const Clock::time_point began = Clock::now();
  const std::uint64_t before = bytes;
  std::this_thread::sleep_for(1s);
  return static_cast<double>(bytes - before) * 8e-3 / microseconds(Clock::now() - began);
}

}  // namespace

Figures shared_link(const Node& node) {
  if (node.size() < 3) fail("shared-link needs three ranks");
  const PlainStream rival(node, 2);
  const double socket_gbit_s = settled_gbit_s(PlainStream(node, 1).bytes());
  const Stream tiles(node, 1, 0, std::vector<std::size_t>(32, 1 << 20));
  return {{"goodput_gbit_s", settled_gbit_s(tiles.bytes())}, {"plain_tcp_gbit_s", socket_gbit_s}};
}

}  // namespace landfall::programs
