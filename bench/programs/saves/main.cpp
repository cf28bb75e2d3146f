// What a checkpoint in memory costs a rank, in time and in memory. It builds against earlier
// versions too, in which every block is copied and is held until the save ends.
// landfall run -n 2 --link 10gbit -- bench_saves --pinned
#include <fmt/format.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <future>
#include <random>

#include "landfall/block_on.hpp"
#include "landfall/checkpoints.hpp"
#include "member.hpp"

namespace landfall::programs {
namespace {

struct Settings {
  std::size_t mib = 1024;
  std::size_t block_kib = 2048;
  unsigned rounds = 5;
  bool pinned = false;
};

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

double status_mib(const std::string& key) {
  std::ifstream file("/proc/self/status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return std::stod(line.substr(key.size())) / 1024;
  }
  fail("/proc/self/status has no " + key);
}

std::uint64_t word_of(Rank rank, BlockKey key, std::uint64_t version, std::size_t index) {
  return (((rank + 1) * 1000003ULL + key) * 1000003 + version) * 0x9e3779b97f4a7c15 * (index + 1);
}

/// A plain block changes in place. Each version of a pinned one has memory of its own.
class State {
 public:
  State(const Settings& settings, Rank rank)
      : settings_(settings),
        rank_(rank),
        blocks_(settings.mib * 1024 / settings.block_kib),
        versions_(blocks_.size()) {}

  /// All ranks change the same blocks, which are scattered.
  void change(double share) {
    std::vector<BlockKey> keys(blocks_.size());
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::shuffle(keys, dice_);
    keys.resize(static_cast<std::size_t>(share * static_cast<double>(keys.size())));
    for (const BlockKey key : keys) {
      if (settings_.pinned || !blocks_[key]) blocks_[key] = allocate();
      ++versions_[key];
      for (std::size_t index = 0; index < words(); ++index)
        blocks_[key].get()[index] = word_of(rank_, key, versions_[key], index);
    }
  }

  template <typename Saved = SavedBlock>
  [[nodiscard]] std::vector<Saved> blocks() const {
    std::vector<Saved> blocks;
    for (const auto& block : blocks_) {
      const std::span bytes = std::as_bytes(std::span(block.get(), words()));
      Saved& saved = blocks.emplace_back(Saved{rank_, blocks.size(), bytes});
      if constexpr (requires { saved.pinned; }) {
        if (settings_.pinned) saved.pinned = Pinned(bytes, block);
      }
    }
    return blocks;
  }

  void check(const Restored& restored, Rank owner) const {
    if (restored.blocks.size() != blocks_.size())
      fail("blocks are missing: " + restored.error.message);
    for (const auto& [part, key, bytes] : restored.blocks) {
      for (std::size_t index = 0; index < words(); ++index) {
        if (bytes.as<std::uint64_t>()[index] != word_of(owner, key, versions_.at(key), index))
          fail(fmt::format("block {} of rank {} is wrong", key, owner));
      }
    }
  }

 private:
  [[nodiscard]] std::size_t words() const { return settings_.block_kib * 1024 / 8; }

  /// Large blocks go back to the kernel when they are freed, so that only live ones are measured.
  [[nodiscard]] std::shared_ptr<std::uint64_t> allocate() const {
    const std::size_t bytes = words() * 8;
    if (bytes < (128 << 10))
      return {new std::uint64_t[words()], std::default_delete<std::uint64_t[]>()};
    void* data = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) fail("out of memory");
    return {static_cast<std::uint64_t*>(data), [bytes](void* all) { munmap(all, bytes); }};
  }

  Settings settings_;
  Rank rank_;
  std::vector<std::shared_ptr<std::uint64_t>> blocks_;
  std::vector<std::uint64_t> versions_;
  std::mt19937 dice_{1};  // NOLINT(cert-msc51-cpp): all ranks need the same numbers
};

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
