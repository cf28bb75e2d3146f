// Rank 0 prints LINES lines and flushes them. Once the file `hold` is gone, all make the final
// commit. The rank that KILLED names is then ended by SIGKILL, as by a lack of memory.
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;

namespace {

long number(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stol(text) : -1;
}

}  // namespace

int main() try {
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  const auto next = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
  if (next.error) throw Exception(next.error.code, next.error.message);
  for (long line = 0; node.rank() == 0 && line < number("LINES"); ++line)
    std::printf("result %092ld\n", line);
  std::fflush(stdout);
  block_on_success([&](auto then) { next.view.collectives().barrier(std::move(then)); });
  std::ofstream("printed") << '\n';
  while (std::filesystem::exists("hold"))
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  block_on_success([&](auto then) { next.view.commit({.number = final_commit}, std::move(then)); });
  std::ofstream("committed") << '\n';
  if (number("KILLED") == node.rank()) std::raise(SIGKILL);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "reporter: %s\n", failure.what());
  return 1;
}
