// A model-made test of oneTBB callbacks that keep their block in their thread's scratch space while
// they wait for slow output. None waits for a callback. In the control the output is quick.
//   future  The output is written by a thread of the program's own.
//   loop    It is written in a parallel loop, whose part on another thread is the slow one.
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>

#include <future>
#include <landfall/adapters/onetbb.hpp>

#include "../store/common.hpp"

static void write_slowly() { pause_for(control ? 0.1 : 4); }

static void write_in_a_loop() {
  const auto caller = std::this_thread::get_id();
  std::atomic<bool> is_shared = false;
  tbb::parallel_for(0, 2, [&](int) {
    if (std::this_thread::get_id() != caller) return is_shared = true, write_slowly();
    within(1, [&] { return is_shared.load(); });
  });
}

int main(int, char** argv) {
  constexpr int blocks = 10, threads = 2;
  const bool in_a_loop = argv[1] == std::string("loop");
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, threads + 1);
  tbb::task_arena arena(threads, 0);
  onetbb::ArenaQueue queue(arena);
  Node node = Node::join(Options::from_environment(), queue);
  std::array<int, 1> data[blocks];
  std::atomic<int> scratch[threads], wrong = 0;
  Tally tally;
  const auto use_block = [&](const Completion& done) {
    std::atomic<int>& mine = scratch[tbb::this_task_arena::current_thread_index()];
    mine = data[done.tag][0];
    if (in_a_loop && done.tag == 0) write_in_a_loop();
    if (!in_a_loop && done.tag < threads) std::async(std::launch::async, write_slowly).wait();
    wrong += mine != data[done.tag][0];
    tally.add(done);
  };
  for (int tag = 0; tag < blocks; ++tag) {
    if (node.rank() == 1) {
      node.receive(0, tag, data[tag], use_block);
      continue;
    }
    data[tag] = {tag};
    AWAIT(node.send(1, tag, data[tag], THEN));
    if (tag == 0) pause_for(0.3);
  }
  if (node.rank() == 0) return 0;
  if (!within(15, [&] { return tally.good == blocks; })) quit("not all succeeded");
  judge(wrong == 0, "%d callbacks had their thread's scratch space overwritten", wrong.load());
}
