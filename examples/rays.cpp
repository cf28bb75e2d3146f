// landfall run -n 4 -- build/release/bin/rays
//
// A runtime that discovers its inputs. Rays cross a model whose tiles are spread over the ranks,
// and only the values in one tile tell a ray which it needs next. So no owner could know whom to
// send what. The result is the same on any number of ranks.
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <landfall/coroutine.hpp>
#include <landfall/landfall.hpp>
#include <latch>
#include <vector>

namespace {

constexpr landfall::BlockKey tiles = 48;
constexpr std::size_t cells = 1 << 17;  // A tile has 1 MiB.
constexpr std::uint64_t rays = 64;
constexpr int hops = 6;

void check(const landfall::Completion& done) {
  if (done.ok()) return;
  std::cerr << done.error.message << '\n';
  std::_Exit(1);
}

void publish_tile(const landfall::Store& store, landfall::BlockKey key, std::uint64_t model,
                  std::latch& released) {
  std::vector<std::uint64_t> tile(cells);
  for (std::size_t cell = 0; cell < cells; ++cell)
    tile[cell] = (model + key * cells + cell) * 0x9e37'79b9'7f4a'7c15 >> 40U;
  const landfall::ConstBuffer bytes(tile);
  // The callback owns the tile, and so frees it once the store has let go.
  store.publish(key, bytes, [tile = std::move(tile), &released](const landfall::Completion& done) {
    check(done);
    released.count_down();
  });
}

landfall::Detached trace(const landfall::Store& store, landfall::Rank ranks, std::uint64_t ray,
                         std::atomic<std::uint64_t>& total_time, std::latch& finished) {
  std::uint64_t time = ray;
  landfall::BlockKey key = 0;  // Every ray starts in this tile, so the ranks relay it.
  for (int hop = 0; hop < hops; ++hop) {
    const auto [done, tile] = co_await landfall::async_get(store, key % ranks, key);
    check(done);
    time += tile.as<std::uint64_t>()[time % cells];
    key = time % tiles;
  }  // The tile is unpinned here, and stays cached until its room is needed.
  total_time += time;
  finished.count_down();
}

}  // namespace

int main() {
  landfall::ThreadPool pool(2);
  auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  const landfall::Store store(node.channel(1), {.cache_bytes = 8 << 20});
  const auto own_share_of = [&](std::uint64_t count) {
    return static_cast<std::ptrdiff_t>((count + node.size() - 1 - node.rank()) / node.size());
  };

  std::vector<std::uint64_t> model{1};
  for (int step = 0; step < 3; ++step) {
    std::latch released(own_share_of(tiles));
    for (landfall::BlockKey key = node.rank(); key < tiles; key += node.size())
      publish_tile(store, key, model[0], released);

    std::atomic<std::uint64_t> total_time = 0;
    std::latch finished(own_share_of(rays));
    for (std::uint64_t ray = node.rank(); ray < rays; ray += node.size())
      trace(store, node.size(), ray, total_time, finished);
    finished.wait();

    // The sum gives the next model, and shows that no rank needs this one's tiles any more.
    model[0] = total_time;
    check(landfall::block_on([&](landfall::Callback done) {
      node.collectives().allreduce(model, landfall::Reduce::sum, std::move(done));
    }));
    for (landfall::BlockKey key = node.rank(); key < tiles; key += node.size()) store.withdraw(key);
    released.wait();
    // The next step uses the same keys, so nobody may ask until every owner has withdrawn.
    check(landfall::block_on([&](landfall::Callback done) { node.barrier(std::move(done)); }));
  }
  if (node.rank() == 0) std::cout << "travel time " << model[0] << '\n';
}
