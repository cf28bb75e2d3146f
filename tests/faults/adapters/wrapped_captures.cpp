// A model-made test of OpenMP tasks that use what their callback captured. The program posts
// through a layer of its own, which takes a std::function. That layer is this file with -DLAYER.
#include "../store/common.hpp"

void post(Node& node, Tag tag, std::function<void(Completion)> then);

#ifdef LAYER
void post(Node& node, Tag tag, std::function<void(Completion)> then) {
  node.receive(0, tag, {}, std::move(then));
}
#else
#include <landfall/adapters/openmp.hpp>

constexpr int blocks = 100;
static std::atomic<int> right;

int main() {
  openmp::TeamQueue queue;
  Node node = Node::join(Options::from_environment(), queue);
  const auto start = [&](const openmp::Finish& finish) {
    for (Tag tag = 0; tag < blocks; ++tag) {
      const auto use = [tag, twice = 2 * tag + 1, sum = 3 * tag + 1](const Completion& done) {
        must(done);
#pragma omp task
        pause_for(0.002), right += tag + twice == sum;
      };
      if (node.rank() == 0) node.send(1, tag, {}, must);
      if (node.rank() == 1) post(node, tag, use);
    }
    node.drain([finish](const Completion& done) { finish(done); });
  };
  must(queue.run(start, 3));
  if (node.rank() == 1)
    judge(right == blocks, "run succeeded, and %d of %d tasks saw their captures", +right, blocks);
}
#endif
