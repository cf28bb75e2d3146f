// Rank 0 has lowered workers, whose tasks ask for blocks and then use the heap. Meanwhile its
// ordinary threads compute. Rank 1 times sends to rank 0, which need no worker there.
#include <array>

#include "common.hpp"

namespace {

constexpr unsigned workers = 6;
constexpr BlockKey blocks = 100;
const std::array<char, 4000> block{};

void time_sends(Node& node, const Store& store) {
  for (BlockKey key = 0; key < blocks; ++key) store.publish(key, block, [](Completion) {});
  double slowest = 0;
  Completion done;
  for (const double end = now() + 30; now() < end && done.ok(); pause_for(0.001)) {
    const double began = now();
    done = TRY(node.send(0, 1, block, THEN));
    slowest = std::max(slowest, now() - began);
  }
  judge(done.ok() && slowest < 4, "the slowest send took %.2f s, and gave %s", slowest,
        name_of(done.error.code).data());
}

void run_task(ThreadPool& pool, const Store& store) {
  thread_local BlockKey next = 0;
  for (int n = 0; n < 16; ++n)
    store.get(1, next++ % blocks, [](const Completion&, const Pinned&) {});
  for (int n = 0; n < 20'000; ++n) {
    void* volatile scratch = std::malloc(2000 + n % 3000);
    std::free(scratch);
  }
  pool.submit([&] { run_task(pool, store); });
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  const Options options = Options::from_environment();
  const bool is_lowered = options.rank == 0 && !control;
  ThreadPool pool(workers, is_lowered ? WorkerClass::background : WorkerClass::normal);
  Node node = Node::join(options, pool);
  const Store store(node.channel(1));
  if (node.rank() == 1) {
    time_sends(node, store);
    std::ofstream("finished") << "yes\n";
    _exit(0);
  }
  node.subscribe(1, {}, [](Message) {}, {}, {.at_once = true});
  for (unsigned n = 0; n < workers; ++n) pool.submit([&] { run_task(pool, store); });
  pause_for(0.3);
  for (long n = 0; n < argument(0); ++n) {
    std::thread([] {
      for (volatile long sum = 0;;) sum = sum + 1;
    }).detach();
  }
  while (access("finished", F_OK) != 0) pause_for(0.05);
  _exit(0);
}
