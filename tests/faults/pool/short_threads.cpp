// In each round, rank 1 runs three tasks at once and the others one. Each task takes 50 ms of the
// rank's one core, on a thread of its own. With an argument, the threads last for many rounds.
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

namespace {

void run_task(const Node& node) {
  const auto cpu_time = [] {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1s + now.tv_nsec * 1ns;
  };
  const auto began = Clock::now();
  for (const auto end = cpu_time() + 50ms; cpu_time() < end;) continue;
  node.note_work(50ms, Clock::now() - began);
}

}  // namespace

int main(int count, char**) {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node);
  const int rounds = count > 1 ? 100'000 : 1;
  run_in_views(node, [&](const View& view) {
    block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); });
    for (std::uint64_t step = 0;; ++step) {
      std::vector<std::jthread> threads;
      threads.reserve(3);
      for (int each = 0; each < (node.rank() == 1 ? 3 : 1); ++each) {
        threads.emplace_back([&] {
          for (int round = 0; round < rounds; ++round) run_task(node);
        });
      }
      threads.clear();
      block_on_success([&](auto done) { checkpoints.save(step, {}, std::move(done)); });
    }
  });
}
