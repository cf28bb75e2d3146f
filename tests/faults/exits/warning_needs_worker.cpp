// Rank 0's one worker waits in block_on for a message that rank 1 never sends. There is no log
// sink.
#include "common.hpp"

int main() {
  ThreadPool pool(is_control() ? 2 : 1);
  Node node = Node::join(Options::from_environment(), pool);
  static long word = 0;
  if (node.rank() == 0)
    pool.submit([&] {
      block_on([&](auto then) { node.receive(1, 1, MutableBuffer(&word, 8), std::move(then)); });
    });
  sleep_for(node.rank() == 0 ? 10s : 11s);
  if (node.rank() == 0) std::fputs("over=1\n", stderr);
  std::ignore = static_cast<bool>(node.close());
  sleep_for(200ms);
}
