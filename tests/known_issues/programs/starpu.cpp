// One thread sends a handle that is still in use, and then plain memory, on one tag.

#include "landfall/adapters/starpu.hpp"

#include <array>
#include <cstdio>

#include "landfall/landfall.hpp"

int main() {
  if (starpu_init(nullptr) != 0) return 2;
  constexpr landfall::Tag tag = 5;
  std::array<int, 2> sent{111, 222};
  std::array<int, 2> received{};
  {
    landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
    const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
    for (int& each : received) node.receive(0, tag, {&each, sizeof each}, {});
    starpu_data_handle_t handle{};
    starpu_variable_data_register(&handle, STARPU_MAIN_RAM,
                                  reinterpret_cast<std::uintptr_t>(sent.data()), sizeof(int));
    starpu_data_acquire(handle, STARPU_RW);
    landfall::starpu::send(node, 0, tag, handle);
    node.send(0, tag, {&sent.back(), sizeof(int)}, {});
    starpu_data_release(handle);
    landfall::block_on_success([&](auto then) { node.drain(std::move(then)); });
    starpu_data_unregister(handle);
  }
  starpu_shutdown();
  if (received == sent) return 0;
  if (received == std::array{222, 111}) std::fputs("the messages were swapped\n", stderr);
  return 1;
}
