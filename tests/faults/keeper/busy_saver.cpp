// A model-made test. It saves one part for each rank in memory, without a break and without end.
// Rank 0 says "saved" now and then while the job is whole.
#include <landfall/checkpoints.hpp>

#include "../exits/common.hpp"

namespace {

void work(const Node& node, const View& view, Checkpoints& checkpoints) {
  std::vector<PartId> mine;
  for (PartId part = 0; const Rank owner : deal_parts(view, node.size())) {
    if (owner == node.rank()) mine.push_back(part);
    ++part;
  }
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, mine, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  const std::vector<char> state(1000);
  std::vector<SavedBlock> blocks;
  blocks.reserve(mine.size());
  for (const PartId part : mine) blocks.push_back({part, 0, state});
  for (std::uint64_t saves = 1;; ++saves) {
    block_on_success(
        [&](auto done) { checkpoints.save(restored.step + saves, blocks, std::move(done)); });
    if (node.rank() == 0 && saves % 20 == 0 && view.members().size() == node.size()) say("saved");
  }
}

}  // namespace

int main() {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node);
  for (;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) _exit(1);
    try {
      work(node, view, checkpoints);
    } catch (const Exception& failure) {
      if (failure.code() == ErrorCode::bad_checkpoint) say("failed: %s", failure.what());
      if (!calls_for_next_view(failure.code())) _exit(1);
    }
  }
}
