// A model-made test: rank 0 sends a StarPU block of just over 2^32 elements. The control has as
// many bytes in half as many elements.
#include <landfall/adapters/starpu.hpp>

#include "../exits/common.hpp"

int main() {
  starpu::Queue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  if (starpu_init(nullptr) != 0) return 2;
  constexpr std::size_t side = 2048, layers = 1025, layer_bytes = side * side;
  const std::size_t element_bytes = is_control() ? 2 : 1, width = side / element_bytes;
  void* const memory = mmap(nullptr, layers * layer_bytes, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return 2;
  char* const bytes = static_cast<char*>(memory);
  for (std::size_t z = 0; node.rank() == 0 && z < layers; ++z) bytes[z * layer_bytes] = 7;
  starpu_data_handle_t handle = nullptr;
  starpu_block_data_register(&handle, STARPU_MAIN_RAM, reinterpret_cast<uintptr_t>(bytes), width,
                             width * side, width, side, layers, element_bytes);
  try {
    node.rank() == 0 ? starpu::send(node, 1, 7, handle) : starpu::receive(node, 0, 7, handle);
  } catch (const Exception& refusal) {
    say("refused: %s", refusal.what());
    return 0;
  }
  starpu_data_unregister(handle);
  std::size_t arrived = 0;
  for (std::size_t z = 0; z < layers; ++z) arrived += bytes[z * layer_bytes] == 7;
  if (node.rank() == 1) say("%zu of %zu layers arrived", arrived, layers);
  meet(node);
  starpu_shutdown();
}
