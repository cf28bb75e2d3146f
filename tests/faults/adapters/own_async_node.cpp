// A model-made test: a graph that lives inside a task is cancelled, and its send then fails.
#include <oneapi/tbb/parallel_for.h>

#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>

#include "../exits/common.hpp"

int main(int count, char** /*arguments*/) {
  namespace flow = tbb::flow;
  using Sender = flow::async_node<Tag, Completion>;
  tbb::task_arena arena(3);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  const std::vector<char> block(100);
  const auto solve = [&] {
    flow::graph graph;
    Sender sends(graph, flow::unlimited, [&](Tag tag, Sender::gateway_type& gateway) noexcept {
      node.send(0, tag, block, onetbb::put_into(gateway));
    });
    flow::queue_node<Completion> buffer(graph);
    flow::function_node<Completion> check(graph, flow::serial, [](const Completion& done) {
      if (!done.ok()) say("heard=%s", code_of(done));
    });
    make_edge(sends, buffer);
    make_edge(buffer, check);
    graph.wait_for_all();
    sends.try_put(1);
    graph.cancel();
    node.receive(0, 1, {}, [](const Completion& done) { say("receive=%s", code_of(done)); });
    graph.wait_for_all();
  };
  tbb::task_group group;
  if (is_control()) {
    solve();
  } else if (count > 1) {
    tbb::parallel_for(0, 1, [&](int) { solve(); });
  } else {
    group.run_and_wait(solve);
  }
  say("drain=%s", code_of(block_on([&](Callback then) { node.drain(std::move(then)); })));
}
