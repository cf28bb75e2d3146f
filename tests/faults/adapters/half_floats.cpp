#include <array>
#include <landfall/landfall.hpp>

#ifndef ELEMENT
#define ELEMENT float
#endif

int main() {
  landfall::ThreadPool pool;
  auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  std::array<ELEMENT, 2> values{};
  const std::array<std::size_t, 2> counts{1, 1};
  values[node.rank()] = 2;
  landfall::block_on_success(
      [&](auto then) { node.collectives().all_gather(values, counts, std::move(then)); });
  return values[0] == values[1] ? 0 : 1;
}
