// The only worker fills the limit of pending operations, and then waits for one more send.
#include "common.hpp"

int main() {
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  static long word = 0;
  std::atomic<bool> has_returned = false;
  std::atomic<bool> has_posted = false;
  pool.submit([&] {
    node.receive(0, 0, {&word, sizeof word}, AtOnce([](Completion) {}));
    const Tag pending = max_pending_operations - (is_control() ? 1000 : 0);
    for (Tag tag = 1; tag < pending; ++tag) node.receive(0, tag, {}, [](Completion) {});
    has_posted = true;
    static const long sent = 1;
    const Completion done = block_on([&](auto then) {
      node.send(0, 0, {&sent, sizeof sent}, std::move(then));
    });
    say("result=%s", code_of(done));
    has_returned = true;
  });
  if (!await(60, [&] { return has_posted.load(); })) _exit(2);
  if (!await(20, [&] { return has_returned.load(); })) say("result=%s", "pending");
  _exit(0);
}
