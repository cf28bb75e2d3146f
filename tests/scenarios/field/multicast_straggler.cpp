// Times a multicast at its healthy receivers, before and after one receiver becomes slow.
// Usage: field_multicast_straggler link|task
#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

constexpr Rank straggler = 5;

void occupy_the_worker(const Node& node) {
  static Bytes word(1);
  sleep_for(0.02);
  node.receive(node.rank(), 1, word, [](Completion) { sleep_for(1.5); });
  (void)node.send_copy(node.rank(), 1, word);
}

/// Returns how long it took at each healthy receiver.
Numbers time_multicast(const Node& node, int round, Bytes& tile, bool has_long_task) {
  const Rank rank = node.rank();
  std::ranges::fill(tile, rank == 0 ? round + 1 : 0);
  meet(node);
  // The straggler's place in the order of posting varies.
  if (rank != 0) sleep_for((rank + 2 * round) % 11 * 0.001);
  const double began = now();
  std::latch ended(1);
  if (rank == 0) {
    node.collectives().multicast(Sources::any(), round, tile, count_down(ended));
  } else {
    node.collectives().receive_multicast(0, Sources::any(), round, tile, count_down(ended));
  }
  if (has_long_task && rank == straggler) occupy_the_worker(node);
  ended.wait();
  Numbers took = gather_from_all(node, rank != 0 && rank != straggler ? now() - began : 0);
  if (std::ranges::count(tile, round + 1) != std::ssize(tile)) fail("wrong bytes");
  return took;
}

void compare(const Node& node, bool slows_link) {
  constexpr int first_slow_round = 4;
  Bytes tile(8 * mib);
  Numbers usual;
  Numbers slowed;
  Numbers held_up;
  for (int round = 0; round < 10; ++round) {
    const bool is_slow = round >= first_slow_round;
    if (round == first_slow_round && slows_link && node.rank() == straggler) {
      const std::string shape = " root tbf rate 50mbit burst 128kb limit 1mb";
      shell("tc qdisc change dev eth0" + shape);
      on_the_switch("tc qdisc change dev v5" + shape);
    }
    const Numbers took = time_multicast(node, round, tile, is_slow && !slows_link);
    if (round > 0) (is_slow ? slowed : usual).push_back(std::ranges::max(took));
    if (!is_slow) continue;
    held_up.push_back(
        std::ranges::count_if(took, [&](double time) { return time > 2 * median(usual); }));
  }
  if (node.rank() != 0) return;
  const double ratio = median(slowed) / median(usual);
  report(ratio < 2,
         "the last healthy receiver takes {:.1f} times its {:.2f} s, and {} to {} of 10 wait",
         ratio, median(usual), std::ranges::min(held_up), std::ranges::max(held_up));
}

}  // namespace

int main(int, char** argv) {
  return play([&](const Node& node) { compare(node, argv[1] == std::string("link")); });
}
