// What a checkpoint in memory costs a rank, in time and in memory. It builds against earlier
// versions too, in which every block is copied and is held until the save ends.
// landfall run -n 2 --link 10gbit -- bench_saves --pinned
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <future>

#include "landfall/block_on.hpp"
#include "landfall/checkpoints.hpp"
#include "member.hpp"
#include "saves/state.hpp"

namespace landfall::programs {
namespace {

double status_mib(const std::string& key) {
  std::ifstream file("/proc/self/status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return std::stod(line.substr(key.size())) / 1024;
  }
  fail("/proc/self/status has no " + key);
}

/// Returns how long the blocks were held, and how long the save took.
std::array<double, 2> time_save(Checkpoints& checkpoints, std::uint64_t step, const State& state) {
  std::vector<SavedBlock> blocks = state.blocks();
  const Clock::time_point began = Clock::now();
#if __has_include("landfall/recovery.hpp")
  std::promise<double> held;
  block_on_success([&](auto done) {
    checkpoints.save(step, std::move(blocks), std::move(done), {.released = [&](const Completion&) {
                       held.set_value(seconds_since(began));
                     }});
  });
  const double whole = seconds_since(began);
  return {held.get_future().get(), whole};
#else
  block_on_success([&](auto done) { checkpoints.save(step, std::move(blocks), std::move(done)); });
  return {seconds_since(began), seconds_since(began)};
#endif
}

void measure(const Settings& settings) {
  const Member member(1);
  const Node& node = member.node;
  Checkpoints checkpoints(node);
  const auto [error, view] =
      block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
  if (error) fail(error.message);
  const auto restore = [&, &view = view](std::vector<PartId> parts) {
    return block_on<Restored>(
        [&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  };
  const auto largest = [&view = view](auto values) {
    block_on_success(
        [&](auto done) { view.collectives().allreduce(values, Reduce::max, std::move(done)); });
    return values;
  };
  restore({});

  State state(settings, node.rank());
  state.change(1);
  std::uint64_t step = 0;
  time_save(checkpoints, ++step, state);
  for (const double share : {1.0, 0.1}) {
    std::vector<double> held;
    std::vector<double> whole;
    std::ofstream("/proc/self/clear_refs") << "5";  // The peak counts from here.
    for (unsigned round = 0; round < settings.rounds; ++round) {
      state.change(share);
      largest(std::array{0.0});
      const std::array times = largest(time_save(checkpoints, ++step, state));
      held.push_back(times[0]);
      whole.push_back(times[1]);
    }
    const auto size = static_cast<double>(settings.mib);
    const auto [peak, rest] =
        largest(std::array{status_mib("VmHWM:") / size, status_mib("VmRSS:") / size});
    std::ranges::sort(held);
    std::ranges::sort(whole);
    if (node.rank() > 0) continue;
    fmt::print("{} changed={} held={:.3f}/{:.3f} save={:.3f}/{:.3f} peak={:.2f} rest={:.2f}\n",
               settings.pinned ? "pinned" : "plain", share, held[held.size() / 2], held.back(),
               whole[whole.size() / 2], whole.back(), peak, rest);
  }

  // The copies that were built up from changes must be right.
  const Rank other = (node.rank() + node.size() / 2) % node.size();
  state.check(restore({other}), other);
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
}

}  // namespace
}  // namespace landfall::programs

int main(int argc, char** argv) try {
  landfall::programs::Settings settings;
  CLI::App app(
      "Prints the median and the longest seconds of the slowest rank's saves, and its memory as a "
      "multiple of its state.");
  app.add_option("--mib", settings.mib, "The state of each rank")->check(CLI::PositiveNumber);
  app.add_option("--block-kib", settings.block_kib)->check(CLI::PositiveNumber);
  app.add_option("--rounds", settings.rounds)->check(CLI::PositiveNumber);
  app.add_flag("--pinned", settings.pinned, "Each version of a block is pinned");
  CLI11_PARSE(app, argc, argv);
  landfall::programs::measure(settings);
} catch (const std::exception& failure) {
  landfall::programs::fail(failure.what());
}
