// What a partition does to a loaded job. Start it on every rank, and while it runs cut the first
// quarter of the ranks off from the rest. Each rank prints one JSON line.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <future>
#include <landfall/landfall.hpp>
#include <thread>
#include <vector>

#include <fmt/format.h>

namespace {

using landfall::Completion;
using landfall::Node;
using landfall::Rank;
using Steady = std::chrono::steady_clock;

enum Tags : landfall::Tag { never_sent, beside, across };

/// Since 1970, so that ranks on different hosts can be compared.
double wall_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

struct Trade {
  std::uint64_t rounds = 0;
  double last_success_at = 0;
  double failed_at = 0;
};

/// Swaps blocks with `peer` until either side's time is up, which the first byte says.
Trade trade(const Node& node, Rank peer, landfall::Tag tag, std::size_t bytes,
            Steady::time_point end) {
  std::vector<char> out(bytes);
  std::vector<char> in(bytes);
  Trade result;
  while (out[0] == 0 && in[0] == 0) {
    out[0] = Steady::now() >= end ? 1 : 0;
    std::promise<bool> received;
    std::promise<bool> sent;
    auto outcomes = std::array{received.get_future(), sent.get_future()};
    const auto report_to = [](std::promise<bool>& outcome) {
      return [outcome = std::move(outcome)](const Completion& done) mutable {
        outcome.set_value(done.ok());
      };
    };
    node.receive(peer, tag, in, report_to(received));
    node.send(peer, tag, out, report_to(sent));
    if (std::ranges::count_if(outcomes, [](auto& outcome) { return outcome.get(); }) < 2) {
      result.failed_at = wall_seconds();
      break;
    }
    ++result.rounds;
    result.last_success_at = wall_seconds();
  }
  return result;
}

struct Losses {
  Rank own_side = 0;
  Rank far_side = 0;
  double first_at = 0;
  double last_at = 0;
};

void run(unsigned seconds, std::size_t bytes) {
  Losses losses;  // The pool's one worker alone writes it.
  landfall::ThreadPool pool;
  const Node node = Node::join(landfall::Options::from_environment(), pool);
  const Steady::time_point end = Steady::now() + std::chrono::seconds(seconds);
  const Rank quarter = node.size() / 4;
  const Rank self = node.rank();
  if (node.size() % 8 != 0) throw std::invalid_argument("the ranks must be a multiple of 8");

  for (Rank peer = 0; peer < node.size(); ++peer) {
    const bool is_far = (peer < quarter) != (self < quarter);
    node.receive(peer, never_sent, {}, [&losses, is_far](const Completion& done) {
      if (done.error.code != landfall::ErrorCode::peer_lost) return;
      ++(is_far ? losses.far_side : losses.own_side);
      losses.last_at = wall_seconds();
      if (losses.first_at == 0) losses.first_at = losses.last_at;
    });
  }
  auto far = std::async(std::launch::async, [&] {
    return self < 2 * quarter ? trade(node, (self + quarter) % (2 * quarter), across, bytes, end)
                              : Trade{};
  });
  const Trade near = trade(node, self ^ 1U, beside, bytes, end);
  const Trade cut = far.get();
  node.close();
  std::promise<void> drained;
  node.drain([&](const Completion&) { drained.set_value(); });
  drained.get_future().wait();
  fmt::print(R"({{"rank":{},"own_side_lost":{},"far_side_lost":{},"first_loss_at":{:.2f},)"
             R"("last_loss_at":{:.2f},"across_last_at":{:.2f},"across_failed_at":{:.2f},)"
             R"("beside_rounds":{},"beside_last_at":{:.2f},"beside_failed_at":{:.2f}}})"
             "\n",
             self, losses.own_side, losses.far_side, losses.first_at, losses.last_at,
             cut.last_success_at, cut.failed_at, near.rounds, near.last_success_at, near.failed_at);
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Trades blocks within and across a cut, and waits on every rank");
  unsigned seconds = 60;
  std::size_t bytes = 1 << 20;
  app.add_option("--seconds", seconds, "How long to run");
  app.add_option("--bytes", bytes, "The size of a block")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  run(seconds, bytes);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
