// One stage of a job that grows old quickly: `aging STAGE [STATUS]`. It saves at every step,
// and ends its view after each second one. The stage ends at once, unless the file `hold` exists.

#include <array>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <landfall/landfall.hpp>
#include <map>
#include <string>
#include <vector>

namespace {

using namespace landfall;
using Word = std::uint64_t;

constexpr PartId part_count = 16;
enum Sum : std::uint8_t { values, ends };

std::string stage;
std::string process;

/// Each line is numbered, so that a missing one shows.
void print(const std::string& text) {
  static Word lines = 0;
  const std::string line = process + ' ' + std::to_string(lines++) + ' ' + text + '\n';
  std::fwrite(line.data(), 1, line.size(), stdout);
  std::fflush(stdout);
}

/// It prints 650 kB a second. They are zeros, which the disks need not store.
void print_in_bulk() {
  constexpr std::chrono::milliseconds period{400};
  const Clock::rep turn = Clock::now().time_since_epoch() / period;
  static Clock::rep last_turn = turn;
  if (std::exchange(last_turn, turn) != turn) print("bulk " + std::string(256 << 10, '\0'));
}

void note(const std::string& text) { std::ofstream("progress", std::ios::app) << text + '\n'; }

void work(const View& view, Checkpoints& checkpoints) {
  const Rank self = view.channel().rank();
  const bool leads = self == view.members().front();
  const std::vector<Rank> owners = deal_parts(view, part_count);
  std::vector<PartId> parts;
  std::map<PartId, Word> state;
  for (PartId part = 0; part < part_count; ++part) {
    if (owners[part] == self) state[parts.emplace_back(part)] = part;
  }
  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  if (restored.state == Restored::State::finished) return;
  for (const RestoredBlock& block : restored.blocks) state[block.part] = block.bytes.as<Word>()[0];
  const std::string size = std::to_string(view.members().size());
  const auto note_step = [&](const std::string& event, Word step) {
    note(event + ' ' + stage + ' ' + std::to_string(step) + ' ' + size);
  };
  if (leads) note_step("view", restored.step);

  for (Word step = restored.step;;) {
    std::array<Word, 2> sums{0, leads && !std::filesystem::exists("hold") ? 1U : 0U};
    for (const auto& [part, value] : state) sums[values] += value;
    block_on_success(
        [&](auto done) { view.collectives().allreduce(sums, Reduce::sum, std::move(done)); });
    print("step " + std::to_string(step) + ' ' + std::to_string(sums[values]));
    if (leads) print_in_bulk();
    if (sums[ends] > 0 && step > 0) break;
    std::vector<SavedBlock> blocks;
    for (auto& [part, value] : state) {
      value = value * (2 * part + 3) + sums[values] / 7;
      blocks.push_back({.part = part, .bytes = std::span(&value, 1)});
    }
    ++step;
    block_on_success([&](auto done) { checkpoints.save(step, blocks, std::move(done)); });
    if (leads) note_step("saved", step);
    if (step == restored.step + 2) throw Exception(ErrorCode::revoked, "the view is old");
  }
  if (leads && std::filesystem::exists("end")) std::ofstream("last." + stage).put('\n');
  print("result");
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
}

}  // namespace

int main(int count, char** arguments) try {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  stage = arguments[1];
  process = stage + '.' + std::to_string(node.rank()) + '.' + std::to_string(node.generation());
  std::ofstream("stages", std::ios::app) << stage + '\n';
  Checkpoints checkpoints(node, {});
  run_in_views(node, [&](const View& view) { work(view, checkpoints); });
  return count > 2 ? std::stoi(arguments[2]) : 0;
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s ends: %s\n", process.c_str(), failure.what());
  return 1;
}
