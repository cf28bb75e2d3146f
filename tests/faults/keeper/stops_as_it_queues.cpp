// Rank 4 sends rank 3 a record. Rank 3's ready queue stops its process as it is given that receive.
#include <atomic>
#include <csignal>
#include <cstdio>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;

namespace {

struct Queue final : ReadyQueue {
  ThreadPool pool{1};
  std::atomic<bool> stops = false;

  void push(Batch batch) noexcept override {
    if (stops.exchange(false)) {
      std::puts("stops");
      std::raise(SIGSTOP);
    }
    pool.push(std::move(batch));
  }
};

}  // namespace

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Queue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  std::printf("joined %u.%u\n", node.rank(), node.generation());
  long record = 0;
  if (node.generation() == 0 && node.rank() == 3) {
    queue.stops = true;
    node.receive(4, 1, std::span(&record, 1),
                 [](const Completion& done) { std::puts(done.ok() ? "received" : "failed"); });
  }
  if (node.generation() == 0 && node.rank() == 4)
    node.send(3, 1, std::span(&record, 1), [](const Completion&) {});
  std::this_thread::sleep_for(std::chrono::minutes(5));
}
