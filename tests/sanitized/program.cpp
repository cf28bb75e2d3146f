// Two ranks use each kind of call from several threads, with no race.

#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "landfall/block_on.hpp"
#include "landfall/collectives.hpp"
#include "landfall/landfall.hpp"

namespace {

using namespace landfall;

constexpr Tag subscribed = 1'000;
constexpr Tag offered = 1'001;
constexpr Tag never_sent = 1'002;

void trade(const Node& node, Tag tag) {
  const Rank peer = 1 - node.rank();
  for (int round = 1; round <= 20; ++round) {
    const std::vector<int> out(std::size_t{1} << (round % 4 * 6), round);
    std::vector<int> in(out.size());
    std::latch ended(7);
    const auto then = [&, text = std::string(100, 'x')](const Completion& done) {
      if (!done.ok() && done.error.code != ErrorCode::cancelled) std::abort();
      ended.count_down();
    };
    node.receive(peer, tag, in, then);
    node.send(peer, tag, out,
              [then, hold = node.hold_drains()](const Completion& done) { then(done); });
    node.send(peer, subscribed, out, then);
    node.send(peer, offered, {}, then);
    if (node.send_copy(peer, subscribed, {out.data(), sizeof(int)}, then) != ErrorCode::ok)
      std::abort();
    node.cancel(node.receive(peer, never_sent + tag, {}, then));
    node.inspect([&](const Snapshot&) { ended.count_down(); });
    ended.wait();
    if (in != out) std::abort();
  }
}

}  // namespace

int main(int argc, char** /*argv*/) {
  ThreadPool pool(3, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  if (argc > 1) pool.cooperate([&] { return node.make_idle_wait(); });
  node.on_peer_event([](const PeerEvent&) {});
  node.subscribe(subscribed, {}, [](Message) {});
  node.on_offer({offered, offered}, [](Offer offer) { offer.accept({}, {}); });
  {
    std::vector<std::jthread> threads;
    for (Tag tag = 0; tag < 3; ++tag) threads.emplace_back([&node, tag] { trade(node, tag); });
  }
  std::vector<double> sums(100'000, 1.0);
  block_on_success(
      [&](Callback done) { node.collectives().allreduce(sums, Reduce::sum, std::move(done)); });
  std::latch revoked(100);
  for (Tag tag = 0; tag < 100; ++tag)
    node.channel(1).receive(0, tag, {}, [&](const Completion&) { revoked.count_down(); });
  node.channel(1).revoke("the attempt is over, for a reason that needs memory");
  revoked.wait();
  block_on_success([&](Callback done) { node.barrier(std::move(done)); });
  return sums.back() == 2.0 ? 0 : 1;
}
