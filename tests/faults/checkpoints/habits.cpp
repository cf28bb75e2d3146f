// Programs that the manual of release 0.4 allows.
#include <array>

#include "common.hpp"

namespace {

const std::array<std::uint64_t, 1> value{};

Restored restore(Checkpoints& checkpoints, const View& view, std::vector<PartId> parts) {
  auto restored = block_on<Restored>(
      [&](auto then) { checkpoints.restore(view, std::move(parts), std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, "restore: " + restored.error.message);
  return restored;
}

// All save in memory. The odd ranks are then done, and rank 2 sends rank 0 its result after `ms`.
void leave_early(const Node& node) {
  Checkpoints checkpoints(node);
  in_views(node, [&](const View& view) {
    if (restore(checkpoints, view, {self}).step == 0) {
      block_on_success([&](auto then) {
        checkpoints.save(1, {{self, 0, value}}, std::move(then));
      });
    }
    std::array<std::uint64_t, 1> result{};
    if (self == 2) {
      sleep_for(number("ms") * 1ms);
      block_on_success([&](auto then) { view.channel().send(0, 1, result, std::move(then)); });
    } else if (self == 0) {
      block_on_success([&](auto then) { view.channel().receive(2, 1, result, std::move(then)); });
      say("has the result");
    }
  });
}

// Part 0 is the state, and part 1 a preview that only a viewer reads. With kill=1, the first
// process of rank 1 dies after the last save.
void save_a_preview(const Node& node) {
  Checkpoints checkpoints(node, {.folder = text("folder"), .subject = "habits"});
  in_views(node, [&](const View& view) {
    const Restored restored = restore(checkpoints, view, {0});
    if (restored.state == Restored::State::fresh) {
      std::vector<SavedBlock> blocks;
      if (self == 0) blocks = {{0, 0, value}, {1, 0, value}};
      block_on_success([&](auto then) { checkpoints.save(1, blocks, std::move(then)); });
      if (self == 1 && number("kill") != 0) std::raise(SIGKILL);
    }
    block_on_success([&](auto then) { checkpoints.finish(std::move(then)); });
    say("finished");
  });
}

}  // namespace

int main(int, char** words) {
  return run(words, {{"leave", leave_early}, {"preview", save_a_preview}});
}
