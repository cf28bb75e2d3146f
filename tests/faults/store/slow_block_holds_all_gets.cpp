// Rank 0 publishes a small block whose page takes 15 s to come in, and rank 1 asks for it.
// Then each rank gets a block of ordinary memory from the other.
#include "slow_page.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  const Store store(node.channel(1));
  static const std::vector<char> ordinary(1 << 20, 'x');
  store.publish(2, ordinary, [](Completion) {});
  if (node.rank() == 0)
    store.publish(1, std::span(slow_page(std::getenv("CONTROL")[0] == '1' ? 0s : 15s), 512),
                  [](Completion) {});
  if (node.rank() == 1) store.get(0, 1, [](Completion, const Pinned&) {});
  std::this_thread::sleep_for(1s);

  const Clock::time_point began = Clock::now();
  const auto [done, block] = block_on<std::pair<Completion, Pinned>>(
      [&](auto then) { store.get(1 - node.rank(), 2, std::move(then)); });
  const double seconds = std::chrono::duration<double>(Clock::now() - began).count();
  if (!done.ok())
    std::printf("ERROR %s\n", done.error.message.c_str());
  else
    std::printf("%s rank %u's get of another key took %.2f s\n", seconds > 5 ? "BUG" : "HOLDS",
                node.rank(), seconds);
  block_on([&](auto then) { node.barrier(std::move(then)); });
  std::ignore = Error(node.close());
  _exit(0);
}
