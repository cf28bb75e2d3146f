// All but the first 25 of 48 hosts vanish. The survivors time their errors and their traffic.
// Usage: field_mass_preemption [replacement]
#include <csignal>
#include <filesystem>
#include <numeric>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

constexpr Rank survivors = 25;
constexpr Tag greeting_tag = 9;
const Bytes block(300'000, 1);

void trade_with_survivors(const Node& node, std::vector<Bytes>& inboxes) {
  for (Rank peer = 0; peer < node.size(); ++peer) {
    if (peer == node.rank() || std::min(peer, node.rank()) >= survivors) continue;
    node.receive(peer, 1, inboxes[peer], {});
    node.send(peer, 1, block, {});
  }
  await([&](Callback then) { node.drain(std::move(then)); });
  meet(node);
}

double longest_gap_in_traffic(const Node& node, Bytes& inbox) {
  double longest = 0;
  for (Rank round = 0; round < 100; ++round, sleep_for(0.1)) {
    const Rank distance = 1 + round % (survivors - 1);
    const Rank source = (node.rank() + survivors - distance) % survivors;
    const double began = now();
    node.send((node.rank() + distance) % survivors, 3, block, must_succeed);
    await([&](Callback then) { node.receive(source, 3, inbox, std::move(then)); });
    longest = std::max(longest, now() - began);
  }
  return longest;
}

void survive(const Node& node, std::vector<Bytes>& inboxes) {
  std::vector<Rank> members(survivors);
  std::iota(members.begin(), members.end(), 0);
  Collectives group(node.channel(2), Sources::of(members));
  if (node.rank() == 0) {
    sleep_for(0.3);
    on_the_switch("for host in $(seq 25 47); do echo link set v$host down; done | ip -batch -");
  }
  await([&](Callback then) { group.barrier(std::move(then)); });

  const double began = now();
  double last_error = 0;
  std::latch failed(2 * (node.size() - survivors));
  const auto expect_error = [&](Completion completion) {
    if (completion.ok()) fail("a false success");
    last_error = now() - began;
    failed.count_down();
  };
  for (Rank peer = survivors; peer < node.size(); ++peer) {
    node.receive(peer, 2, inboxes[peer], expect_error);
    node.send(peer, 2, block, expect_error);
  }
  const double gap = longest_gap_in_traffic(node, inboxes[0]);
  failed.wait();
  Numbers worst{last_error, gap};
  await([&](Callback then) { group.allreduce(worst, Reduce::max, std::move(then)); });
  if (node.rank() != 0) return;
  report(worst[0] < 10 && worst[1] < 1, "the last error after {:.1f} s, the longest gap {:.2f} s",
         worst[0], worst[1]);
}

void play_founder(const Node& node) {
  node.on_peer_event([&](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
  });
  node.subscribe(greeting_tag, {}, [](Message) {});
  std::vector<Bytes> inboxes(node.size(), block);
  trade_with_survivors(node, inboxes);
  if (node.rank() >= survivors) {
    sleep_for(4);  // Its link is down by then, so nobody sees a reset.
    std::raise(SIGKILL);
  }
  survive(node, inboxes);
  while (!std::filesystem::exists("over")) sleep_for(0.1);
}

void play_replacement(const Node& node) {
  const Bytes word(1);
  await([&](Callback then) { node.send(0, greeting_tag, word, std::move(then)); });
  report(true, "a replacement joins");
}

}  // namespace

int main(int argc, char**) { return play(argc > 1 ? play_replacement : play_founder); }
