// A model-made test of block_on in a callback that has the only thread of its arena.
#include <landfall/adapters/onetbb.hpp>
#include <landfall/checkpoints.hpp>
#include <landfall/collectives.hpp>
#include <landfall/store.hpp>

#include "../exits/common.hpp"

namespace {

View next_view_of(const Node& node) {
  return block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
}

void save_and_finish(const Node& node, const char* folder) {
  const std::vector<char> block(1 << 20);
  Checkpoints checkpoints(node, {.folder = folder, .subject = "arena"});
  const View view = next_view_of(node);
  block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); });
  for (std::uint64_t step = 1; step <= 3; ++step) {
    block_on_success([&](Callback then) {
      checkpoints.save(step, {{node.rank(), 0, block}}, std::move(then));
    });
  }
  block_on_success([&](Callback then) { checkpoints.finish(std::move(then)); });
}

void sum_tiles(const Node& node) {
  Collectives ranks(node.channel(1));
  std::vector<Rank> tile(1 << 20, 1);
  block_on_success([&](Callback then) { ranks.allreduce(tile, Reduce::sum, std::move(then)); });
  block_on_success([&](Callback then) {
    node.rank() == 0 ? ranks.reduce(Sources::any(), 1, tile, Reduce::sum, std::move(then))
                     : ranks.contribute(0, 1, tile, Reduce::sum, std::move(then));
  });
  block_on_success([&](Callback then) {
    node.rank() == 0 ? ranks.multicast(Sources::any(), 2, tile, std::move(then))
                     : ranks.receive_multicast(0, Sources::any(), 2, tile, std::move(then));
  });
  if (tile != std::vector<Rank>(tile.size(), node.size() * node.size())) say("sum=%s", "wrong");
}

void get(const Node& node) {
  static const std::vector<char> block(100);
  const Store store(node.channel(1), {});
  store.publish(1, block, [](const Completion&) {});
  const auto [done, pinned] =
      block_on<std::pair<Completion, Pinned>>([&](auto then) { store.get(0, 1, std::move(then)); });
  if (!done.ok()) throw Exception(done.error.code, done.error.message);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, 3);
  tbb::task_arena arena(is_control() ? 2 : 1, 0);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  static std::promise<void> has_ended;
  queue.push(Batch(Job::from([&] {
    say("wait=%s", "begun");
    if (name == "commit")
      block_on_success(
          [&](Callback then) { next_view_of(node).commit({.number = 1}, std::move(then)); });
    if (name == "save") save_and_finish(node, arguments[2]);
    if (name == "sums") sum_tiles(node);
    if (name == "get") get(node);
    block_on_success([&](Callback then) { node.barrier(std::move(then)); });
    say("wait=%s", "ok");
    has_ended.set_value();
  })));
  has_ended.get_future().wait();
}
