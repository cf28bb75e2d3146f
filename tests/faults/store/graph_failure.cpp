// A model-made test of a flow graph that hears of a failed send, and cancels itself for that
// reason.
#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>

#include "common.hpp"

int main() {
  tbb::task_arena arena(4);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  const Bytes block(100);
  int wrong = 0;
  int rounds = 0;
  for (const double end = now() + 20; wrong == 0 && now() < end; ++rounds) {
    std::atomic<bool> is_heard = false;
    tbb::flow::graph graph;
    onetbb::SendNode sends(graph, node);
    tbb::flow::function_node<Completion> check(graph, tbb::flow::unlimited,
                                               [&](const Completion& done) noexcept {
                                                 is_heard = !done.ok();
                                                 if (!control) graph.cancel();
                                               });
    tbb::flow::make_edge(sends, check);
    tbb::flow::function_node<Tag, onetbb::Send> make(graph, tbb::flow::unlimited, [&](Tag tag) {
      return onetbb::Send{0, tag, block};
    });
    tbb::flow::make_edge(make, sends);
    make.try_put(7);
    node.receive(0, 7, {}, [](const Completion&) {});  // It is too small, which fails the send.
    graph.wait_for_all();
    if (!is_heard) quit("the graph heard nothing");
    wrong += TRY(node.drain(THEN)).ok() || !TRY(node.drain(THEN)).ok() ? 1 : 0;
  }
  judge(wrong == 0, "%d of %d failed sends did not fail exactly one drain", wrong, rounds);
}
