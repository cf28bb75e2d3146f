// A model-made test of OpenMP tasks that need thread 0, in a team of two.
#include <future>
#include <landfall/adapters/openmp.hpp>

#include "../core/common.hpp"

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  openmp::TeamQueue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  std::promise<int> result;
  const auto in_a_later_callback = [&](const openmp::Finish& finish) {
    node.receive(0, 1, {}, [&](const Completion&) {
#pragma omp task if (!is_control()) default(shared)
      result.set_value(1);
    });
    node.send(0, 1, {}, [](const Completion&) {});
    say("result=%d", result.get_future().get());
    finish({});
  };
  const auto in_a_sibling = [&](const openmp::Finish& finish) {
#pragma omp task default(shared)
    block_on_success([&](auto then) { node.receive(0, 1, {}, std::move(then)); });
#pragma omp task if (!is_control()) default(shared)
    node.send(0, 1, {}, [](const Completion&) {});
    finish({});
  };
  name == "future" ? queue.run(in_a_later_callback, 2) : queue.run(in_a_sibling, 2);
  say("%s", "done");
}
