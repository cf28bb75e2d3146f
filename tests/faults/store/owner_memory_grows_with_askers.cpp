// Every other rank has 50,000 gets of rank 0's blocks of 8 kB pending at once. Rank 0 may grow by
// 240 MiB at most.
#include <cstdio>
#include <fstream>
#include <landfall/landfall.hpp>
#include <semaphore>

using namespace landfall;

static long megabytes(const std::string& field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stol(line.substr(field.size())) / 1024;
  }
  return 0;
}

int main(int, char** argv) {
  const int gets = std::stoi(argv[1]), at_once = std::getenv("CONTROL")[0] == '1' ? 100 : gets;
  constexpr BlockKey keys = 100;
  static const std::vector<char> block(8000, 'x');
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const auto meet = [&] { block_on_success([&](auto then) { node.barrier(std::move(then)); }); };
  const Store store(node.channel(1));
  for (BlockKey key = 0; key < keys && node.rank() == 0; ++key)
    store.publish(key, block, [](Completion) {});
  meet();
  const long before = megabytes("VmHWM:");
  std::counting_semaphore<> room(at_once);
  for (int number = 0; number < gets && node.rank() > 0; ++number) {
    room.acquire();
    store.get(0, number % keys, [&](Completion done, const Pinned&) {
      if (!done.ok()) std::printf("ERROR %s\n", done.error.message.c_str());
      room.release();
    });
  }
  for (int left = at_once; left > 0; --left) room.acquire();
  meet();
  const long grown = megabytes("VmHWM:") - before;
  if (node.rank() == 0)
    std::printf("%s %u askers with %d gets pending each made the owner grow by %ld MiB\n",
                grown > 240 ? "BUG" : "HOLDS", node.size() - 1, at_once, grown);
}
