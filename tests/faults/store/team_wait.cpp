// A model-made test of scratch space by thread number, while one OpenMP task waits for a block.
#include <landfall/adapters/openmp.hpp>

#include "common.hpp"

constexpr int blocks = 20, threads = 3, tasks = 200;
static std::atomic<int> clashes, steps;
static std::atomic<bool> has_started;

static void use_scratch(int value) {
  static std::array<std::atomic<int>, threads> scratch;
  std::atomic<int>& mine = scratch.at(omp_get_thread_num());
  mine = value, pause_for(0.02);
  clashes += mine != value, ++steps;
}

static void await_last_block(Node& node) {
  has_started = true;
  pause_for(0.15);  // The wait begins after `finish`.
  AWAIT(node.receive(0, blocks, {}, THEN));
}

static void make_tasks(Node& node) {
  Node* const own = &node;
#pragma omp task firstprivate(own)
  await_last_block(*own);
  if (!within(5, [] { return has_started.load(); })) quit("the task did not start");
  for (int task = 0; task < tasks; task += 2) {
#pragma omp task
    use_scratch(task), use_scratch(task + 1);
  }
}

int main() {
  openmp::TeamQueue queue;
  Node node = Node::join(Options::from_environment(), queue);
  meet(node);
  if (node.rank() == 0) {
    pause_for(0.3);
    for (int tag = 0; tag <= blocks; ++tag, pause_for(0.03)) AWAIT(node.send(1, tag, {}, THEN));
    return 0;
  }
  static Node* const joined = &node;
  static openmp::Finish end;
  const auto start = [&](const openmp::Finish& finish) {
    for (int tag = 0; tag < blocks; ++tag)
      node.receive(0, tag, {}, [tag](const Completion&) { use_scratch(-1 - tag); });
    end = finish;
    // It has no captures, so its tasks outlive it.
    node.receive(1, 0, {}, [](const Completion&) {
      make_tasks(*joined);
      if (control) {
#pragma omp taskwait
      }
      end({});
    });
    node.send(1, 0, {}, {});
  };
  must(queue.run(start, threads));
  end = {};
  AWAIT(node.drain(THEN));
  if (steps != tasks + blocks) quit("not all ran");
  judge(clashes == 0, "%d steps had their thread's scratch space overwritten", clashes.load());
}
