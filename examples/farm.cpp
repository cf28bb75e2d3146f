// A farm of uneven shots, whose idle ranks steal work. It outlives lost, drained and slow hosts,
// uses added ones, and always prints the same sum. `landfall trace` shows its shots.
// landfall run -n 4 --restart -- build/release/bin/farm [SHOTS]
#include <algorithm>
#include <array>
#include <deque>
#include <iostream>
#include <landfall/call.hpp>
#include <landfall/landfall.hpp>
#include <mutex>
#include <thread>

using namespace landfall;

namespace {

using Shot = std::uint64_t;
constexpr Shot no_shot = UINT64_MAX;
constexpr Tag steal_tag = 1;
constexpr Shot shots_a_member = 16;  // Between two saves.

/// The shots that this rank has yet to begin.
class Pile {
 public:
  void add(Shot shot) {
    const std::scoped_lock lock(mutex_);
    shots_.push_back(shot);
  }
  Shot take() {
    const std::scoped_lock lock(mutex_);
    if (shots_.empty()) return no_shot;
    const Shot shot = shots_.front();
    shots_.pop_front();
    return shot;
  }

 private:
  std::mutex mutex_;
  std::deque<Shot> shots_;
};

std::uint64_t compute(const Node& node, Shot shot) {
  const std::chrono::milliseconds expected(shot % 64 < 16 ? 36 : 1);
  const Clock::time_point began = Clock::now();
  std::this_thread::sleep_for(expected);  // Stands for real work.
  node.note_work(expected, Clock::now() - began, "shot " + std::to_string(shot));
  return shot * shot;
}

/// Works until no member has a shot left. Returns its own results' sum, and how many it has stolen.
std::array<std::uint64_t, 2> work_off(const Node& node, const View& view, Pile& pile) {
  std::array<std::uint64_t, 2> sums{};
  for (Shot shot = pile.take(); shot != no_shot; shot = pile.take()) sums[0] += compute(node, shot);
  const std::span members = view.members();
  const std::size_t own = std::ranges::find(members, node.rank()) - members.begin();
  for (std::size_t hop = 1; hop < std::min<std::size_t>(members.size(), 9);) {
    Shot shot = no_shot;
    block_on_success([&](auto done) {
      call(view.channel(), members[(own + hop) % members.size()], steal_tag, {},
           std::span(&shot, 1), std::move(done));
    });
    if (shot == no_shot) {
      ++hop;
    } else {
      sums = {sums[0] + compute(node, shot), sums[1] + 1};
    }
  }
  return sums;
}

void work(const Node& node, const View& view, Checkpoints& checkpoints, Shot count) {
  const auto pile = std::make_shared<Pile>();  // The handler may outlast this call.
  const auto give = [pile, channel = view.channel()](Message request) {
    const Shot shot = pile->take();
    if (reply(channel, request, std::span(&shot, 1)) != ErrorCode::ok)
      channel.revoke("a shot could not be handed over");
  };
  view.channel().subscribe(steal_tag, {}, give, [](const Completion&) {}, {.at_once = true});

  const auto restored =
      block_on<Restored>([&](auto then) { checkpoints.restore(view, {0}, std::move(then)); });
  if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
  if (restored.state == Restored::State::finished) return;
  std::array<std::uint64_t, 2> totals{};
  for (const RestoredBlock& block : restored.blocks)
    std::ranges::copy(block.bytes.as<std::uint64_t>(), totals.begin());

  const std::span members = view.members();
  const bool is_first = node.rank() == members.front();
  for (Shot first = restored.step; first < count;) {
    const Shot end = std::min(first + shots_a_member * members.size(), count);
    for (Shot shot = first; shot < end; ++shot) {
      if (members[(shot - first) / shots_a_member] == node.rank()) pile->add(shot);
    }
    std::array sums = work_off(node, view, *pile);
    block_on_success(
        [&](auto done) { view.collectives().allreduce(sums, Reduce::sum, std::move(done)); });
    totals = {totals[0] + sums[0], totals[1] + sums[1]};
    first = end;

    // A save after each round also answers any notice.
    std::vector<SavedBlock> blocks;
    if (is_first) blocks.push_back({.bytes = totals});
    const Error error =
        block_on([&](auto done) { checkpoints.save(first, blocks, std::move(done)); }).error;
    if (error && error.code != ErrorCode::save_skipped) throw Exception(error.code, error.message);
  }
  if (is_first) std::cout << "sum " << totals[0] << ", stolen " << totals[1] << '\n' << std::flush;
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
}

}  // namespace

int main(int argc, char** argv) try {
  const Shot count = argc > 1 ? std::stoull(argv[1]) : 256;
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node);
  run_in_views(node, [&](const View& view) { work(node, view, checkpoints, count); });
} catch (const std::exception& failure) {
  std::cerr << "farm: " << failure.what() << '\n';
  return 1;
}
