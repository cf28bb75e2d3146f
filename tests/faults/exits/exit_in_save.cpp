// A model-made test: odd ranks call exit(0) while a save in memory is pending. The save ends during
// an exit handler of the program's own, which stands for any that takes a moment.
#include <landfall/checkpoints.hpp>

#include "common.hpp"

namespace {

std::atomic<bool> has_saved = false;

void tidy_up() {
  ++shared_counters()[0];
  await(5, [] { return has_saved.load(); });
  say("tidied=%d", 1);
}

Restored restore_in_next_view(const Node& node, Checkpoints& checkpoints) {
  const View view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
  return block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); });
}

}  // namespace

int main() {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const bool leaves = node.rank() % 2 == 1;
  if (leaves) std::atexit(tidy_up);
  const std::vector<char> block(1000);
  Checkpoints checkpoints(node);
  restore_in_next_view(node, checkpoints);
  const std::atomic<long>& tidying = shared_counters()[0];
  if (!leaves && !is_control()) await(5, [&] { return tidying == node.size() / 2; });
  checkpoints.save(1, {{node.rank(), 0, block}}, [](const Completion& done) {
    say("save=%s", code_of(done));
    has_saved = true;
  });
  if (!leaves || is_control()) await(20, [] { return has_saved.load(); });
  if (leaves) std::exit(0);

  for (Rank leaver = 1; leaver < node.size(); leaver += 2)
    block_on<Completion>([&](auto then) { node.receive(leaver, 0, {}, std::move(then)); });
  const Restored restored = restore_in_next_view(node, checkpoints);
  say("restored=%lu %s", restored.step, restored.error.message.c_str());
}
