// A model-made test of OpenMP tasks that use what their callback captured. The program posts the
// receives, and only then loads the plug-in that has the team. That is this file with -DPLUGIN.
#include <dlfcn.h>

#include "common.hpp"

/// Calls `start` with the team's queue, and with the callback that ends the team.
using Start = std::function<void(ReadyQueue&, Callback)>;

#ifdef PLUGIN
#include <landfall/adapters/openmp.hpp>

extern "C" void run_a_team(const Start& start) {
  static auto* const queue = new openmp::TeamQueue;
  must(queue->run([&](const openmp::Finish& finish) { start(*queue, finish); }, 3));
}
#else
namespace {

/// The program's queue, which passes jobs to the scheduler that it has chosen by then.
struct Switch final : ReadyQueue {
  void push(Batch batch) noexcept override { chosen.load()->push(std::move(batch)); }

  ThreadPool pool;
  std::atomic<ReadyQueue*> chosen = &pool;
};

constexpr int blocks = 100;
std::atomic<int> intact = 0;

}  // namespace

int main() {
  Switch queue;
  const Node node = Node::join(Options::from_environment(), queue);
  for (Tag tag = 0; tag < blocks; ++tag) {
    node.receive(0, tag, {}, [tag, twice = 2 * tag + 1, sum = 3 * tag + 1](const Completion&) {
#pragma omp task
      pause_for(0.002), intact += tag + twice == sum ? 1 : 0;
    });
  }
  void* const plugin = dlopen("./late_plugin.so", RTLD_NOW);
  if (plugin == nullptr) quit("no plug-in");
  const auto run_a_team = reinterpret_cast<void (*)(const Start&)>(dlsym(plugin, "run_a_team"));
  run_a_team([&](ReadyQueue& team, Callback finish) {
    queue.chosen = &team;
    for (Tag tag = 0; tag < blocks; ++tag) node.send(0, tag, {}, {});
    node.drain(std::move(finish));
  });
  judge(intact == blocks, "run succeeded, and %d of %d tasks saw their captures", +intact, blocks);
}
#endif
