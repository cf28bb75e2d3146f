// The recovery loop of docs/reference/checkpoints.md, for a state that moves between parts: a block
// for each particle. particles FOLDER LAST_STEP [STEP PART]: from STEP on, that part has no
// particles left. It calls `finish` if FINISH is set.
#include <unistd.h>

#include <cstdlib>
#include <landfall/landfall.hpp>
#include <string>

using namespace landfall;
using std::to_string;

static void say(const std::string& text) {
  const std::string line = text + '\n';
  if (write(1, line.data(), line.size()) < 0) _exit(2);
}

static int work(const View& view, Checkpoints& checkpoints, const Node& node, int argc,
                char** argv) {
  std::vector<PartId> own;
  const std::vector<Rank> owners = deal_parts(view, node.size());
  for (PartId part = 0; part < owners.size(); ++part) {
    if (owners[part] == node.rank()) own.push_back(part);
  }
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, own, std::move(then)); });
  if (restored.error) {
    say("restore failed: " + std::string(name_of(restored.error.code)) + ": " +
        restored.error.message);
    throw Exception(restored.error.code, restored.error.message);
  }
  say(restored.state == Restored::State::saved
          ? "restored step " + to_string(restored.step) + " with " +
                to_string(restored.blocks.size()) + " blocks"
          : "restored fresh");

  const double position = 1.5;
  for (std::uint64_t step = restored.step + 1; step <= std::stoull(argv[2]); ++step) {
    std::vector<SavedBlock> blocks;
    for (const PartId part : own) {
      if (argc > 4 && step >= std::stoull(argv[3]) && part == std::stoull(argv[4])) continue;
      blocks.push_back({part, 0, ConstBuffer(&position, sizeof position)});
    }
    const Error error =
        block_on([&](Callback done) { checkpoints.save(step, blocks, std::move(done)); }).error;
    say(error ? "save " + to_string(step) + " failed: " + error.message
              : "saved step " + to_string(step));
  }
  if (std::getenv("FINISH"))
    block_on_success([&](Callback done) { checkpoints.finish(std::move(done)); });
  else
    block_on_success([&](Callback done) { view.collectives().barrier(std::move(done)); });
  return 0;
}

int main(int argc, char** argv) try {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  say("joined as " + to_string(node.rank()) + " of " + to_string(node.size()));
  Checkpoints checkpoints(
      node, {.folder = argv[1],
             .subject = std::getenv("SUBJECT") ? std::getenv("SUBJECT") : "particles"});
  for (;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) throw Exception(error.code, error.message);
    try {
      return work(view, checkpoints, node, argc, argv);
    } catch (const Exception& failure) {
      if (!calls_for_next_view(failure.code())) throw;
    }
  }
} catch (const std::exception& failure) {
  say(std::string("gives up: ") + failure.what());
  return 1;
}
