// Rank 0 reduces one number into a page that takes 20 s to come in, as from a file server that
// hangs. Meanwhile all ranks sum 1 MB of ordinary memory on another channel. With "stop", rank 1 is
// then stopped.
#include "slow_page.hpp"

int main(int, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool is_control = std::getenv("CONTROL")[0] == '1', stops = argv[1] == std::string("stop");
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  Collectives first(node.channel(1)), second(node.channel(2));
  static const std::array one{1.0};
  if (node.rank() == 0) {
    first.reduce(1, 7, std::span(slow_page(is_control ? 0s : 20s), 1), Reduce::sum,
                 [](Completion) {});
  } else {
    block_on_success([&](auto then) { first.contribute(0, 7, one, Reduce::sum, std::move(then)); });
  }
  std::this_thread::sleep_for(500ms);

  std::vector<double> values(128 << 10, 1.0);
  if (stops && node.rank() == 1) {
    std::thread([] {
      std::this_thread::sleep_for(500ms);
      std::ignore = std::system("(sleep 21; kill -CONT $PPID) & kill -STOP $PPID");
    }).detach();
  }
  const Clock::time_point began = Clock::now();
  Completion done;
  do {
    done = block_on([&](auto then) { second.allreduce(values, Reduce::max, std::move(then)); });
  } while (stops && done.ok());
  const double seconds = std::chrono::duration<double>(Clock::now() - began).count();
  if (node.rank() == 0 && stops)
    std::printf("%s a sum of ordinary memory failed %.1f s after its peer was stopped\n",
                seconds > 10.5 ? "BUG" : "HOLDS", seconds - 0.5);
  if (node.rank() == 0 && !stops)
    std::printf("%s a sum of ordinary memory on another channel took %.2f s\n",
                seconds > 5 ? "BUG" : "HOLDS", seconds);
  std::ignore = Error(node.close());
  _exit(0);
}
