// A model-made test of block_on in a callback that has the only thread of its arena.
#include <landfall/adapters/onetbb.hpp>
#include <landfall/checkpoints.hpp>
#include <landfall/store.hpp>

#include "../core/common.hpp"

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, 3);
  tbb::task_arena arena(is_control() ? 2 : 1, 0);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  const std::vector<char> block(100);
  Checkpoints checkpoints(node, {.folder = "saves"});
  const View view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
  block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); });
  Store store(node.channel(1), {});
  store.publish(1, block, [](const Completion&) {});
  const auto post = [&](Callback then) {
    if (name == "commit") return view.commit({.number = 1}, std::move(then));
    if (name == "save") return checkpoints.save(1, {{0, 0, block}}, std::move(then));
    store.get(0, 1, [then = std::move(then)](const Completion& done, const Pinned&) mutable {
      then(done);
    });
  };
  std::promise<void> has_begun;
  std::atomic<bool> has_ended = false;
  queue.push(Batch(Job::from([&] {
    has_begun.set_value();
    say("wait=%s", code_of(block_on(post)));
    has_ended = true;
  })));
  has_begun.get_future().wait();
  if (!await(5, [&] { return has_ended.load(); })) say("wait=stuck");
  std::_Exit(0);
}
