// The same program with Landfall and no MPI.
// landfall run -n 3 -- build/release/bin/from_mpi_after
#include <iostream>
#include <landfall/landfall.hpp>

#include "exchange_blocks.hpp"

int main() {
  landfall::ThreadPool pool;
  auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  Blocks blocks(static_cast<int>(node.rank()), static_cast<int>(node.size()));

  if (!exchange_blocks(node, blocks)) return 1;

  std::cout << "rank " << node.rank() << " sum " << blocks.sum << '\n';
}
