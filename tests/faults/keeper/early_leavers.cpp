// Two ranks exchange messages for longer than a lease lasts. The others leave without a close.
#include <unistd.h>

#include <cstdio>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

int main() {
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  const Rank far = node.size() / 2;
  if (node.rank() != 0 && node.rank() != far) {
    std::this_thread::sleep_for(1s);
    _exit(0);
  }
  for (int step = 0; step < 120; ++step) {
    char byte = 0;
    const auto done = block_on<Completion>([&](auto then) {
      if (node.rank() == 0) return void(node.send(far, 1, ConstBuffer(&byte, 1), std::move(then)));
      node.receive(0, 1, MutableBuffer(&byte, 1), std::move(then));
    });
    if (!done.ok()) {
      std::printf("step %d: %s\n", step, done.error.message.c_str());
      return 1;
    }
    std::this_thread::sleep_for(100ms);
  }
}
