// A model-made test: a runtime's exit handler waits for its last save, finishes and closes.
#include <cstdio>
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <optional>
#include <string_view>

namespace {

using namespace landfall;

struct Runtime {
  std::vector<char> state = std::vector<char>(32 << 20);
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  std::optional<Checkpoints> checkpoints;
};

Runtime& runtime() {
  static Runtime one;
  return one;
}

void shut_down() {
  Runtime& own = runtime();
  if (!own.checkpoints) return;
  Error error = block_on([&](auto then) { own.node.drain(std::move(then)); }).error;
  if (!error) error = block_on([&](auto then) { own.checkpoints->finish(std::move(then)); }).error;
  if (!error) error = own.node.close();
  std::fprintf(stderr, "shutdown: %s\n", error ? error.message.c_str() : "ok");
  if (error) std::_Exit(1);
}

}  // namespace

int main(int /*count*/, char** words) {
  const bool is_control = std::string_view(words[1]) != "0";
  Runtime& own = runtime();
  if (!is_control) std::atexit(shut_down);
  Checkpoints& checkpoints = own.checkpoints.emplace(own.node);
  const View view =
      block_on<NextView>([&](auto then) { own.node.next_view(std::move(then)); }).view;
  const PartId part = own.node.rank();
  block_on<Restored>([&](auto then) { checkpoints.restore(view, {part}, std::move(then)); });
  checkpoints.save(1, {{part, 0, own.state}}, {});
  if (is_control) shut_down();
}
