// A flow graph sums the blocks that the previous rank's graph fills.
// landfall run -n 2 -- build/release/bin/onetbb_example
#include <atomic>
#include <cstdint>
#include <iostream>
#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>
#include <landfall/landfall.hpp>
#include <numeric>
#include <vector>

int main() {
  using landfall::Completion, landfall::Tag;
  constexpr Tag blocks = 100;
  std::vector outbox(blocks, std::vector<std::uint64_t>(512));
  std::vector inbox = outbox;
  std::atomic<std::uint64_t> sum = 0;
  std::atomic<int> failures = 0;

  tbb::task_arena arena;
  landfall::onetbb::ArenaQueue queue(arena);
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  const landfall::Rank next = (node.rank() + 1) % node.size();
  const landfall::Rank previous = (node.rank() + node.size() - 1) % node.size();

  const auto succeeded = [&](const Completion& done) {
    if (!done.ok() && failures++ == 0) std::cerr << done.error.message << '\n';
    return done.ok();
  };
  arena.execute([&] {
    using tbb::flow::function_node, tbb::flow::unlimited;
    tbb::flow::graph graph;
    function_node<Tag, landfall::onetbb::Send> fill(graph, unlimited, [&](Tag tag) {
      std::iota(outbox[tag].begin(), outbox[tag].end(), tag);
      return landfall::onetbb::Send{next, tag, outbox[tag]};
    });
    landfall::onetbb::SendNode send(graph, node);
    function_node<Completion, bool> sent(graph, unlimited, succeeded);
    landfall::onetbb::ReceiveNode receive(graph, node);
    function_node<Completion> add(graph, unlimited, [&](const Completion& done) {
      if (succeeded(done)) sum += std::reduce(inbox[done.tag].begin(), inbox[done.tag].end());
    });
    make_edge(fill, send);
    make_edge(send, sent);
    make_edge(receive, add);

    for (Tag tag = 0; tag < blocks; ++tag) {
      receive.try_put({previous, tag, inbox[tag]});
      fill.try_put(tag);
    }
    graph.wait_for_all();
  });
  if (failures > 0) return 1;
  std::cout << "sum " << sum << '\n';
}
