// Measures a stream of tiles, and then a plain socket, beside a stream of another program.
// Usage: field_shared_link CONGESTION_CONTROL SENDER RECEIVER, all of that other stream.
#include <arpa/inet.h>
#include <netinet/tcp.h>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

/// An ordinary socket that streams from one rank to another while this lives. All ranks make one.
class PlainStream {
 public:
  PlainStream(const Node& node, Rank from, Rank to, const std::string& congestion_control)
      : node_(node) {
    static u16 port = 7000;
    const sockaddr_in place{AF_INET, htons(++port), {htonl(ntohl(inet_addr("10.1.0.1")) + to)}, {}};
    const auto* const address = reinterpret_cast<const sockaddr*>(&place);
    const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
    if (node.rank() == to &&
        (::bind(socket, address, sizeof place) != 0 || ::listen(socket, 64) != 0)) {
      give_up("cannot listen");
    }
    meet(node);
    if (node.rank() == from) {
      ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
                   congestion_control.size());
      if (::connect(socket, address, sizeof place) != 0) give_up("cannot connect");
      thread_ = std::jthread(send_until_reset, socket);
      return;
    }
    if (node.rank() == to) {
      thread_ = std::jthread(&PlainStream::receive, this, ::accept(socket, nullptr, nullptr));
    }
    ::close(socket);
  }

  ~PlainStream() {
    meet(node_);
    is_over_ = true;
    thread_ = {};
    meet(node_);
  }

  [[nodiscard]] double gbit() const { return measure_gbit(bytes_, 1, 4); }

 private:
  static void send_until_reset(int socket) {
    const Bytes block(256 * kib);
    while (::send(socket, block.data(), block.size(), MSG_NOSIGNAL) > 0) {
    }
    ::close(socket);
  }

  void receive(int socket) {
    Bytes block(256 * kib);
    for (ssize_t size = 1; size > 0 && !is_over_; bytes_ += size) {
      size = ::read(socket, block.data(), block.size());
    }
    ::close(socket);
  }

  const Node& node_;
  std::atomic<u64> bytes_ = 0;
  std::atomic<bool> is_over_ = false;
  std::jthread thread_;
};

void compare(const Node& node, const std::string& congestion_control, Rank from, Rank to) {
  const auto beside_the_other = [&](const auto& measure) {
    const PlainStream other(node, from, to, congestion_control);
    return measure();
  };
  const double alone = stream_gbit(node, mib, 32, 0.3, 0.5);
  const double plain =
      beside_the_other([&] { return PlainStream(node, 1, 0, congestion_control).gbit(); });
  const double ours = beside_the_other([&] { return stream_gbit(node, mib, 32, 1, 4); });
  if (node.rank() != 0) return;
  report(ours > plain / 2, "{:.3f} Gbit/s (alone {:.2f}), a socket {:.3f}", ours, alone, plain);
}

}  // namespace

int main(int, char** argv) {
  return play(
      [&](const Node& node) { compare(node, argv[1], std::stoi(argv[2]), std::stoi(argv[3])); });
}
