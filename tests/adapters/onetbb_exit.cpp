// exit() destroys a static ArenaQueue and its arena, but leaves a local node running. The test
// passes if the process ends with status 0 although that node completes more.

#include <cstdlib>
#include <thread>

#include "landfall/adapters/onetbb.hpp"
#include "landfall/landfall.hpp"

namespace {

const landfall::Node* running = nullptr;

void complete_one_more() {
  running->drain([](const landfall::Completion&) {});
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

}  // namespace

int main() {
  std::atexit(complete_one_more);  // Registered first, so it runs after the destructors.
  static tbb::task_arena arena(3);
  static landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join({}, queue);
  running = &node;
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
}
