// Times the collectives, and a multicast against one transfer of the same tile:
//
//   landfall run -n 64 --link 500mbit -- bench_collectives --mib 16

#include "landfall/collectives.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "bench/layers/timing.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::bench {
namespace {

class Timer {
 public:
  Timer(const Node& node, std::size_t tile_bytes, unsigned rounds)
      : node_(node), group_(node.collectives()), rounds_(rounds), tile_(tile_bytes) {}

  void time_small_operations() {
    double value = 1;
    measure("barrier", [&](Callback done) { group_.barrier(std::move(done)); });
    measure("allreduce of 8 bytes", [&](Callback done) {
      group_.allreduce(std::span(&value, 1), Reduce::max, std::move(done));
    });
    std::promise<double> sockets;
    node_.inspect([&](const Snapshot& snapshot) { sockets.set_value(snapshot.sockets_peak); });
    print("most sockets on a rank: {}\n", largest(sockets.get_future().get()));
  }

  void time_tiles() {
    const double one = measure("one transfer", [&](Callback done) { transfer(std::move(done)); });
    const double all = measure("multicast", [&](Callback done) { multicast(std::move(done)); });
    print("multicast / one transfer: {:.2f}\n", all / one);
    time_around_late_receiver(std::chrono::duration<double>(4 * one));
    measure("allreduce of the tile",
            [&](Callback done) { group_.allreduce(tile_, Reduce::max, std::move(done)); });
  }

 private:
  template <typename... Args>
  void print(fmt::format_string<Args...> format, Args&&... args) const {
    if (node_.rank() == 0) fmt::print(format, std::forward<Args>(args)...);
  }

  double largest(double value) {
    block_on_success([&](Callback done) {
      group_.allreduce(std::span(&value, 1), Reduce::max, std::move(done));
    });
    return value;
  }

  /// The median, over the rounds, of the slowest rank's seconds. A first round makes the
  /// connections.
  template <typename Post>
  double measure(std::string_view name, Post post, bool counts = true) {
    std::vector<double> rounds;
    for (unsigned round = 0; round <= rounds_; ++round) {
      meet(node_);
      const auto start = Clock::now();
      block_on_success(post);
      rounds.push_back(largest(counts ? seconds_since(start) : 0));
    }
    const std::vector warm(rounds.begin() + 1, rounds.end());
    print("{}: median {:.2f} ms, {:.2f} to {:.2f}, first {:.2f}\n", name, 1e3 * quantile(warm, 0.5),
          1e3 * quantile(warm, 0), 1e3 * quantile(warm, 1), 1e3 * rounds.front());
    return quantile(warm, 0.5);
  }

  void transfer(Callback done) {
    if (node_.rank() == 0) {
      node_.send(1, 0, tile_, std::move(done));
    } else if (node_.rank() == 1) {
      node_.receive(0, 0, tile_, std::move(done));
    } else {
      done({});
    }
  }

  void multicast(Callback done) {
    if (node_.rank() == 0) {
      group_.multicast(Sources::any(), 0, tile_, std::move(done));
    } else {
      group_.receive_multicast(0, Sources::any(), 0, tile_, std::move(done));
    }
  }

  void time_around_late_receiver(std::chrono::duration<double> delay) {
    const auto post = [&](Callback done) {
      if (node_.rank() == 1) std::this_thread::sleep_for(delay);
      multicast(std::move(done));
    };
    measure("multicast, for the others when rank 1 is late", post, node_.rank() > 1);
  }

  const Node& node_;
  Collectives& group_;
  unsigned rounds_;
  std::vector<std::uint8_t> tile_;
};

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  std::size_t mib = 16;
  unsigned rounds = 5;
  CLI::App app("Times barrier, allreduce and multicast");
  app.add_option("--mib", mib, "The tile's size. 0: only the small operations");
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  landfall::bench::Timer timer(node, mib << 20U, rounds);
  timer.time_small_operations();
  if (mib > 0) timer.time_tiles();
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
