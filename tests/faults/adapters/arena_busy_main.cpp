// A model-made test of flow graph nodes with a priority that wait for a callback, while the main
// thread computes until they are done. In the control, or with the argument "sleeps", it sleeps.
#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/task_group.h>

#include <landfall/adapters/onetbb.hpp>

#include "../store/common.hpp"

int main(int, char** argv) {
  const bool computes = !control && argv[1] == std::string("computes");
  constexpr int threads = 2;
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, threads + 1);
  tbb::task_arena arena(threads, 0);
  onetbb::ArenaQueue queue(arena);
  Node node = Node::join(Options::from_environment(), queue);
  if (node.rank() == 0) {
    pause_for(1);
    for (int tag = 0; tag < threads; ++tag) AWAIT(node.send(1, tag, {}, THEN));
    return 0;
  }
  std::atomic<int> ended = 0;
  const auto work = [&](int tag) {
    tbb::task_group group;
    // The wait ends as the callback is destroyed.
    node.receive(0, tag, {}, AtOnce([held = group.defer([] {})](const Completion&) {}));
    group.wait();
    ++ended;
  };
  const auto graph = arena.execute([] { return std::make_unique<tbb::flow::graph>(); });
  tbb::flow::function_node<int> stage(*graph, tbb::flow::unlimited, work,
                                      tbb::flow::node_priority_t{1});
  for (int tag = 0; tag < threads; ++tag) stage.try_put(tag);
  for (const double end = now() + 13; ended < threads && now() < end;)
    if (!computes) pause_for(0.1);
  judge(ended == threads, "%d of %d nodes had their callbacks within 12 s", +ended, threads);
  _exit(0);
}
