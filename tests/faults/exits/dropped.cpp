// A model-made test of a `Pending` that is dropped at once, and whose operation fails at once.

#include <landfall/coroutine.hpp>

#include "common.hpp"

int main(int /*count*/, char** arguments) {
  constexpr int rounds = 200;
  const bool is_send = std::string(arguments[1]) == "send";
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  static char byte = 0;
  if (node.rank() == 1) {
    for (int i = 0; i < rounds && !is_send; ++i)
      block_on([&](auto then) { node.send(0, 7, {"too long", 8}, std::move(then)); });
    return 0;
  }
  if (is_send) block_on([&](auto then) { node.receive(1, 7, {}, std::move(then)); });
  int successes = 0;
  for (int i = 0; i < rounds; ++i) {
    sleep_for(2ms);
    if (is_control()) {
      is_send ? node.send(1, 7, {&byte, 1}, {}) : node.receive(1, 7, {&byte, 1}, {});
    } else {
      std::ignore =
          is_send ? async_send(node, 1, 7, {&byte, 1}) : async_receive(node, 1, 7, {&byte, 1});
    }
    if (block_on([&](auto then) { node.drain(std::move(then)); }).ok()) ++successes;
    // A failure that comes late must not count for the next round.
    sleep_for(2ms);
    block_on([&](auto then) { node.drain(std::move(then)); });
  }
  say("successes=%d", successes);
}
