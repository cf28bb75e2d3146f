// Rank 0 serves equal senders too slowly, and counts what each gets.
// Usage: field_any_source receive|subscribe BYTES DEPTH
#include <functional>
#include <numeric>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

void judge_shares(std::vector<std::atomic<u64>>& served) {
  sleep_for(2);
  for (auto& count : served) count = 0;
  sleep_for(5);
  const Numbers counts(served.begin() + 1, served.end());
  const double even = std::reduce(counts.begin(), counts.end()) / counts.size();
  const auto [least, most] = std::ranges::minmax(counts);
  report(least > most / 2, "{:.2f} to {:.2f} of an even share", least / even, most / even);
}

void compete(const Node& node, bool subscribes, u64 size, int senders_depth) {
  const Channel channel = node.channel(1);
  const bool serves = node.rank() == 0;
  const int depth = !serves ? senders_depth : subscribes ? 1 : 4;
  std::vector<Bytes> blocks(4, Bytes(size, 1));
  std::vector<std::atomic<u64>> served(node.size());
  std::latch ended(depth);
  const auto serve = [&](Rank sender) {
    ++served[sender];
    sleep_for(100e-6);
  };
  const std::function<void(int)> post = [&](int lane) {
    const auto again = [&, lane](Completion completion) {
      if (completion.error.code == ErrorCode::revoked) return ended.count_down();
      must_succeed(completion);
      if (serves) serve(completion.peer);
      post(lane);
    };
    if (serves) {
      channel.receive(Sources::any(), 1, blocks[lane], again);
    } else {
      channel.send(0, 1, blocks[0], again);
    }
  };
  meet(node);
  if (serves && subscribes) {
    channel.subscribe(
        1, {}, [&](Message message) { serve(message.source()); },
        [&](Completion) { ended.count_down(); });
  } else {
    for (int lane = 0; lane < depth; ++lane) post(lane);
  }
  if (serves) {
    judge_shares(served);
    channel.revoke("over");
  }
  ended.wait();
  meet(node);
}

}  // namespace

int main(int, char** argv) {
  return play([&](const Node& node) {
    compete(node, argv[1] == std::string("subscribe"), std::stoull(argv[2]), std::stoi(argv[3]));
  });
}
