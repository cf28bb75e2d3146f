// A model-made test of a last save that has no callback. The node is closed
// while the only worker is in a task.
#include <landfall/checkpoints.hpp>
#include <latch>

#include "common.hpp"

int main() {
  std::latch has_begun(1), has_closed(1);
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const std::vector<char> block(1000);
  Checkpoints checkpoints(node, {.folder = "saves", .subject = "last save"});
  const View view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); });
  say("restored=%s step=%lu", name_of(restored.error.code).data(), restored.step);
  if (restored.step > 0) return 0;

  pool.submit([&] { has_begun.count_down(), has_closed.wait(); });
  has_begun.wait();
  checkpoints.save(1, {{node.rank(), 0, block}}, {});
  if (is_control()) has_closed.count_down(), sleep_for(3s);
  say("close=%s", name_of(node.close().code).data());
  if (!is_control()) has_closed.count_down();
}
