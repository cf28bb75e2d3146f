// Many callbacks each wait in a task group, until a later callback releases them all.

#include "landfall/adapters/onetbb.hpp"

#include <oneapi/tbb/task_group.h>

#include <latch>
#include <vector>

#include "landfall/landfall.hpp"

int main() {
  constexpr int count = 50'000;
  std::vector<tbb::task_handle> held;
  std::latch finished(count);
  tbb::task_arena alone(1, 0);
  landfall::onetbb::ArenaQueue queue(alone);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  for (int i = 0; i < count; ++i) {
    node.drain([&](const landfall::Completion&) {
      tbb::task_group group;
      held.push_back(group.defer([] {}));
      group.wait();
      finished.count_down();
    });
  }
  node.drain([&](const landfall::Completion&) { held.clear(); });
  finished.wait();
}
