// Rank 1 gets a header and then a body for each of COUNT blocks. Rank 0 sends all headers, and a
// moment later all bodies. The work on a block waits in a task_group for the callback of its body.
// The first argument says where that work runs:
//   priority   in a flow graph node that has a priority
//   plain      in a flow graph node that has none
#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/task_group.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/onetbb.hpp>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

int main(int, char** argv) {
  const std::string where = argv[1];
  const int count = std::atoi(argv[2]), threads = std::atoi(argv[3]);
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, threads + 1);
  tbb::task_arena arena(threads, 0);
  landfall::onetbb::ArenaQueue queue(arena);
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  std::vector<long> values(2 * count);
  const auto slot = [&](int tag) { return std::span(values).subspan(tag, 1); };

  if (node.rank() == 0) {
    std::this_thread::sleep_for(500ms);
    for (int tag = 0; tag < 2 * count; ++tag) {
      if (tag == count) std::this_thread::sleep_for(1s);
      values[tag] = 1;
      // Headers come one by one, as those of a sender that computes would.
      if (tag < count)
        landfall::block_on([&](auto then) { node.send(1, tag, slot(tag), std::move(then)); });
      else
        node.send(1, tag, slot(tag), [](auto) {});
    }
    landfall::block_on([&](auto then) { node.drain(std::move(then)); });
    std::puts("all is sent");
    return 0;
  }

  std::atomic<int> begun = 0, ended = 0;
  const auto work = [&](int block) {
    ++begun;
    tbb::task_group group;
    // The wait ends as the callback is destroyed.
    node.receive(0, count + block, slot(count + block),
                 landfall::AtOnce([held = group.defer([] {})](auto) {}));
    group.wait();
    ++ended;
  };
  std::optional<tbb::flow::graph> graph;
  arena.execute([&] { graph.emplace(); });
  tbb::flow::function_node<int> stage(*graph, tbb::flow::unlimited, work,
                                      where == "priority" ? 1 : tbb::flow::no_priority);
  for (int block = 0; block < count; ++block) {
    node.receive(0, block, slot(block), [&, block](auto) { stage.try_put(block); });
  }
  // It gives up once nothing has moved for 12 s.
  for (int quiet = 0, last = 0; ended < count && quiet < 120; std::this_thread::sleep_for(100ms))
    quiet = std::exchange(last, begun + ended) == begun + ended ? quiet + 1 : 0;
  std::printf("%s: %d of %d tasks began, %d ended, and %ld bodies are in their buffers\n",
              ended == count ? "done" : "STUCK", begun.load(), count, ended.load(),
              std::count(values.begin() + count, values.end(), 1));
  std::fflush(stdout);
  if (ended < count) std::_Exit(1);
  graph->wait_for_all();
}
