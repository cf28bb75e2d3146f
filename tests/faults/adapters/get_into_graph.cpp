// A model-made test: a graph drops the completion of a get, whose owner leaves before it publishes.
#include <landfall/adapters/flow_graph.hpp>

#include "../exits/common.hpp"

int main() {
  using Getter = tbb::flow::async_node<BlockKey, Completion>;
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  const Store store(node.channel(1));
  block_on_success([&](Callback then) { node.barrier(std::move(then)); });
  if (node.rank() == 1) return 0;
  tbb::flow::graph graph;
  Getter gets(graph, tbb::flow::unlimited, [&](BlockKey key, Getter::gateway_type& gateway) {
    if (is_control()) {
      node.receive(1, key, {}, onetbb::put_into(gateway));
      return;
    }
    store.get(1, key, [put = onetbb::put_into(gateway)](Completion done, const Pinned&) mutable {
      put(std::move(done));
    });
  });
  gets.try_put(7);
  graph.wait_for_all();
  say("drain=%s", code_of(block_on([&](Callback then) { node.drain(std::move(then)); })));
}
