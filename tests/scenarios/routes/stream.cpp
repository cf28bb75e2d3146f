// Every rank streams tiles from each of the PEERS ranks after it, with DEPTH of them under way.
// Usage: routes_stream PEERS DEPTH
#include <deque>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

void stream(const Node& node, Rank peers, int depth) {
  const Channel channel = node.channel(1);
  const Bytes out(4 * mib, 1);
  std::deque<Bytes> buffers;
  std::latch ended(std::ptrdiff_t{2} * peers * depth);
  std::atomic<u64> bytes = 0;
  const std::function<void(Rank, int, Bytes*)> post = [&](Rank peer, int lane, Bytes* in) {
    const auto again = [=, &post, &ended, &bytes](const Completion& completion) {
      if (completion.error.code == ErrorCode::revoked) return ended.count_down();
      must_succeed(completion);
      if (in != nullptr) bytes += completion.size;
      post(peer, lane, in);
    };
    in != nullptr ? channel.receive(peer, lane, *in, again) : channel.send(peer, lane, out, again);
  };
  for (Rank distance = 1; distance <= peers; ++distance) {
    for (int lane = 0; lane < depth; ++lane) {
      post((node.rank() + distance) % node.size(), lane, &buffers.emplace_back(out.size()));
      post((node.rank() + node.size() - distance) % node.size(), lane, nullptr);
    }
  }
  const double least = std::ranges::min(gather_from_all(node, measure_gbit(bytes, 8, 3)));
  meet(node);
  channel.revoke("over");
  ended.wait();
  if (node.rank() == 0) log_line("ok {:.2f} Gbit/s at the slowest rank", least);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) give_up("usage: routes_stream PEERS DEPTH");
  return play([&](const Node& node) { stream(node, std::stoi(argv[1]), std::stoi(argv[2])); });
}
