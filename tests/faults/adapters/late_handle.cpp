// A model-made test of a send whose peer dies while a task computes its block for 12 s. The
// callback falls back on saving the block.
#include <landfall/adapters/starpu.hpp>
#include <latch>

#include "../exits/common.hpp"

int main() {
  if (starpu_init(nullptr) != 0) return 2;
  starpu::Queue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  if (node.rank() == 1) {
    block_on([&](Callback then) { node.receive(0, 2, {}, std::move(then)); });
    _exit(0);
  }
  static std::atomic<int> block = 0;
  static std::latch is_posted(1);
  starpu_data_handle_t handle = nullptr;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, reinterpret_cast<std::uintptr_t>(&block),
                                sizeof block);
  starpu_codelet codelet{};
  codelet.cpu_funcs[0] = [](void**, void*) {
    is_posted.wait();
    sleep_for(is_control() ? 0s : 12s);
    block = 42;
  };
  codelet.nbuffers = 1;
  codelet.modes[0] = STARPU_RW;
  starpu_task_insert(&codelet, STARPU_RW, handle, 0);
  starpu::send(node, 1, 1, handle, [start = seconds()](const Completion& done) {
    say("send=%s after=%.1f saved=%d", code_of(done), seconds() - start, block.load());
  });
  is_posted.count_down();
  node.send(1, 2, {}, [](const Completion&) {});
  starpu_data_unregister(handle);
  starpu_shutdown();
}
