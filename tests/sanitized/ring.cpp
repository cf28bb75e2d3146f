// Each rank of a ring first meets its peers, and makes channels urgent, while other threads post.

#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "landfall/block_on.hpp"
#include "landfall/landfall.hpp"

namespace {

using namespace landfall;

/// Each buffer is new, so an access that is not ordered before its callback shows as a race.
void pass_round(const Node& node, const Channel& channel, Tag tag) {
  for (int round = 0; round < 100; ++round) {
    const Rank step = 1 + round % (node.size() - 1);
    const Rank source = (node.rank() + node.size() - step) % node.size();
    const std::vector<int> out(1 + round, round);
    std::vector<int> in(out.size());
    std::latch ended(2);
    const auto then = [&, text = std::string(100, 'x')](const Completion& done) {
      if (!done.ok() || text.back() != 'x') std::abort();
      ended.count_down();
    };
    const auto receive = [&] { channel.receive(source, tag, in, then); };
    const bool is_late = round % 5 == 0;
    if (!is_late) receive();
    channel.send((node.rank() + step) % node.size(), tag, out, then);
    if (is_late) receive();
    ended.wait();
    if (in != out) std::abort();
  }
}

}  // namespace

int main() {
  ThreadPool pool(3, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  {
    std::vector<std::jthread> threads;
    for (Tag tag = 0; tag < 4; ++tag) {
      threads.emplace_back([&node, tag] {
        const Channel channel = node.channel(tag % 3);
        if (tag == 1 || tag == 2) channel.make_urgent();
        pass_round(node, channel, tag);
        pass_round(node, node.channel(1), 100 + tag);
      });
    }
  }
  block_on_success([&](Callback done) { node.barrier(std::move(done)); });
}
