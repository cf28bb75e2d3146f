// exit() destroys a static ArenaQueue and its arena, but leaves a local node running. The argument
// says who calls it. The test passes if the process ends with status 0 although that node always
// has more callbacks, and completes one more after the destructors.

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task_group.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>
#include <thread>

#include "landfall/adapters/onetbb.hpp"
#include "landfall/landfall.hpp"

namespace {

using namespace std::chrono_literals;

const landfall::Node* running = nullptr;

void complete_one_more() {
  running->drain([](const landfall::Completion&) { std::abort(); });
  std::this_thread::sleep_for(100ms);
}

void keep_a_backlog(const landfall::Completion& /*done*/) {
  running->drain(keep_a_backlog);
  std::this_thread::sleep_for(1ms);
}

[[noreturn]] void leave() {
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::atexit(complete_one_more);  // Registered first, so it runs after the destructors.
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, 3);
  static tbb::task_arena arena(3);
  static landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join({}, queue);
  running = &node;
  if (std::string_view(argv[1]) == "task") {
    // The worker that takes the task has started no callback. That is a known issue.
    node.drain([](const landfall::Completion&) {
      static tbb::task_group& group = *new tbb::task_group;
      group.run(leave);
      pause();
    });
    pause();
  }
  for (int chain = 0; chain < 64; ++chain) node.drain(keep_a_backlog);
  if (std::string_view(argv[1]) == "main") leave();
  node.drain([](const landfall::Completion&) { leave(); });
  pause();
}
