// A model-made test of a drain in a fresh view. In the view before, rank 1 had a contribution with
// no callback pending.
#include "common.hpp"

int main() {
  static std::array<long, 1> value{5};
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  const View first = next_view(node);
  if (node.rank() == 1)
    control ? void(first.channel().send(0, 7, value, {}))
            : first.collectives().contribute(0, 7, value, Reduce::sum, {});
  const View second = next_view(node);
  AWAIT(second.collectives().barrier(THEN));
  const Completion drained = TRY(node.drain(THEN));
  if (node.rank() == 1)
    judge(drained.ok(), "a drain in the healthy view %lu gave: %s", second.number(),
          drained.ok() ? "success" : drained.error.message.c_str());
  AWAIT(second.collectives().barrier(THEN));
}
