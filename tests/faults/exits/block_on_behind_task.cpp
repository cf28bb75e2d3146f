// The pool's one worker is in a task that lasts until the main thread tells it to stop. The main
// thread sends a record with no callback, and waits for a drain. No callback of the program's is
// ever queued.
#include "common.hpp"

int main() {
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  long word = 1;
  if (node.rank() == 1) {
    block_on_success(
        [&](auto then) { node.receive(0, 1, MutableBuffer(&word, 8), std::move(then)); });
    return 0;
  }
  std::atomic<bool> must_stop = false;
  pool.submit([&] { await(15, [&] { return must_stop.load(); }); });
  sleep_for(100ms);
  const double began = seconds();
  if (is_control()) {
    node.send(1, 1, ConstBuffer(&word, 8), AtOnce([](Completion) {}));
  } else {
    node.send(1, 1, ConstBuffer(&word, 8), {});
  }
  const Completion drained = block_on([&](auto then) { node.drain(std::move(then)); });
  say("drain=%s waited_ms=%.0f", code_of(drained), (seconds() - began) * 1e3);
  must_stop = true;
  std::ignore = static_cast<bool>(node.close());
  sleep_for(100ms);
}
