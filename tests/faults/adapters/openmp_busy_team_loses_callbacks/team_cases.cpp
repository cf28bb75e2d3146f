// A model-made test: small programs on a team of OpenMP, chosen by the first argument. Rank 0 sends
// a block on each tag, and rank 1 uses them.
#include <landfall/adapters/openmp.hpp>

#include "../../store/common.hpp"

constexpr int blocks = 20, threads = 4;
static std::array<long, 1> inbox[blocks];
static long subtotal;
#pragma omp threadprivate(subtotal)

static void compute_for(double seconds) {
  for (const double end = now() + seconds; now() < end;) continue;
}

static void give_up_after(int seconds, const char* what) {
  std::thread([=] {
    pause_for(seconds), judge(false, "%s after %d s", what, seconds), _exit(1);
  }).detach();
}

// Each callback adds to its thread's subtotal. The first three take long, or not in the control.
static void private_sums(Node& node, openmp::TeamQueue& queue) {
  std::atomic<int> used = 0;
  const auto start = [&](const openmp::Finish& finish) {
    for (int tag = 0; tag < blocks; ++tag) {
      node.receive(0, tag, inbox[tag], [&used, tag, finish](const Completion& done) {
        must(done);
        if (tag < threads - 1) compute_for(control ? 0.1 : 2);
        subtotal += inbox[tag][0];
        if (++used == blocks) finish({});
      });
    }
  };
  must(queue.run(start, threads));
  long total = 0;
#pragma omp parallel num_threads(threads) reduction(+ : total)
  total += subtotal;
  judge(total == blocks, "run succeeded, and the team's subtotals make %ld of %d", total, blocks);
}

static std::atomic<int> clashes, steps;
static void use_scratch(int value) {
  static std::atomic<int> scratch[threads];
  std::atomic<int>& mine = scratch[omp_get_thread_num()];
  mine = value, compute_for(0.02);
  clashes += mine != value, ++steps;
}

// Tasks and callbacks pick their scratch space by thread number. The control finishes only after
// the tasks.
static void two_zeros(Node& node, openmp::TeamQueue& queue) {
  constexpr int tasks = 100;
  const auto start = [&](const openmp::Finish& finish) {
    for (int tag = 0; tag < blocks; ++tag)
      node.receive(0, tag, inbox[tag], [tag](const Completion&) { use_scratch(-1 - tag); });
    for (int task = 0; task < tasks; ++task) {
#pragma omp task
      use_scratch(task);
    }
    if (control) {
#pragma omp taskwait
    }
    finish({});
  };
  must(queue.run(start, threads));
  AWAIT(node.drain(THEN));
  if (steps != tasks + blocks) quit("not all ran");
  judge(clashes == 0, "%d steps had their thread's scratch space overwritten", clashes.load());
}

// The first callback on an OrderedQueue makes a task, which waits for the other blocks. Two workers
// stay free. The control has no OrderedQueue.
static void ordered_wait(Node& node, openmp::TeamQueue& queue) {
  static Node* const own = &node;
  give_up_after(12, "the task lacks its blocks");
  static openmp::Finish end;
  const auto start = [&](const openmp::Finish& finish) {
    node.receive(0, 0, inbox[0], [finish](const Completion& done) {
      must(done), end = finish;
#pragma omp task
      {
        for (int tag = 1; tag < blocks; ++tag) AWAIT(own->receive(0, tag, inbox[tag], THEN));
        end({});
      }
    });
  };
  must(queue.run(start, threads));
  end = {};
  judge(true, "the task had all its blocks");
}

int main(int, char** argv) {
  const std::string name = argv[1];
  openmp::TeamQueue queue;
  OrderedQueue ordered(queue);
  ReadyQueue& used = name == "ordered_wait" && !control ? static_cast<ReadyQueue&>(ordered) : queue;
  Node node = Node::join(Options::from_environment(), used);
  if (node.rank() == 0) {
    const std::array<long, 1> one{1};
    for (int tag = 0; tag < blocks; ++tag, pause_for(0.01)) AWAIT(node.send(1, tag, one, THEN));
    return 0;
  }
  if (name == "private_sums") private_sums(node, queue);
  if (name == "two_zeros") two_zeros(node, queue);
  if (name == "ordered_wait") ordered_wait(node, queue);
}
