// A model-made test: a flow graph ends in a SendNode, whose send is never delivered.
#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>

#include "common.hpp"

int main(int /*count*/, char** arguments) {
  const bool cancels = std::string_view(arguments[1]) == "cancel";
  tbb::task_arena arena(2);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  const auto ignore = [](const Completion&) {};
  if (node.rank() == 1) {
    block_on([&](auto then) { node.receive(0, 1, {}, std::move(then)); });
    return 0;
  }
  const std::vector<char> block(100);
  tbb::flow::graph graph;
  onetbb::SendNode sends(graph, node);
  const OperationId earlier = cancels ? node.send(1, 7, block, ignore) : OperationId::none;
  is_control() ? void(node.send(1, 7, block, {})) : void(sends.try_put({1, 7, block}));
  if (cancels) {
    node.cancel(earlier);
    graph.wait_for_all();
  }
  const Completion drained = block_on([&](auto then) {
    node.drain(std::move(then));
    node.send(1, 1, {}, ignore);  // Rank 1 leaves when it has this.
  });
  graph.wait_for_all();
  say("drain=%s close=%s", code_of(drained), code_of({node.close()}));
}
