// A model-made test: one rank's first post gets a bad buffer from `supply_buffer`, and fails. That
// rank then cancels it, as a runtime does with every transfer of a task that it gives up.
#include <array>
#include <future>

#include "common.hpp"

int main(int /*count*/, char** arguments) {
  const Rank culprit = std::string_view(arguments[1]) == "send" ? 0 : 1;
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  std::array values = node.rank() == 0 ? std::array{111, 222} : std::array{0, 0};
  std::array<std::promise<Completion>, 2> results;
  const auto post = [&](int n, PostOptions options) {
    auto then = [&results, n](Completion done) { results[n].set_value(std::move(done)); };
    return node.rank() == 0 ? node.send(1, 7, {&values[n], sizeof(int)}, then, options)
                            : node.receive(0, 7, {&values[n], sizeof(int)}, then, options);
  };
  if (node.rank() == culprit) {
    const OperationId first = post(0, {.buffer_follows = true});
    if (culprit == 0) node.supply_buffer(first, std::array{ConstBuffer(nullptr, sizeof(int))});
    if (culprit == 1) node.supply_buffer(first, std::array{MutableBuffer(nullptr, sizeof(int))});
    say("refusal=%s", code_of(results[0].get_future().get()));
    if (!is_control()) node.cancel(first);
  }
  meet(node);
  if (node.rank() != culprit) post(0, {});
  post(1, {});
  if (node.rank() != culprit) results[0].get_future().wait();
  if (node.rank() == culprit) results[1].get_future().wait();
  meet(node);
  (void)node.close();
  block_on([&](auto then) { node.drain(std::move(then)); });
  if (node.rank() == 1) say("received=%d,%d", values[0], values[1]);
}
