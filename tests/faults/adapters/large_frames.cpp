// Callbacks keep a tile on the stack and run a parallel loop over it, after others have suspended.
#include <oneapi/tbb/parallel_for.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <landfall/adapters/onetbb.hpp>
#include <landfall/landfall.hpp>
#include <latch>

namespace {

thread_local int scratch = 0;
std::atomic<int> overwritten = 0;

[[gnu::noinline]] void kernel(int block, std::size_t bytes) {
  auto* const tile = static_cast<volatile char*>(alloca(bytes));
  scratch = block;
  const pid_t caller = gettid();
  tbb::parallel_for(0, 4, [&](int row) {
    tile[row] = 1;
    usleep(gettid() == caller ? 5'000 : 50'000);
  });
  if (scratch != block) ++overwritten;
}

}  // namespace

int main(int, char** argv) {
  const std::size_t bytes = std::atol(argv[1]) << 10;
  constexpr int threads = 3;
  constexpr int blocks = 40;
  const tbb::global_control most(tbb::global_control::max_allowed_parallelism, threads + 1);
  tbb::task_arena arena(threads, 0);
  landfall::onetbb::ArenaQueue queue(arena);
  auto node = landfall::Node::join(landfall::Options::from_environment(), queue);

  // Each thread suspends one task until the end, as the manual advises for a wait.
  std::latch started(threads);
  std::latch resumed(threads);
  for (int task = 0; task < threads; ++task) {
    arena.enqueue([&] {
      started.arrive_and_wait();
      tbb::task::suspend([&](tbb::task::suspend_point point) {
        node.receive(0, 0, {}, [point](landfall::Completion) { tbb::task::resume(point); });
      });
      resumed.count_down();
    });
  }
  started.wait();
  usleep(100'000);

  std::latch used(blocks);
  for (int block = 1; block <= blocks; ++block) {
    node.receive(0, block, {}, [&, block](landfall::Completion) {
      kernel(block, bytes);
      used.count_down();
    });
    node.send(0, block, {}, {});
    usleep(block % 2 == 1 ? 25'000 : 100'000);
  }
  used.wait();
  for (int task = 0; task < threads; ++task) node.send(0, 0, {}, {});
  resumed.wait();
  landfall::block_on_success([&](auto then) { node.drain(std::move(then)); });
  std::printf("overwritten=%d\n", overwritten.load());
}
