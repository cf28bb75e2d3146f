// Byte counts beyond 32 bits, and system calls that move as little as they may.

#include <atomic>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(HeavySizes, AroundTwoAndFourGibibytes) {
  SKIP_UNLESS_MACHINE_HAS(2, 10);
  constexpr std::size_t two_gib = std::size_t{1} << 31;
  Scenario job({.ranks = 2, .patience = 250s});
  job.start([&](Node& node) {
    const LazyMemory memory(2 * two_gib + 1);
    for (const std::size_t size : {std::size_t{0}, two_gib - 1, two_gib + 1, 2 * two_gib + 1}) {
      const auto block = memory.bytes().first(size);
      const Completions done;
      if (node.rank() == 0) {
        fill_pattern(block, size);
        node.send(1, tag, block, done);
      } else {
        node.receive(0, tag, block, done);
      }
      const Completion result = done.next(200s);
      ASSERT_THAT(result, Succeeded());
      EXPECT_EQ(result.size, size);
      EXPECT_TRUE(is_pattern(block, size));
    }
  });
}

/// Cut to 32 bits, this message would fit. Its list names one block many times.
TEST(Sizes, BeyondFourGibibytesAreNotCutShort) {
  constexpr std::size_t size = (std::size_t{1} << 32) + mib;
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Bytes block(mib);
    const Completions done;
    if (node.rank() == 0) {
      node.send_gather(1, tag, std::vector<ConstBuffer>(size / mib, block), done);
    }
    const Completion result = node.rank() == 0 ? done.next() : receive(node, 0, tag, mib).wait();
    EXPECT_THAT(result, FailedWith(ErrorCode::too_large));
    EXPECT_THAT(result.error.message, testing::HasSubstr(std::to_string(size)));
  });
}

void trade_in_fragments(std::size_t most_bytes, const std::vector<std::size_t>& sizes) {
  std::atomic<std::size_t> calls = 0;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    install({.most_bytes_per_call = most_bytes, .received = [&](auto) { ++calls; }});
    const Node node = Node::join(options, queue);
    trade(node, 1 - node.rank(), sizes);
    EXPECT_GT(calls, sizes.front() / most_bytes);
    EXPECT_EQ(inspect(node).peers.at(1 - node.rank()).counters.corrupt_frames, 0U);
  });
}

TEST(Fragments, OfOneByte) { trade_in_fragments(1, {40 * kib, 0, 1, 4 * kib, 33 * kib, 7}); }

TEST(Fragments, OfAnOddSize) { trade_in_fragments(997, records_and_tiles); }

}  // namespace
}  // namespace landfall::test
