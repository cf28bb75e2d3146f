// A model-made test of OpenMP tasks that use what their callback captured. The program has the
// team, and a plug-in posts the callbacks. The plug-in is this file with -DPLUGIN.
#include <dlfcn.h>

#include "common.hpp"

constexpr int blocks = 100;

#ifdef PLUGIN
extern "C" void post(Node& node, std::atomic<int>& count) {
  static std::atomic<int>& right = count;
  for (Tag tag = 0; tag < blocks; ++tag) {
    node.receive(0, tag, {}, [tag, twice = 2 * tag + 1, sum = 3 * tag + 1](const Completion&) {
#pragma omp task
      pause_for(0.002), right += tag + twice == sum;
    });
    node.send(0, tag, {}, {});
  }
}
#else
#include <landfall/adapters/openmp.hpp>

int main() {
  void* const plugin = dlopen("./plugin.so", RTLD_NOW);
  if (plugin == nullptr) quit("no plug-in");
  const auto post = reinterpret_cast<void (*)(Node&, std::atomic<int>&)>(dlsym(plugin, "post"));
  std::atomic<int> right = 0;
  openmp::TeamQueue queue;
  Node node = Node::join(Options::from_environment(), queue);
  must(queue.run([&](const openmp::Finish& finish) { post(node, right), node.drain(finish); }, 3));
  judge(right == blocks, "run succeeded, and %d of %d tasks saw their captures", +right, blocks);
}
#endif
