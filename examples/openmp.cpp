// OpenMP tasks sum the blocks that the previous rank's tasks fill.
// landfall run -n 2 -- build/release/bin/openmp_example
#include <atomic>
#include <cstdint>
#include <iostream>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <numeric>
#include <vector>

int main() {
  constexpr landfall::Tag blocks = 100;
  std::vector outbox(blocks, std::vector<std::uint64_t>(512));
  std::vector inbox = outbox;
  std::atomic<std::uint64_t> sum = 0;
  std::atomic<int> failures = 0;
  const auto succeeded = [&](const landfall::Completion& done) {
    if (!done.ok() && failures++ == 0) std::cerr << done.error.message << '\n';
    return done.ok();
  };

  landfall::openmp::TeamQueue queue;
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  const landfall::Rank next = (node.rank() + 1) % node.size();
  const landfall::Rank previous = (node.rank() + node.size() - 1) % node.size();

  succeeded(queue.run([&](const landfall::openmp::Finish& finish) {
    for (landfall::Tag tag = 0; tag < blocks; ++tag) {
      // The callback runs as a task, once its block is there.
      node.receive(previous, tag, inbox[tag], [&, tag](const landfall::Completion& done) {
        if (succeeded(done)) sum += std::reduce(inbox[tag].begin(), inbox[tag].end());
      });
    }
#pragma omp taskloop default(shared)
    for (landfall::Tag tag = 0; tag < blocks; ++tag) {
      std::iota(outbox[tag].begin(), outbox[tag].end(), tag);
      node.send(next, tag, outbox[tag], {});
    }
    node.drain(finish);  // It also reports a send that failed.
  }));
  if (failures > 0) return 1;
  std::cout << "sum " << sum << '\n';
}
