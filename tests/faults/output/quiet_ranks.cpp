// Only rank 0 prints: the others silence `std::cout`, by a stream without a file if the argument is
// `sink`, by its state if it is `state`, or by closing `stdout`. All save one step, print the
// result, and finish.
#include <fstream>
#include <iostream>
#include <landfall/landfall.hpp>

using namespace landfall;

int main(int, char** words) try {
  const std::string_view manner = words[1];
  if (manner == "state") std::ios::sync_with_stdio(false);
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  if (node.rank() != 0 && manner == "sink") std::cout.rdbuf((new std::ofstream)->rdbuf());
  if (node.rank() != 0 && manner == "state") std::cout.setstate(std::ios::badbit);
  if (node.rank() != 0 && manner == "closed") std::fclose(stdout);
  Checkpoints checkpoints(node, {.folder = std::string(manner), .subject = "quiet"});
  run_in_views(node, [&](const View& view) {
    const std::vector<PartId> parts(node.rank() == 0 ? 1 : 0);
    const auto restored =
        block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
    if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
    const std::uint64_t step = restored.step + 1;
    const std::vector<SavedBlock> blocks(parts.size(), {.bytes = std::span(&step, 1)});
    block_on_success([&](auto done) { checkpoints.save(step, blocks, std::move(done)); });
    std::cout << "the result is 42" << std::endl;
    block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
  });
} catch (const std::exception& failure) {
  std::fprintf(stderr, "quiet_ranks: %s\n", failure.what());
  return 1;
}
