// A callback on one of oneTBB's workers calls exit().

#include "landfall/adapters/onetbb.hpp"

#include <unistd.h>

#include <cstdlib>

#include "landfall/landfall.hpp"

int main() {
  tbb::task_arena arena(2);
  landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): it is what is tested
  node.drain([](const landfall::Completion&) { std::exit(0); });
  pause();
}
