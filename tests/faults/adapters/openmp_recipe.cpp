// The recipe of docs/guide/schedulers.md#openmp on rank 1, once for each round. Each of rank 0's
// blocks is too large for its receive, so each round must fail.
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/openmp.hpp>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>
#include <vector>

int main(int, char** argv) {
  const int rounds = std::atoi(argv[1]), rows = 8;
  const landfall::Rank source = 0;
  landfall::openmp::TeamQueue queue;
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  std::vector<double> block(node.rank() == source ? rows + 1 : rows);
  const auto use = [](std::vector<double>& values, int row) { values[row] *= 2; };
  int hidden = 0;
  for (landfall::Tag tag = 0; tag < landfall::Tag(rounds); ++tag) {
    if (node.rank() == source) {
      landfall::block_on([&](auto then) { node.send(1, tag, block, std::move(then)); });
      continue;
    }
#include "recipe.inc"
    hidden += outcome.ok();
  }
  if (node.rank() != source)
    std::printf("%d of %d failed transfers were reported as successes\n", hidden, rounds);
}
