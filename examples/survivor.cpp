// A job that outlives any of its ranks or hosts, and always prints the same sum.
// landfall run -n 4 --restart -- build/release/bin/survivor
#include <array>
#include <iostream>
#include <landfall/landfall.hpp>
#include <map>
#include <thread>

using namespace landfall;

namespace {

constexpr PartId part_count = 64;
constexpr std::uint64_t steps = 300;

void work(const View& view, Checkpoints& checkpoints) {
  const Rank self = view.channel().rank();
  std::map<PartId, std::uint64_t> values;
  std::vector<PartId> parts;
  std::vector<SavedBlock> blocks;
  const std::vector<Rank> owners = deal_parts(view, part_count);
  for (PartId part = 0; part < part_count; ++part) {
    if (owners[part] != self) continue;
    parts.push_back(part);
    values[part] = part;
    blocks.push_back({.part = part, .bytes = std::span(&values[part], 1)});
  }

  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  if (restored.state == Restored::State::finished) return;
  for (const RestoredBlock& block : restored.blocks)
    values[block.part] = block.bytes.as<std::uint64_t>()[0];

  std::array<std::uint64_t, 2> sum{};  // Of the values, and of the members that have a notice.
  for (std::uint64_t step = restored.step; step < steps; ++step) {
    if (step % 50 == 0 || sum[1] > 0) {
      const Error error =
          block_on([&](auto done) { checkpoints.save(step, blocks, std::move(done)); }).error;
      if (error && error.code != ErrorCode::save_skipped)
        throw Exception(error.code, error.message);
      if (error)
        std::cerr << "survivor: step " << step << " is not saved: " << error.message << '\n';
    }
    sum = {0, view.notice() ? 1U : 0U};
    for (const auto& [part, value] : values) sum[0] += value;
    block_on_success(
        [&](auto done) { view.collectives().allreduce(sum, Reduce::sum, std::move(done)); });
    for (auto& [part, value] : values) value = value * (2 * part + 3) + sum[0] / 7;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));  // Stands for real work.
  }
  if (self == view.members().front()) std::cout << "sum " << sum[0] << '\n' << std::flush;
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
}

}  // namespace

int main() try {
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node);
  run_in_views(node, [&](const View& view) { work(view, checkpoints); });
} catch (const std::exception& failure) {
  std::cerr << "survivor: " << failure.what() << '\n';
  return 1;
}
