// Times the collectives, and those of a tile against one transfer of it:
//
//   landfall run -n 64 --link 500mbit -- bench_collectives --mib 16
//   landfall run -n 4 --link 10gbit -- bench_collectives --mib 0 --rounds 500 --kib 16 64 256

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
    meet(node_);
    const auto start = Clock::now();
    for (unsigned round = 0; round < rounds_; ++round) value = largest(value);
    print("the same, one after another: mean {:.3f} ms\n", 1e3 * seconds_since(start) / rounds_);
    std::promise<double> sockets;
    node_.inspect([&](const Snapshot& snapshot) { sockets.set_value(snapshot.sockets_peak); });
    print("most sockets on a rank: {}\n", largest(sockets.get_future().get()));
  }

  void time_allreduce(std::size_t size_bytes) {
    std::vector<double> values(size_bytes / sizeof(double));
    measure(fmt::format("allreduce of {} bytes", size_bytes),
            [&](Callback done) { group_.allreduce(values, Reduce::sum, std::move(done)); });
  }

  void time_tiles() {
    const double one = measure("one transfer", [&](Callback done) { transfer(std::move(done)); });
    const double all = measure("multicast", [&](Callback done) { multicast(std::move(done)); });
    print("multicast / one transfer: {:.2f}\n", all / one);
    time_around_late_receiver(std::chrono::duration<double>(4 * one));
    time_sums();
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
    print("{}: median {:.3f} ms, {:.3f} to {:.3f}, first {:.2f}\n", name, 1e3 * quantile(warm, 0.5),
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

  void time_sums() {
    const std::vector<std::size_t> counts(node_.size(),
                                          tile_.size() / sizeof(double) / node_.size());
    std::vector<double> values(counts.size() * counts.front());
    measure("allreduce of the tile",
            [&](Callback done) { group_.allreduce(values, Reduce::sum, std::move(done)); });
    measure("reduce-scatter", [&](Callback done) {
      group_.reduce_scatter(values, counts, Reduce::sum, std::move(done));
    });
    measure("all-gather",
            [&](Callback done) { group_.all_gather(values, counts, std::move(done)); });
    measure("reduce to rank 0", [&](Callback done) {
      node_.rank() == 0 ? group_.reduce(Sources::any(), 0, values, Reduce::sum, std::move(done))
                        : group_.contribute(0, 0, values, Reduce::sum, std::move(done));
    });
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
  std::vector<std::size_t> kibs;
  CLI::App app("Times the collectives");
  app.add_option("--kib", kibs, "Further sizes to time an allreduce at");
  app.add_option("--mib", mib, "The tile's size. 0: only the small operations");
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  landfall::bench::Timer timer(node, mib << 20U, rounds);
  timer.time_small_operations();
  for (const std::size_t kib : kibs) timer.time_allreduce(kib << 10U);
  if (mib > 0) timer.time_tiles();
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
