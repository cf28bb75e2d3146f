// StarPU tasks sum the blocks that the previous rank's tasks fill, with no MPI.
// landfall run -n 2 -- build/release/bin/starpu_example
#include <atomic>
#include <cstdint>
#include <iostream>
#include <landfall/adapters/starpu.hpp>
#include <landfall/landfall.hpp>
#include <numeric>
#include <span>

namespace {

std::atomic<std::uint64_t> sum = 0;

std::span<std::uint64_t> values_of(void* buffer) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): StarPU keeps addresses as integers
  return {reinterpret_cast<std::uint64_t*>(STARPU_VECTOR_GET_PTR(buffer)),
          STARPU_VECTOR_GET_NX(buffer)};
}

void fill(void** buffers, void* arguments) {
  landfall::Tag tag = 0;
  starpu_codelet_unpack_args(arguments, &tag);
  const std::span values = values_of(buffers[0]);
  std::iota(values.begin(), values.end(), tag);
}

void add(void** buffers, void* /*arguments*/) {
  const std::span values = values_of(buffers[0]);
  sum += std::reduce(values.begin(), values.end());
}

starpu_codelet codelet_of(starpu_cpu_func_t function, starpu_data_access_mode mode) {
  starpu_codelet codelet{};
  codelet.cpu_funcs[0] = function;
  codelet.nbuffers = 1;
  codelet.modes[0] = mode;
  return codelet;
}

}  // namespace

int main() {
  const auto options = landfall::Options::from_environment();
  landfall::starpu::Queue queue;
  auto node = landfall::Node::join(options, queue);
  const landfall::Rank next = (node.rank() + 1) % node.size();
  const landfall::Rank previous = (node.rank() + node.size() - 1) % node.size();
  if (landfall::starpu::init(options) != 0) return 1;
  landfall::starpu::lower_workers();

  starpu_codelet filler = codelet_of(fill, STARPU_W);
  starpu_codelet adder = codelet_of(add, STARPU_R);
  std::vector<starpu_data_handle_t> handles;
  const auto new_block = [&] {
    starpu_vector_data_register(&handles.emplace_back(), -1, 0, 512, sizeof(std::uint64_t));
    return handles.back();
  };
  for (landfall::Tag tag = 0; tag < 100; ++tag) {
    starpu_data_handle_t out = new_block();
    starpu_data_handle_t in = new_block();
    starpu_task_insert(&filler, STARPU_W, out, STARPU_VALUE, &tag, sizeof(tag), 0);
    landfall::starpu::send(node, next, tag, out);
    landfall::starpu::receive(node, previous, tag, in);
    starpu_task_insert(&adder, STARPU_R, in, 0);
  }
  for (starpu_data_handle_t handle : handles) starpu_data_unregister(handle);  // Waits for it.
  starpu_shutdown();
  std::cout << "sum " << sum << '\n';
}
