// Rank 0 has many sums of one number pending, which the others have not entered. Then rank 1 is
// stopped. If they are refused, it has as many as are accepted.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

int main(int, char** argv) {
  const bool is_control = std::getenv("CONTROL")[0] == '1';
  const std::string kind = is_control ? "receive" : argv[1];
  std::uint64_t count = std::stoull(argv[2]);
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  int pid = getpid();
  if (node.rank() > 0) {
    if (node.rank() == 1)
      block_on([&](auto then) { node.send(0, 0, std::span(&pid, 1), std::move(then)); });
    block_on([&](auto then) { node.receive(0, 0, {}, std::move(then)); });
    _exit(0);
  }
  block_on([&](auto then) { node.receive(1, 0, std::span(&pid, 1), std::move(then)); });
  std::vector<double> values(count);
  std::atomic<std::uint64_t> failed = 0;
  std::atomic<std::uint64_t> first_refused = count;
  const auto post_all = [&](const Channel& channel) {
    Collectives group(channel);
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::span value(&values[i], 1);
      const auto note = [&, i](const Completion& done) {
        if (done.error.code == ErrorCode::no_room && i < first_refused) first_refused = i;
        failed += !done.ok();
      };
      if (kind == "receive") channel.receive(Sources::any(), i, value, note);
      if (kind == "reduce") group.reduce(Sources::any(), i, value, Reduce::sum, note);
      if (kind == "allreduce") group.allreduce(value, Reduce::sum, note);
    }
    std::this_thread::sleep_for(2s);
  };
  post_all(node.channel(1));
  if (failed > 0) {
    while (failed < count) std::this_thread::sleep_for(10ms);
    if (first_refused < count / 4) return std::puts("ERROR the limit is far too low");
    failed = 0;
    count = first_refused;
    post_all(node.channel(2));
  }
  if (failed > 0) return std::puts("ERROR some failed before the fault");
  kill(pid, SIGSTOP);
  const Clock::time_point stopped_at = Clock::now();
  while (failed < count && Clock::now() < stopped_at + 60s) std::this_thread::sleep_for(10ms);
  const double seconds = std::chrono::duration<double>(Clock::now() - stopped_at).count();
  std::printf("%s on %u ranks, the last of %lu %ss failed %.1f s after a peer was stopped\n",
              seconds > 10 ? "BUG" : "HOLDS", node.size(), failed.load(), kind.c_str(), seconds);
  std::fflush(stdout);
  kill(pid, SIGCONT);
  _exit(0);
}
