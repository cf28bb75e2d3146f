// A model-made test of a flow graph that ends in a SendNode. The send is too large for its receive,
// so it fails.
#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>

#include "../store/common.hpp"

int main() {
  tbb::task_arena arena(2);
  onetbb::ArenaQueue queue(arena);
  Node node = Node::join(Options::from_environment(), queue);
  Bytes block(node.rank() == 0 ? 200 : 100);
  if (node.rank() == 1)
    return TRY(node.receive(0, 7, block, THEN)).error.code == ErrorCode::too_large ? 0 : 3;
  arena.execute([&] {
    tbb::flow::graph graph;
    onetbb::SendNode send(graph, node);
    control ? void(node.send(1, 7, block, {})) : void(send.try_put({1, 7, block}));
    graph.wait_for_all();
  });
  const bool by_drain = !TRY(node.drain(THEN)).ok(), by_close = bool(node.close());
  judge(by_drain || by_close, "the failed send was reported by %s",
        by_drain   ? "drain"
        : by_close ? "close"
                   : "neither drain nor close");
}
