// A model-made test of gets whose callbacks take their tile by reference, copy one number from it,
// and leave an OpenMP task that needs a later get. The tasks never touch the first tile.
#include <landfall/adapters/openmp.hpp>

#include "../core/common.hpp"

namespace {

constexpr BlockKey rays = 4;
constexpr std::size_t tile_bytes = 1 << 20;
std::atomic<BlockKey> sum = 0;
std::atomic<BlockKey> left = rays;

// NOLINTNEXTLINE(performance-unnecessary-value-param): its task needs a copy.
void follow(const Store* store, BlockKey next, openmp::Finish finish) {
#pragma omp task firstprivate(store, next, finish)
  {
    sum += block_on<BlockKey>([&](auto then) {
      store->get(1, next, [then = std::move(then)](const Completion&, const Pinned& tile) mutable {
        then(tile ? tile.as<BlockKey>()[0] : 0);
      });
    });
    if (--left == 0) finish({});
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const bool gets_all = std::string_view(arguments[1]) == "get_all";
  openmp::TeamQueue team;
  const Node node = Node::join(Options::from_environment(), team);
  std::vector<std::vector<BlockKey>> tiles;
  const Store store(node.channel(1), {.cache_bytes = rays * tile_bytes + tile_bytes / 2});
  if (node.rank() == 1) {
    for (BlockKey key = 0; key < 2 * rays; ++key)
      store.publish(key, tiles.emplace_back(tile_bytes / sizeof key, key + rays), {});
    meet(node);
    return 0;
  }
  say("%s", "started");
  const auto start = [&](const openmp::Finish& finish) {
    const auto by_reference = [&store, finish](const Completion&, const Pinned& tile) {
      follow(&store, tile.as<BlockKey>()[0], finish);
    };
    // NOLINTNEXTLINE(performance-unnecessary-value-param): that is the control.
    const auto by_value = [=](Completion done, Pinned tile) { by_reference(done, tile); };
    const auto of_all = [=](const Completion& done, const std::vector<Pinned>& all) {
      by_reference(done, all.front());
    };
    for (BlockKey key = 0; key < rays; ++key) {
      if (is_control()) {
        store.get(1, key, by_value);
      } else {
        gets_all ? store.get_all({BlockName{1, key}}, of_all) : store.get(1, key, by_reference);
      }
    }
  };
  team.run(start, 2 * rays);
  say("sum=%d", static_cast<int>(sum));
  meet(node);
}
