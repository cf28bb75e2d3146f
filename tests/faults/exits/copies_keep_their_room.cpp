// Each of rank 0's four workers runs a task that sends 10,000 records of 4 KiB by send_copy, with
// no callback. On no_room it waits for a drain with block_on, and tries again.
#include "common.hpp"

int main() {
  ThreadPool pool(4);
  Node node = Node::join(Options::from_environment(), pool);
  auto* const shared = shared_counters();
  if (node.rank() == 1) {
    node.subscribe_range({}, {}, [&](Message) { ++shared[1]; });
    return !await(60, [&] { return shared[0] == 1; });
  }
  std::atomic<long> accepted = 0, drains = 0, tasks = 4;
  std::atomic<bool> gives_up = false;
  for (Tag tag = 0; tag < 4; ++tag) {
    pool.submit([&, tag] {
      static const char record[4096]{};
      for (int n = 0; n < 10'000 && !gives_up;) {
        Callback none = is_control() ? Callback(AtOnce([](Completion) {})) : Callback();
        if (node.send_copy(1, tag, record, std::move(none)) == ErrorCode::ok) {
          ++n, ++accepted;
          continue;
        }
        block_on_success([&](auto then) { node.drain(std::move(then)); });
        ++drains;
        sleep_for(1ms);
      }
      --tasks;
    });
  }
  const bool has_finished = await(20, [&] { return tasks == 0; });
  sleep_for(200ms);
  say("finished=%d accepted=%ld received=%ld drains=%ld", has_finished, accepted.load(),
      shared[1].load(), drains.load());
  gives_up = true;
  await(10, [&] { return tasks == 0; });
  block_on_success([&](auto then) { node.drain(std::move(then)); });
  shared[0] = 1;
}
