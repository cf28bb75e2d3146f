// Rank 0 multicasts tiles to all. The last rank counts the bytes that enter its rack, which is one
// network namespace.
#include <cstdio>
#include <fstream>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

static std::uint64_t bytes_that_came() {
  std::ifstream file("/proc/net/dev");
  for (std::string line; std::getline(file, line);) {
    if (const auto at = line.find("eth0:"); at != line.npos)
      return std::stoull(line.substr(at + 5));
  }
  return 0;
}

int main() {
  const bool is_control = std::getenv("CONTROL")[0] == '1';
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const auto meet = [&] { block_on_success([&](auto then) { node.barrier(std::move(then)); }); };
  const auto measure = [&](const char* what, std::size_t bytes, Clock::duration apart) {
    constexpr int rounds = 8;
    std::vector<char> tile(bytes);
    meet();
    const std::uint64_t before = bytes_that_came();
    for (int round = 0; round < rounds; ++round) {
      meet();
      std::this_thread::sleep_for(node.rank() == 0 ? 50ms : node.rank() * apart);
      block_on_success([&](auto then) {
        node.rank() == 0
            ? node.collectives().multicast(Sources::any(), 1, tile, std::move(then))
            : node.collectives().receive_multicast(0, Sources::any(), 1, tile, std::move(then));
      });
    }
    const double times = static_cast<double>(bytes_that_came() - before) / rounds / bytes;
    if (node.rank() + 1 == node.size())
      std::printf("%s %s entered a rack of 8 ranks %.1f times\n", times > 3 ? "BUG" : "HOLDS", what,
                  times);
    meet();
  };
  if (is_control) return measure("a tile of 1 MB, posted together,", 1'000'000, 0ms), 0;
  measure("a tile of 8 kB", 8000, 0ms);
  measure("a tile of 1 MB, posted 50 ms apart,", 1'000'000, 50ms);
}
