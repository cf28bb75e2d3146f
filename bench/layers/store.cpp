// Times the store against plain sends, and measures its memory:
//
//   landfall run -n 16 --link 1gbit -- bench_store popular --mib 64
//   landfall run -n 2 -- bench_store small
//   landfall run -n 2 -- bench_store many --mib 32
//   landfall run -n 2 -- bench_store memory --mib 256

#include "landfall/store.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <latch>

#include "bench/layers/timing.hpp"
#include "common/pattern.hpp"
#include "common/random.hpp"
#include "landfall/landfall.hpp"

namespace landfall::bench {
namespace {

using Bytes = std::vector<std::byte>;

Bytes block_for(BlockKey key, std::size_t size) {
  Bytes block(size);
  common::fill_pattern(block, key);
  return block;
}

void publish(const Store& store, BlockKey key, std::size_t size) {
  Bytes block = block_for(key, size);
  const ConstBuffer bytes(block);
  store.publish(key, bytes, [block = std::move(block)](const Completion&) {});
}

Pinned get(const Store& store, BlockKey key) {
  Pinned block;
  block_on_success([&](Callback done) {
    store.get(0, key, [&, done = std::move(done)](Completion result, Pinned pinned) mutable {
      block = std::move(pinned);
      done(std::move(result));
    });
  });
  return block;
}

void check(const Pinned& block, BlockKey key) {
  if (!block || !common::is_pattern(block.as<std::byte>(), key))
    throw std::runtime_error("a block is missing or has the wrong bytes");
}

double largest(const Node& node, double value) {
  block_on_success([&](Callback done) {
    node.collectives().allreduce(std::span(&value, 1), Reduce::max, std::move(done));
  });
  return value;
}

/// All ranks ask rank 0 for one tile at once. Each round has a new tile.
void time_popular_tile(const Node& node, std::size_t size, unsigned rounds) {
  const Store store(node.channel(1), {.cache_bytes = size});
  Bytes plain(node.rank() < 2 ? size : 0);
  for (BlockKey key = 0; key <= rounds; ++key) {
    if (node.rank() == 0) publish(store, key, size);
    meet(node);
    auto start = Clock::now();
    if (node.rank() < 2) {
      block_on_success([&](Callback done) {
        node.rank() == 0 ? node.send(1, 0, plain, std::move(done))
                         : node.receive(0, 0, plain, std::move(done));
      });
    }
    const double one = largest(node, seconds_since(start));

    start = Clock::now();
    const Pinned tile = get(store, key);
    const double all = largest(node, seconds_since(start));
    check(tile, key);
    store.withdraw(key);
    if (node.rank() != 0) continue;
    fmt::print("{}: one transfer {:.1f} ms, the slowest get {:.1f} ms, ratio {:.2f}\n",
               key == 0 ? "cold" : "warm", 1e3 * one, 1e3 * all, all / one);
  }
}

double median_us(auto round_trip) {
  std::vector<double> samples;
  for (BlockKey round = 0; round < 2000; ++round) {
    const auto start = Clock::now();
    round_trip(round);
    samples.push_back(1e6 * seconds_since(start));
  }
  return quantile(samples, 0.5);
}

/// A request and a reply of 4 KiB by a free worker, and a get while the owner's worker is busy.
void time_small_gets(const Node& node, ThreadPool& pool) {
  constexpr std::size_t size = 4 << 10;
  const Store store(node.channel(1), {.cache_bytes = size});
  Bytes record(size);
  if (node.rank() == 0) {
    for (const BlockKey key : {0, 1}) publish(store, key, size);
    node.subscribe(0, {}, [&](const Message&) { node.send(1, 1, record, {}); });
    meet(node);
    std::latch is_over(1);
    pool.submit([&] { is_over.wait(); });
    std::this_thread::sleep_for(std::chrono::seconds(2));
    is_over.count_down();
    return meet(node);
  }
  const double plain = median_us([&](BlockKey) {
    block_on_success([&](Callback done) {
      node.receive(0, 1, record, std::move(done));
      node.send(0, 0, {}, {});
    });
  });
  meet(node);
  const double stored = median_us([&](BlockKey round) { check(get(store, round % 2), round % 2); });
  fmt::print("request and reply {:.1f} us, get from a busy owner {:.1f} us\n", plain, stored);
  meet(node);
}

/// Rank 1 asks at once for all blocks of an array: by gets, and by a request and a reply for each.
void time_many_gets(const Node& node, std::size_t bytes, std::size_t size, unsigned rounds) {
  const Store store(node.channel(1), {.cache_bytes = bytes, .warm_bytes = bytes});
  const Channel by_hand = node.channel(size);
  const BlockKey count = bytes / size;
  Bytes array(bytes);
  const auto block = [&](BlockKey key) {
    return std::span(array).subspan(key % count * size, size);
  };
  const OperationId answering = by_hand.subscribe(count, {}, [&](const Message& request) {
    by_hand.send(1, request.header(), block(request.header()), {});
  });
  const auto time = [&](auto ask) {
    meet(node);
    const auto start = Clock::now();
    std::latch arrived(static_cast<std::ptrdiff_t>(node.rank() * count));
    for (BlockKey key = 0; key < node.rank() * count; ++key) ask(key, arrived);
    arrived.wait();
    return largest(node, seconds_since(start));
  };
  for (BlockKey first = 0; first <= rounds * count; first += count) {
    for (BlockKey key = first; node.rank() == 0 && key < first + count; ++key) {
      common::fill_pattern(block(key), key);
      store.publish(key, block(key), {});
    }
    const double gets = time([&](BlockKey key, std::latch& arrived) {
      store.get(0, first + key, [&arrived](const Completion& done, const Pinned& got) {
        if (!got || done.tag % 64 == 0) check(got, done.tag);  // Checking all would take longer.
        arrived.count_down();
      });
    });
    const double requests = time([&](BlockKey key, std::latch& arrived) {
      by_hand.receive(0, key, block(key), [&arrived](const Completion&) { arrived.count_down(); });
      by_hand.send(0, count, {}, {}, {.header = static_cast<std::uint32_t>(key)});
    });
    for (BlockKey key = first; key < first + count; ++key) store.withdraw(key);
    if (node.rank() != 0 || first == 0) continue;
    fmt::print("{} of {} KiB: gets {:.1f} ms, requests and replies {:.1f} ms, ratio {:.2f}\n",
               count, size >> 10U, 1e3 * gets, 1e3 * requests, gets / requests);
  }
  by_hand.cancel(answering);
  meet(node);
}

/// Rank 1 asks at once for blocks of mixed sizes that add up to ten times its cache.
void measure_memory(const Node& node, std::size_t cache_bytes) {
  const auto peak_bytes = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return 1024 * static_cast<double>(usage.ru_maxrss);
  };
  const Store store(node.channel(1), {.cache_bytes = cache_bytes});
  common::SplitMix random(1);
  BlockKey keys = 0;
  for (std::size_t total = 0; total < 10 * cache_bytes; ++keys) {
    const std::size_t size = random.log_uniform(cache_bytes / 1024, cache_bytes / 8, 7);
    if (node.rank() == 0) publish(store, keys, size);
    total += size;
  }
  meet(node);
  if (node.rank() == 1) {
    const double before = peak_bytes();
    std::latch checked(static_cast<std::ptrdiff_t>(keys));
    for (BlockKey key = 0; key < keys; ++key) {
      store.get(0, key, [&checked, key](const Completion&, const Pinned& block) {
        check(block, key);
        checked.count_down();
      });
    }
    checked.wait();
    fmt::print("resident memory grew by {:.3f} of the cap\n",
               (peak_bytes() - before) / static_cast<double>(cache_bytes));
  }
  meet(node);
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  std::string what;
  std::size_t mib = 64;
  unsigned rounds = 3;
  CLI::App app("Times the store against plain sends, and measures its memory");
  app.add_option("what", what)
      ->required()
      ->check(CLI::IsMember({"popular", "small", "many", "memory"}));
  app.add_option("--mib", mib, "The size of the tile, or of the cache")->check(CLI::PositiveNumber);
  app.add_option("--rounds", rounds);
  CLI11_PARSE(app, argc, argv);

  landfall::ThreadPool pool;
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  if (node.size() < 2 || ((what == "small" || what == "many") && node.size() > 2))
    throw std::runtime_error("small and many need 2 ranks, and the others at least 2");
  if (what == "popular") landfall::bench::time_popular_tile(node, mib << 20U, rounds);
  if (what == "small") landfall::bench::time_small_gets(node, pool);
  if (what == "many") {
    for (const std::size_t kib : {4, 8, 64})
      landfall::bench::time_many_gets(node, mib << 20U, kib << 10U, rounds);
  }
  if (what == "memory") landfall::bench::measure_memory(node, mib << 20U);
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
