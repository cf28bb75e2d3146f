// Saves without a pause, at both levels, and changes some blocks while each save is under way.
// checkpoint_changer FOLDER
//
// It adds a line "WORD VIEW STEP" to FOLDER.log for each event, and finishes once FOLDER.stop
// exists.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <landfall/landfall.hpp>
#include <map>

using namespace landfall;

namespace {

constexpr PartId part_count = 8;
constexpr BlockKey key_count = 6;

using Words = std::vector<std::uint64_t>;

/// The block with the key K changes at every (K + 1)th step.
std::uint64_t version_at(std::uint64_t step, BlockKey key) { return step - step % (key + 1); }

Words contents(std::uint64_t step, PartId part, BlockKey key) {
  Words words(key == 0 ? 10 : 10000 * key, part * key_count + key);
  words[version_at(step, key) % words.size()] = ~version_at(step, key);
  return words;
}

class Run {
 public:
  Run(const Node& node, const std::string& folder)
      : folder_(folder),
        log_(::open((folder + ".log").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)),
        checkpoints_(node, {folder, "a test", std::chrono::milliseconds(30)}) {}

  void work(const View& view) {
    view_ = view.number();
    std::vector<PartId> parts;
    const std::vector<Rank> owners = deal_parts(view, part_count);
    for (PartId part = 0; part < part_count; ++part) {
      if (owners[part] == view.channel().rank()) parts.push_back(part);
    }
    const auto restored =
        block_on<Restored>([&](auto then) { checkpoints_.restore(view, parts, std::move(then)); });
    if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
    if (restored.state == Restored::State::finished) return;
    check(restored, parts.size());

    state_.clear();
    advance(restored.step + 1, parts);
    for (std::uint64_t step = restored.step + 1; !is_asked_to_stop(view); ++step) {
      const auto saved = std::make_shared<std::promise<Error>>();
      block_on([&](auto released) {
        checkpoints_.save(step, blocks(),
                          [saved](const Completion& done) { saved->set_value(done.error); },
                          {.released = std::move(released)});
      });
      advance(step + 1, parts);
      if (const Error error = saved->get_future().get()) throw Exception(error.code, error.message);
      say("confirmed", step);
      if (const auto filed = checkpoints_.step_in_folder()) say("filed", *filed);
    }
    block_on_success([&](auto done) { checkpoints_.finish(std::move(done)); });
  }

 private:
  void say(const std::string& word, std::uint64_t step) const {
    const std::string line = word + ' ' + std::to_string(view_) + ' ' + std::to_string(step) + '\n';
    if (::write(log_, line.data(), line.size()) < 0) std::abort();
  }

  void check(const Restored& restored, std::size_t parts) const {
    if (restored.blocks.size() != (restored.step > 0 ? parts * key_count : 0))
      say("wrong", restored.step);
    for (const auto& [part, key, bytes] : restored.blocks) {
      if (!std::ranges::equal(bytes.as<std::uint64_t>(), contents(restored.step, part, key)))
        say("wrong", restored.step);
    }
    say(restored.has_fallen_back ? "fell" : "restored", restored.step);
  }

  /// Blocks with odd keys are pinned, and the others change in place.
  void advance(std::uint64_t step, const std::vector<PartId>& parts) {
    for (const PartId part : parts) {
      for (BlockKey key = 0; key < key_count; ++key) {
        std::shared_ptr<Words>& block = state_[{part, key}];
        if (block && version_at(step, key) != step) continue;
        const Words words = contents(step, part, key);
        if (!block || key % 2 == 1) block = std::make_shared<Words>();
        *block = words;
      }
    }
  }

  [[nodiscard]] std::vector<SavedBlock> blocks() const {
    std::vector<SavedBlock> all;
    for (const auto& [name, block] : state_) {
      all.push_back({name.first, name.second, *block});
      if (name.second % 2 == 1) all.back().pinned = {all.back().bytes.bytes(), block};
    }
    return all;
  }

  [[nodiscard]] bool is_asked_to_stop(const View& view) const {
    std::array<int, 1> asked{std::filesystem::exists(folder_ + ".stop") ? 1 : 0};
    block_on_success(
        [&](auto done) { view.collectives().allreduce(asked, Reduce::max, std::move(done)); });
    return asked[0] != 0;
  }

  std::string folder_;
  int log_;
  std::uint64_t view_ = 0;
  std::map<std::pair<PartId, BlockKey>, std::shared_ptr<Words>> state_;
  Checkpoints checkpoints_;
};

}  // namespace

int main(int /*argc*/, char** argv) try {
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  Run run(node, argv[1]);
  run_in_views(node, [&](const View& view) { run.work(view); });
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
