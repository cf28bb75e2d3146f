// Times an allreduce against a ring that is written by hand.
// Usage: field_large_allreduce MIB
#include <functional>
#include <span>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

void sum_by_ring(const Node& node, Numbers& values, Numbers& inbox) {
  const u64 size = node.size();
  const u64 rank = node.rank();
  for (u64 step = 0; step < 2 * (size - 1); ++step) {
    const auto piece = [&](u64 behind) {
      const u64 index = (rank + 2 * size - step - behind) % size;
      return std::span(values).subspan(index * inbox.size(), inbox.size());
    };
    const bool adds = step < size - 1;
    std::latch both(2);
    node.receive((rank + size - 1) % size, step, adds ? std::span(inbox) : piece(1),
                 count_down(both));
    node.send((rank + 1) % size, step, piece(0), count_down(both));
    both.wait();
    if (adds) std::ranges::transform(piece(1), inbox, piece(1).begin(), std::plus());
  }
}

void compare(const Node& node, u64 bytes) {
  Numbers values(bytes / sizeof(double));
  Numbers inbox(values.size() / node.size());
  Numbers by_ring;
  Numbers by_library;
  for (int round = 0; round < 10; ++round) {
    const bool uses_library = round % 2 == 1;
    std::ranges::fill(values, 1);
    meet(node);
    const double began = now();
    if (uses_library) {
      await([&](Callback then) {
        node.collectives().allreduce(values, Reduce::sum, std::move(then));
      });
    } else {
      sum_by_ring(node, values, inbox);
    }
    meet(node);
    (uses_library ? by_library : by_ring).push_back(now() - began);
    if (std::ranges::count(values, node.size()) != std::ssize(values)) fail("wrong sums");
  }
  const double ratio = median(by_library) / median(by_ring);
  if (node.rank() == 0)
    report(ratio < 1.25, "{:.2f} times {:.0f} ms", ratio, median(by_ring) * 1e3);
}

}  // namespace

int main(int, char** argv) {
  return play([&](const Node& node) { compare(node, std::stoull(argv[1]) * mib); });
}
