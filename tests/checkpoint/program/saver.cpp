// A recovery loop that waits nothing out, with a fault at a chosen operation on its folder.
// checkpoint_saver FOLDER LETTER SAVES finish|stay [SIGNAL OPERATION]
//
// Its state is its history: each save adds the run's letter. It says what it restores and what is
// confirmed. If it is to finish, operations are counted only from then on.
// The operation 0 is the first rename.
//
// With BOTH_LEVELS set, it saves each state twice: in the background, and then `to_folder`. It then
// speaks only of what is in the folder, and calls `finish` while a write is under way.
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iostream>
#include <landfall/landfall.hpp>

#include "tests/checkpoint/file_hook.hpp"

using namespace landfall;

namespace {

constexpr PartId part_count = 2;

std::atomic<bool> is_counting = false;
const bool has_both_levels = std::getenv("BOTH_LEVELS") != nullptr;

void say(const std::string& line) { std::cout << line + '\n' << std::flush; }

void work(const View& view, Checkpoints& checkpoints, char letter, int saves, bool finishes) {
  const auto restored = block_on<Restored>([&](auto then) {
    checkpoints.restore(view, {0, 1}, std::move(then));
  });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  if (restored.state == Restored::State::finished) return say("finished ");
  std::vector<std::string> texts(part_count);
  for (const auto& [part, key, bytes] : restored.blocks)
    texts.at(part).assign(bytes.as<char>().data(), bytes.size());
  std::string history = texts[0];
  if (history != texts[1] || history.size() != restored.step) say("wrong " + history);
  if (!has_both_levels || view.number() == 1) say("restored " + history);
  // A run that starts again, since another has finished its work, must not repeat a name.
  if (history.empty() && saves > 0) history = std::to_string(view.number());

  const std::vector<Rank> owners = deal_parts(view, part_count);
  const auto save = [&](bool to_folder) {
    std::vector<SavedBlock> blocks;
    for (PartId part = 0; part < part_count; ++part) {
      if (owners[part] == view.channel().rank()) blocks.push_back({part, 0, history});
    }
    block_on_success([&](auto done) {
      checkpoints.save(history.size(), blocks, std::move(done), {.to_folder = to_folder});
    });
  };
  while (std::ranges::count(history, letter) < saves) {
    history += letter;
    save(false);
    if (!has_both_levels) say("saved " + history);
  }
  if (has_both_levels && saves > 0) {
    save(true);
    say("saved " + history);
  }
  if (!finishes) return;
  say("finishing " + history);
  is_counting = true;
  if (has_both_levels) save(false);
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
  say("finished ");
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const bool finishes = words.at(3) == "finish";
  is_counting = !finishes;
  const test::FileHook hook(words[0], [words](const std::string& operation) {
    static std::atomic<int> count = 0;
    if (words.size() < 6 || !is_counting) return 0;
    const int wanted = std::stoi(words[5]);
    if ((wanted == 0 && !operation.starts_with("rename")) || ++count != std::max(wanted, 1))
      return 0;
    say("fault " + operation);
    return std::raise(std::stoi(words[4]));
  });

  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node,
                          {.folder = words[0],
                           .subject = "a test",
                           .folder_every = std::chrono::milliseconds(has_both_levels ? 1 : 0)});
  for (;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) throw Exception(error.code, error.message);
    try {
      work(view, checkpoints, words[1].at(0), std::stoi(words[2]), finishes);
      return 0;
    } catch (const Exception& failure) {
      if (!calls_for_next_view(failure.code())) throw;
    }
  }
} catch (const Exception& failure) {
  say(std::string(name_of(failure.code())) + ' ' + failure.what());
}
