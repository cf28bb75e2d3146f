// Things that a callback on one of oneTBB's workers may do. The argument names one.

#include "landfall/adapters/onetbb.hpp"

#include <oneapi/tbb/task_group.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "landfall/landfall.hpp"

namespace {

using landfall::Node;

void in_a_callback(const Node& node, auto work) {
  landfall::block_on([&](landfall::Callback then) {
    node.drain([&work, then = std::move(then)](landfall::Completion done) mutable {
      work();
      then(std::move(done));
    });
  });
}

bool leave_signals_open(const Node& node) {
  sigset_t blocked;
  in_a_callback(node, [&] { pthread_sigmask(SIG_BLOCK, nullptr, &blocked); });
  if (sigismember(&blocked, SIGTERM) == 0) return true;
  std::fputs("the program's worker blocks signals\n", stderr);
  return false;
}

/// One callback starts a task in the program's group, and a later one cancels its own context.
bool keep_a_cancel_local(const Node& node, tbb::task_arena& arena) {
  tbb::task_group group;
  std::atomic<int> ran = 0;
  in_a_callback(node, [&] { group.run([&] { ++ran; }); });
  in_a_callback(node, [] { tbb::task::current_context()->cancel_group_execution(); });
  arena.execute([&] {
    group.run([&] { ++ran; });
    group.wait();
  });
  if (ran < 2) std::fputs("the program's task was dropped\n", stderr);
  return ran == 2;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  using landfall::onetbb::Waker;
  const std::string_view use = argv[1];
  tbb::task_arena arena(2);
  landfall::onetbb::ArenaQueue queue(
      arena, use == "signals" ? Waker::network_thread : Waker::relay_thread);
  const Node node = Node::join(landfall::Options::from_environment(), queue);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): it is what is tested
  if (use == "exit") in_a_callback(node, [] { std::exit(0); });
  return (use == "signals" ? leave_signals_open(node) : keep_a_cancel_local(node, arena)) ? 0 : 1;
}
