// A model-made test: a starpu::send with no callback waits for a long task, and its receiver has
// left. The program closes the node, and calls exit(0) if that has reported nothing.
#include <landfall/adapters/starpu.hpp>

#include "../exits/common.hpp"

int main() {
  starpu::Queue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  meet(node);
  if (node.rank() == 1) return 0;
  block_on([&](auto then) { node.receive(1, 0, {}, std::move(then)); });
  if (starpu_init(nullptr) != 0) return 2;
  long value = 0;
  starpu_data_handle_t handle = nullptr;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, reinterpret_cast<uintptr_t>(&value),
                                sizeof value);
  static starpu_codelet codelet;
  codelet.cpu_funcs[0] = [](void**, void*) { sleep_for(100s); };
  codelet.nbuffers = 1;
  codelet.modes[0] = STARPU_RW;
  starpu_task_insert(&codelet, STARPU_RW, handle, 0);
  if (is_control()) {
    node.send(1, 7, {&value, sizeof value}, {});
  } else {
    starpu::send(node, 1, 7, handle);
  }
  say("posted=%d", 1);
  std::exit(node.close() ? 3 : 0);
}
